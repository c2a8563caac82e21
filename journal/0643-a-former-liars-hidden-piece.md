# 0643. N643: a piece that a former liar has hidden can bring a dead write back

**How it showed.** In a story at 4+2, with a lying writer and one lying server at a time. A source, server 5 and server 3 hold the dead write B. Server 3 hides it from a close, which hears neither of the other two. Server 3 is then
correct again, on its own disk, and gets in sync. The simulator's check fails there: three correct servers hold B, so the next liar, which can have its piece from the writer, makes the fourth.

**Cause.** A close allows for f liars. A server that stops lying keeps what it has hidden, and each further liar can add a piece. So no larger quorum would help. By counting, a source that is restored to an old copy with B can
take the place of the second liar, and the writer need then not lie. That was not played.

**State: open.** `a_piece_that_a_former_liar_has_hidden_brings_no_dead_write_back` is expected to fail. A server that has lied should come back only on an empty disk. B can also no longer appear once the block is written or collected.

**Considered, and not built.**

- To quarantine pending pieces at a restart, or under a new key. A correct server would then lose pieces without a fault, and beside one liar an acknowledged write with them. Nor need a liar restart.
- To have m+f members store the close's list before the holder uses an unlisted block, and refuse to rebuild an older generation's version in any other. That looks like a cure. But the list must outlast lost disks and moves, as a fence does,
  and a lying closer could then keep members from finishing a version that one has committed.
