# 0971. N971: a commit that a former liar has hidden brings a dead write back

**How it showed.** In a story at 4+2, written against the fix of [N643](0643-a-former-liars-hidden-piece.md). Servers 0 to 4 hold a dead write B. Server 0 commits it, and lies that it is in sync at the old value. Servers 1 and 2 are replaced, and
both moves end. Server 0 restarts as a correct server, on its own disk. Server 4 then hides B from a close that does not hear server 3, and the holder reads the old value. When server 4 is correct again, server 5 lies, and B is finished.

No two servers lie together, and none loses data. Server 0 has caught up, but cannot finish B, so it does not say that it is in sync.

**Cause.** A close does not hear of a committed version, and counts on that version's m correct holders. The handover would have kept them, but server 0 made none. So B's pieces are at three liars in turn and one unheard member.

## The fix

A correct member makes its handover before any source is dropped. So a server whose disk shows a move that ended without one knows that a close must not count on it.

1. **A member keeps the epoch of its last handover on disk.** If a server that was a member then is now neither a member nor a source, the handover is *overdue* (`member/handover.rs`).
2. **It still owes that handover, and sends no list until it has made it.** To a closer it is one of the f unheard servers, for which the count has room. If it is replaced meanwhile, it sends no list as a source either.
3. **A source that has been dropped sends no list,** and shows the closer the newer record. With only the first two rules, a further story gave the wrong answer: the closer and the former liar had not heard of the drop, and the
   sources had deleted B and listed nothing.

The rules only take lists away, so they cannot make a close miss anything. They do not depend on B's rank or generation, or on room.

**Tests,** in `hidden_writes::`. `a_commit_that_a_former_liar_has_hidden_brings_no_dead_write_back` and `nor_such_a_commit_of_the_old_values_rank` were expected to fail, and pass. Their first read now waits, so they heal the network for it, and both
reads must still return the old value. Two more stories play the source and the old record, and two show that nobody else waits. The mutants are `handovers_end_with_the_move`, `overdue_sources_list`, `dropped_sources_list` and `handovers_are_forgotten`.

**Cost.** A group's metadata has one more epoch (`slots-8`), which is written once for each handover. A close waits while an overdue server and f others are silent, which a liar could always bring about. If the overdue member has a commit that nobody can finish,
it stays overdue until that block is written or it is replaced, and `a_volume_is_opened_beside_a_dead_member_and_an_overdue_one` is expected to fail.
Two kinds of server are overdue without having lied, until their handover ends: one on a copy of its disk from before a move and after its last start, and the members that stay when a
superseded source is dropped. A close under an old record no longer counts the dropped sources, and starts again under the new one. Nothing was timed.

**What it rests on.** The liar's disk must not claim a handover that it has not made. That is the assumption of [SAFETY.md](../docs/SAFETY.md#assumptions), that the disk holds nothing which a correct server would have refused to store. An empty disk
is still the safe way to take back a server that an attacker has held. A commit that is hidden during restarts, and not during moves, is [N1010](1010-two-liars-that-confirm-in-turn.md).

## Attempt: a close lists placeholders too

The two successors keep placeholders for B. With those listed, the first story passed. But the second still gave the wrong answer: its lying writer gives B the rank of the old value, and then no placeholder is kept. Nor is one kept
if the fence comes before the moves. Three other stories of `hidden_writes::` then waited for the close. So it was not kept.

## Considered, and not built

- To count no member until it has compared everything since its start. That needs no trust in its disk. But beside one dead server, every restart would stop the group's closes for a whole cycle, and one commit that nobody can finish would stop them for good.
- To have a close count every active source as unheard. At 4+2 it would wait, beside one silent member, until the sources of any move are dormant.
- To have the read or the close leave a promise at the members, never to rebuild an older generation's version of an unlisted block. A close also leaves out a write that m − f members have committed, and the others must be able to rebuild that one. They cannot
  tell it from B, which has had its m+f tags too, except by the word of those members, of which a liar may be one. And the promise would have to outlast lost disks and moves.
- To keep the sources until every pending version is gone. On full disks only a move brings the room to collect one.
