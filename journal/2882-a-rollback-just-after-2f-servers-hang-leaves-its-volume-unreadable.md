# 2882: A rollback just after 2f servers hang leaves its volume unreadable

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** Two servers lost power. Before the manager had missed them, an admin rolled a detached volume back. The rollback waited, and no reader could attach until a server was back (P19).

**Cause.** The refusal of [2632](2632-a-rollback-after-an-export-leaves-a-volume-unreadable.md) is decided once, by which servers count as up, and that is up to four seconds old. A cure must let readers attach while a rollback waits.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/suspects/a_rollback_just_after_2f_servers_hang_leaves_the_volume_unreadable.py`, which is expected to fail.
