# 4481: `can-stop` says yes beside a disk that hangs

**This bug is open.** No fix was tried.

**Found by** an independent test of the operator's tools, by a model. One server's disk had hung for 12 s, and `status` already listed it as a slow suspect. `can-stop` of another server succeeded, and after that stop the guest's write waited for all of the 20 s that were watched.

**The cause** (only read, and not proved). A fresh heartbeat is enough, and a server sends those until its disk has hung for 20 s. `cluster restart` and `maintenance start` ask the same question.

**The proposed fix.** Have a server report the age of its oldest transfer, and let some seconds of it refuse a stop.

**The test.** `can_stop_says_yes_beside_a_disk_that_hangs.py`, in `lab/reproducers/finds/open/`.
