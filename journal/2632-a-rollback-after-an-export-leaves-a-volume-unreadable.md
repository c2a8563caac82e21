# 2632: A rollback after an export beside 2f dead servers leaves the volume unreadable

**Found by** an independent test of the fix of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md), by a model, on real processes. That fix caused it.

**How it shows.** Two servers are dead. A detached volume is exported, and then rolled back. The rollback waits for a server, and until then nobody can read the volume (P19).

**Cause.** The export now leaves a fenced log without room, and no idle one. A record that replaces a fenced log needs q members, and no other record is made while it waits.

**Open.** No fix has been tried. That of 2623 stays, since its bug took only an attach and a detach.

**Test.** `lab/reproducers/finds/suspects/a_rollback_after_an_export_beside_2f_dead_leaves_the_volume_unreadable.py`, which is expected to fail.
