# 0682. N682: a trim got ENOSPC at once, where a write would have waited

**How it showed.** `lab/audit/power/cuts.py --errors` failed now and then, with ENOSPC for a guest's zeroing while writes failed at all servers. With ENOSPC as the only error, and disks of 64 MiB, that came in the eleventh round, 1.3 s after the
load had begun. QEMU pauses a guest for it.

**The cause.** A store whose file system refuses a write counts as full until it has measured again, and then refuses a record for a block that has no slot. A refused write is tried again for `wait_for_room_seconds`, but a refused trim never was.
That is so at `0551526` too. [The room for trims](0353-trims-beyond-the-capacity.md) lowers the limit for records, which may have made it likelier.

**The fix.** A refused trim waits as a write does, with no lock and no share of the window. Once a part of it has failed, the rest no longer waits, since later parts of a long trim may be what makes room.

**Why it is safe.** The refused attempt was never revealed, and the guest's request is still open. A partial write that leaves only zeros has always been tried again as a trim.

**The tests.** `a_trim_waits_out_a_passing_lack_of_room` fails without the fix, and `a_trim_waits_for_room_no_longer_than_a_write` has the bound.
`a_trim_that_has_waited_for_room_takes_effect_once` and `a_trim_that_waits_for_room_does_not_zero_the_next_holders_write` were attempts to break the fix, and found nothing.

**The cost.** Where the lack of room lasts, such a trim fails later: after `wait_for_room_seconds`, or up to twice that if it is long. If 16 of its parts wait, the parts that would make room wait with them.
