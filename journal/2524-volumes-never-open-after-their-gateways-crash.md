# 2524: Volumes never open after their gateway's crash

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Five volumes' logs took 240 s to close, on disks of 20 ms an operation. None opened in 800 s (P7, P22).

**Cause.** As in 2523, after `holder_grace_seconds`. Only a new log resets `owing_since`, so no later closer gets more than 30 s. This may also be why the fleet did not recover from [a power cut](1911-the-full-counts-and-the-full-rate.md).

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/slow/volumes_never_open_on_hard_disks_after_their_gateway_restarts.py`, which is expected to fail.
