# 4501: A reader hangs beside 2f dead servers after a manager's restart

**This bug is open.** No fix was tried.

**Found by** an independent test of the servers, the store and the logs, by a model. The test that recorded clients' requests had seen it once. A held volume had all its writes committed, two of six servers died, and a reader on another host still read. After a clean restart of the manager that reader got no answer in 45 s, while the guest read on.

**The cause** (only read, and not proved). `Current` needs q members, so the reader needs a barrier's commit instead. A new manager signs none before q members have answered its check.

**The proposed fix.** There is none yet.

**The test.** `a_reader_hangs_beside_2f_dead_after_a_managers_restart.py`, in `lab/reproducers/finds/open/`.
