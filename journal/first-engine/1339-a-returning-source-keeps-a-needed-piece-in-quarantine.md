# 1339. N1339: a source that returns too early keeps a needed piece in quarantine

**This is open.** It is a price of [N1333's fix](1333-two-stranded-commits-after-moves.md), which stays, since that bug lost data. No answer is wrong.

**How it showed.** The attack `a_source_that_returns_takes_no_needed_piece_with_it` was played in a group at 4+2 that has ended a move. Three members have committed a write, server 5 has missed it, and server 4 is a silent liar.
Server 0 has the fourth piece. It is replaced, and then gets its shard back before anybody has fetched that piece. A read waits. `nor_in_a_group_that_has_ended_a_move` is expected to fail.
Since [N1335's fix](1335-a-drop-that-the-members-have-not-heard-of.md) it happens in a group's first move too: `nor_if_the_liar_is_silent_from_the_start`.

**Cause,** by reading. A source that returns quarantines its pieces, and uses one again when it adopts that version. Three reports were enough for that, and now it takes four. Nobody can finish the write with three pieces.
The piece stays on the disk, since its server cannot catch up.

**How far it reaches.** The story makes the moves by hand. The manager gives a source its shard again only when every member that stays is in sync, and server 5 is not. So a second line of defence is gone, and the first is left.
No way past the manager's rule was looked for, and no cure was tried.
