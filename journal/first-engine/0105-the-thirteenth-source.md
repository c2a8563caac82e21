# 0105. L5: a group's thirteenth source pushed out the one that had the data

**How it showed.** At 4+2, s4 misses a write, s5 loses its disk, and s0 goes down with its disk intact. Twelve replacements of s0 are killed in turn, each
for longer than the grace. When every server is up again, the block cannot be read. Only one server was ever faulty.

**Cause.** A group's record lists at most twelve sources. To make room for another, `make_room_among_sources` dropped the oldest one that had been down for
its grace. That was s0, which had the block's fourth piece, and deleted it on hearing that it had left the group.

**Fix.** Only a source that is down, and that the admin has removed with `server remove --force`, makes room. Of several, the latest goes, since it is likeliest to be
a joining member that never got anything. Otherwise the move waits, and `status` says why and what to do.

**Tests.** `the_thirteenth_source_pushes_out_only_one_that_the_admin_has_given_up`, and `control_plane.py thirteenth-source` on real processes.

**Cost.** After twelve moves of one group without its ever being in sync, a thirteenth needs the admin, or the return of the last joining member. No format changes.

**A check that changed.** The manager's test world forbade every early drop of a source, and no test filled a record. It now allows just one: from a full record, of a
server that was removed by force. The old rule fails that check.
