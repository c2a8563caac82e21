# 0340. N340: a block changed after an early read

**How it showed.** In a story, with one fault at a time. A dead write B is pending at members 0, 1 and 3. Member 4 is rebuilding it for a
Vouch, and has the pieces of 0 and 3, while that of 1 is a second late. Member 3 is rolled back, and is soon in sync again. Then member 2 lies.
A new holder that cannot reach 0 and 1 makes an [early read](0162-reads-with-2f-servers-down.md), and members 2 to 5 report nothing pending.
The holder returns A. Member 4 gets its last pieces, the liar finishes B, and the holder's next read returns B.

**Cause.** The early read counts on a member getting B only from m servers that still hold it. But a running reconstruction kept the piece of
a peer that had lost its own since. By the same count, a close has no server to spare for that in a 4+2 group with a source. That was not run.

**Fix.** A member that records a peer's notice lets no running Vouch use that peer's pieces (`Reconstructions::withdraw_pieces`). The peer
is in sync only after every member has done so.

**Test.** `a_piece_that_its_sender_has_lost_brings_no_dead_write_back` failed before the fix. The mutant is `pieces_outlive_disks`.

**Cost.** A Vouch that is being served while a peer restarts may have to be sent again. No format changes.

**Suspected, and not tested.** The early read's check has one round, where a close has two. So a member may confirm, and then rebuild B for a
lying member's Vouch. If the peer that served it loses its piece, gets in sync and confirms too, all within the check's 3 s, the block can
still change. The liar would have to lie before and after that loss, and behave in between. It has since been played without that, and fixed: see [0400](0400-an-early-check-of-one-round.md).
