# 4474: A read hangs behind a commit that no manager signs

**This bug is open.** No fix was tried.

**Found by** an independent test that recorded clients' requests, by a model. Two of eight servers were dead, and the manager was down or had just restarted. A guest's write waited, as it may, but so did every read of a block that it covered.

**The cause** (only read, and not proved). Other groups still have a quorum, so the holder stores the write and petitions for a commit over it. From then on `is_in_doubt` holds those reads until the write is acknowledged, which neither the log nor a manager can do.

**The proposed fix.** Send a commit over unacknowledged writes only once a manager says that it can sign. That only narrows the window.

**The test.** `a_read_hangs_behind_a_commit_that_no_manager_signs.py`, in `lab/reproducers/finds/open/`.
