# 2521: Busy guests' reads starve

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** 32 guests had 128 reads in flight each, on disks of 8 ms an operation. The cluster fell from about 600 reads a second to about 40, and reads waited for over 65 s (P7).

**Cause.** Once answers take over a second, the clients multiply the load: `MAX_PATIENCE` is 1 s, `Gather::hedge` has no budget, and a server reads its disk for each copy that `resend_overdue` sends. The share of each was not measured.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/slow/busy_guests_reads_starve_on_hard_disks.py`, which is expected to fail.
