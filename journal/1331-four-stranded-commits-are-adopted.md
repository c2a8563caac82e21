# 1331. N1331: at 8+4, members adopt a write that four former liars have stranded

**This is open,** and loses data. `no_member_adopts_a_write_that_four_former_liars_have_stranded` is expected to fail.

**How it showed.** In a story against [a cure for N1270](1270-what-surveys-cost.md#a-cure-that-was-undone). It is [N1112](1112-three-liars-that-confirm-in-turn.md)'s with one more liar, and needs no close. Servers 0 to 3 commit a dead write B.
Five other holders restart on old disks, one after another. During each recovery the four lie in turn, and so confirm it. All are then correct again, and B has five pieces. Later, servers 4 and 5 tell their peers that they have committed B.
Every member then adopts B and gives up the acknowledged version before it. A read waits, although all servers are correct again.

**Cause.** Adoption takes 3f reports and no pieces. Where f is 2, a recovery leaves room for a liar, so liars in turn can strand 2f commits. No more can be stranded that way, since the recovering member needs m of its peers at or below its version.
Those 2f and f later liars are 3f. By reading, 16+4 is open to it too. Where f is 1, a recovery leaves no room for a liar.

**What ends the danger.** A write of the block, or a close that lists it and rewrites it: `none_does_after_a_close`. By reading, a close on full disks may leave a block as it is if that block was unwritten before B.

**An attempt.** Where f is 2, adoption took 3f+1 reports. Nobody then adopted B, and the old version kept its pieces. But the read still waited, as in [N800](0800-two-members-with-a-write-that-nobody-can-finish.md), presumably because servers 4 and 5 had restarted and
could not catch up beside four peers above them. The other stories and 300 seeds at 8+4 passed.
