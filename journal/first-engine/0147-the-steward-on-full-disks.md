# 0147. H7: on full disks the steward fenced a healthy shared volume, and never finished

**How it showed.** Two of six disks were full, and a sharer's scattered writes to new blocks got ENOSPC, as they should. A minute later every read of the volume hung, and the guest could not trim to make room.

**Cause.** A refused write stays pending at the members that have room, which report it as garbage. The manager called the steward, which fences every reader and sharer and trims those blocks. The trim of an
unwritten block needs a record, and the full members refuse such records once half of their reserve is gone. The close then waits for room.

**Fix, in part.** While more than f members of one of a volume's groups are full, or were in the last minute, the steward pauses its readers and sharers only for garbage that f+1 members report as near the quota.
At that point the garbage is about to stop the overwrites anyway. A volume with a holder, or with no client, is collected as before.

To go by a report that a server has no room for records would come too late, since it is the close itself that uses that room up. A reserve for closers only puts the wait off: each trim leaves a lasting
record, and nothing bounds their number.

**Tests.** `steward_on_full_disks.py` on real processes, and `on_full_disks_the_steward_fences_sharers_only_for_garbage_that_is_near_the_cap`. The script restarts the gateway between its bursts, where the first one waited a minute.

**What is left.** A close that is needed, after a detach or near the quota, still waits for room. `the_steward_closes_a_generation_beside_members_without_room_for_records` is expected to fail. A cure would have to
settle a write of an unwritten block without a record for each block, which was not tried. [0250](0250-refused-writes-use-up-a-full-store.md) says what stands in the way.

**Cost.** On such a group a dead sharer's write stays unsettled for longer, and refused writes take up to half of the quota at the members that have room. No format changes.
