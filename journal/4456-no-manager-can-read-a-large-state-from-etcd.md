# 4456: No manager can read a large state from etcd

**This bug is open.** No fix was tried.

**Found by** an independent test of the manager, by a model. With a state of 25 MiB and a link to etcd of 100 Mbit/s, the manager served well. But `manager backup` timed out, and after a restart the manager did not lead again in the 45 s that were watched.

**The cause** (only read, and not proved). A page is 4,096 rows of any size, and the row of a volume with 256 snapshots had 167 KB. The whole page must arrive within two fifths of `takeover_seconds`, and each retry asks for the same page. By reading, about 1,200 such volumes would pass the limit on a response's size on any link.

**The proposed fix.** Halve the page after a failure, or size it by the bytes of the last one.

**The test.** `no_manager_can_read_a_large_state_from_etcd.py`, in `lab/reproducers/finds/open/`.
