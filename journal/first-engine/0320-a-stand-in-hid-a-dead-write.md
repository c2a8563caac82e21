# 0320. N320: a dead write escaped a close beside a source that stood in

**How it showed.** In a story at 4+2, with one move and one liar. Servers 0 to 3 hold a dead write B, and 1 and 2 have committed it. Server 0 is replaced, and stands in for its
successor, which catches up without hearing 1 or 2. The close does not hear the source or server 3, as it may, so nobody lists B. The block could then read as A, and later as B.

**Cause.** The fix of [H13](0153-a-move-that-stopped-a-group.md). A close relies on a joining member's overlooking at most 2f − 1 peers, and with a stand-in it can overlook 2f.
The argument that came with the fix covered only what the source had *committed*.

**Fix.** The source does not stand in for a block in which it has a higher version pending, unless the successor holds that version too and knows of no later generation.
The successor then answers any close as the source would have. To hold the version is not enough by itself: the successor may have sent its list before it got the piece.

**Tests.** The first two of `close_beside_a_stand_in::` failed before the fix. The mutants are `stand_in_ignores_pending` and `any_piece_is_listed`.

**Cost.** Beside 2f dead members, such a block is not read during a move, and the joining member stays a joining one, until one of them is back.
`a_read_ends_if_the_source_holds_an_unfinished_write` is expected to fail. No format changes.
