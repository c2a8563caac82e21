# 2060: A long move deleted the leaver's copy

**Found by** an independent test of the disks, by a model. A second test, of suspected losses, showed that two dead servers then made the volume unreadable.

**How it showed.** With `grace_seconds` and `stall_seconds` of 3, a throttled drain ended at 11%. The leaver was "drained" with none of its 545 MiB, and the joiner had 88. With the defaults, any move of over 20 minutes could end so.

**Cause.** The planner took only a new minimum of the joiner's `lacking_parts` for progress. That number rises while the joiner scans the catalogs, so an early report set a minimum that the copy reached only near its end.
A move that seemed stalled, or whose joiner had died, was ended by dismissing the leaver.

**Fix.** A leaver that is not dead goes only when the joiner lacks nothing. [2062](2062-which-side-of-a-failed-move-goes.md) has the design. A move's progress in `status` now also counts the parts that only snapshots keep.

**Tests.** In `crates/manager/tests/decisions/joiners.rs`: `a_throttled_drain_ends_only_when_the_joiner_has_all_the_data`, `a_drain_waits_for_the_data_that_only_snapshots_and_clones_keep` and
`the_leaver_takes_its_seat_back_from_a_joiner_that_dies`. Each fails on the old planner.

The finder's script had stopped showing the bug, since a volume that grows now gets more groups, whose small shards are scanned between two reports. It shows it again if the volume grows while a server is down.

**Cost.** A drain lasts as long as its copy does.
