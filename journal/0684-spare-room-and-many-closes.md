# 0684. N684: with the spare room, many new holders wait for each other, and are fenced

This is open. It is the third stall of [H5](0145-one-bound-for-all-volumes.md), which the fixes of [N353](0353-trims-beyond-the-capacity.md) and [N430](0430-no-room-to-collect-the-last-writes.md) have made likely in one schedule.

**How it showed.** In `lab/reproducers/full_disks.py outage dies`, forty guests overwrite full disks of 256 MiB during an outage of two servers, and their gateway is then restarted. About 30 s later the manager fences a dozen holders for not settling their
unfinished writes, and their guests lose their connections. The bystander still reads and overwrites. On a busy machine:

| build | runs that failed |
|---|--:|
| `0551526` | 0 of 6 |
| now | 9 of 15 |
| now, with neither headroom nor room for trims | 0 of 3 |
| now, with no write yielding or taking turns | 3 of 3 |
| now, with the long writes of all volumes in one line | 2 of 3 |

**The cause,** inferred from that table and from the free space. With the headroom, the four servers spill about 6 MiB of overwrites before they refuse any, where they spilled 2.6 MiB. So more volumes need a close. All their rewrites compete for
an overdraft that has not grown, and take it at different members. Meanwhile about 15 MiB are free, most of which is kept for trims.

**Why the spare room stays.** Without it, a small full disk can hang until a volume is deleted. A fence ends this stall.

**Not tried.** A new holder's rewrites could borrow the room that trims do not use. The trims' credit would have to shrink by as much, or the store could pass its capacity.

**The test.** The script shows it only by chance, and is played by hand. `two_writes_that_each_reach_half_of_the_crowded_members_first_both_succeed` has the stall itself, and is expected to fail.
