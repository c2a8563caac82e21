# 1365. N1365: at 4+2, a read waits beside a dead and a full member during a first move

**This is open.** It is a price of [N1335's fix](1335-a-drop-that-the-members-have-not-heard-of.md), which stays, since that bug lost data. No answer is wrong.

**How it showed.** In a story against that fix. Server 5 is full, and misses a write. The write is acknowledged once servers 1 to 4 have committed it, and its writer dies before the Commit reaches server 0.
Server 4 then dies, and server 0 is replaced. A read of the block waits, although only f servers are down. That breaks P36. Under the old rule the read ends.
`a_read_ends_during_a_first_move_beside_a_dead_and_a_full_member` is expected to fail.

Since [N1376](1376-a-false-commit.md) an acknowledgement takes five commits, so the write in this story is only complete.

**Cause.** It is [N1337](1337-what-one-more-report-costs.md) at 4+2. Three members report the version, and adoption takes four. Finishing it takes five tags, and neither the dead member nor the full one gives one.
The same happens if it is the joining member that is full, or dead. By reading, a group that has ended a move has had this stall since N1333's fix.

**How it ends.** The read ends when the dead member is back, when the full one has room, or when either is replaced: `that_read_ends_without_the_move_or_once_either_member_is_helped`.

**No cure was tried.** A member cannot tell these three reports from those of two former liars and a present one.

## What held

**Stalls.** 874 schedules at 4+2 were played under both rules. Each had a half-committed or acknowledged write, a group's first move, and at most one silent server. Most had a restart, a new key, an old disk, a takeover, a second move or a full disk too.
The rules differed in 28. Each of those had a silent server, and a full one that lacked the write. In the 589 without a full disk, every read ended and every live member caught up. Sixteen are kept as `one_silent_server_stops_no_read_during_a_first_move`.

**Three reports in the first epoch.** No story lost a block. Those in `first_epoch.rs` hide two commits, and then try to take the other pieces away: by rot, old and empty disks, also beside a full disk, by restarts that liars in turn confirm,
by a later write, and by moves that one member never hears of. They test the argument, and no mutant was found that only they catch. Forced removals, new keys and restored managers were only read.

The argument counts a former liar that has thrown away a piece, or has forgotten a start of its own, as faulty until it has recovered.
