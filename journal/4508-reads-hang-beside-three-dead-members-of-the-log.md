# 4508: Reads hang beside three dead members of the log

**This bug is open.** It is a known cost of the fix of 4242, and no fix was tried.

**Found by** an independent test of the fixes to the salvage, by a model. On twelve servers, three members of a volume's log died, of which only one was in the volume's group. The guest's reads hung until one was back, in two plays of two, where 0.3.0 read on. That is more than 2f dead servers, and so beyond what is promised.

**The cause** (not proved). Since [4242](4242-a-former-host-read-old-data-after-a-salvage.md) a read needs a lease from 4f members of the log, and a log need not lie on its volume's group.

**The proposed fix.** There is none.

**The test.** There is none in the project.
