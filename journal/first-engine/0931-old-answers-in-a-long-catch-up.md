# 0931. N931: a joining member added a former liar's answer to the next liar's

**How it showed.** In stories at 4+2. Servers 0 to 3 have acknowledged a block's first write. Server 0 is replaced, and its successor hears only servers 4 and 5, which have missed the write, and one liar. That liar is the source or a member.
It restarts and is correct again. Then server 3 lies. The successor still had the first answer, and caught up on "unwritten". A read then returned zeros. No two servers lie at the same time, though the group is never in sync in between.

In the same way, the source's old answer and the next liar's made the successor adopt a version that only one correct server had committed ([H13](0153-a-move-that-stopped-a-group.md)'s rule for a missed Commit).

**Cause.** A round of anti-entropy keeps its pages for as long as it lacks witnesses, and a resync keeps its listings for up to 12 s.

**Fix** (`member/witnesses.rs`). A peer's notice withdraws its page and its listings. A source sends no notice, so it stands in only beside peers that have said nothing new since it answered. Each is asked again.

**Why that is safe.** It only counts fewer answers. A liar that keeps sending notices or news loses only its own vote. At first it also voided the source's, which was [N1020](1020-a-liars-news-shut-a-source-out.md).

**Tests.** `old_answers::`. The mutants are `pages_outlive_restarts`, `listings_outlive_restarts`, `old_pages_stand_in` and `old_listings_stand_in`.

**Cost.** A member that needs such an answer again asks for it at its next retransmission, within 0.4 s. No format changes. Nothing was timed.

**What is left.** The member may not hear of the restart, the liar may not restart, or its answer may arrive late. `nor_if_the_joiner_does_not_hear_of_that_restart` is expected to fail.

**No rule can cure that wholly,** if a fault ends the moment that a server stops lying. Let servers 2 and 3 take turns, so that each lies just while it answers, however often and in whatever order it is asked. Let server 1 and the source be slow.
The joining member then sees what it sees if the write was never acknowledged, and those two are dead. There it must catch up, or no dead server could be replaced beside one silent member. To ask everybody twice would help against
liars that each lie only once, at twice the cost of every catch-up. See [below](#two-partial-cures-that-were-built). Once the first liar is in sync again, every peer has heard its notice and has compared everything anew.

**A second reading** found the conclusion right, and a gap in the argument. An acknowledged write has had five tags, so server 4 or 5 has it pending, and the joining member sees that. It could wait in just such blocks, and still catch up on all others. So two liars
are not enough for the proof. With three they are: the server that has the write pending hides it in its turn, and the member then sees a block that nobody has written. Nor does it help to hear every peer, since each can lie in its turn, as in
[N892](0892-liars-in-turn-during-one-call.md).

## Two partial cures that were built

Neither was kept. Each ran against all of the simulator's stories and attacks, and against seeds 0 to 2,999 at 4+2 and 0 to 199 at 8+4, of which none failed. Each also ran against two more forms of the story. In one, servers 2 and 3
each lie twice, in turn. In the other, server 4 is a third liar and hides its pending version, and the joining member must not catch up without the write. Without a cure, both fail.

| cure | the story | two liars, twice each | three liars, once each | other stories that it broke |
|---|---|---|---|---|
| 1. Wait for m+1 witnesses beside a pending version | cured | cured | not cured | nine |
| 2. Ask again if only m have answered | cured | not cured | cured | one |

**1.** At 4+2, a joining member no longer took m witnesses that have caught up for enough, unless they were quiet too (`are_enough` in `member/witnesses.rs`). Beside one silent member and any unfinished write, a dead server's successor then never
caught up: `a_dead_server_is_replaced_beside_a_silent_member_and_an_unfinished_write`. These stories broke too:

- A joining member did not catch up in `a_write_that_only_two_sources_have_committed_does_not_escape_a_close` and three of its variants, in `a_half_committed_write_does_not_escape_a_close_after_two_moves` and `control_with_one_source`,
  and in `a_half_committed_write_does_not_come_back_after_two_moves_have_ended`, which so failed in another way than it is expected to.
- The source was never superseded in `a_write_that_was_stalled_before_the_move_does_not_keep_the_source_from_being_superseded`.
- The last read of `nor_at_joining_members_that_have_yet_to_learn_the_fence` never ended.

**2.** If a joining member had only m pages or listings, it kept them, and asked everybody again at the next tick, under a new task. A server then counted only if both of its answers did. That costs a tick and a second answer in every round and resync
beside a silent server. Two liars that each lie twice still made the read miss the write. And the last read of `nor_at_joining_members_that_have_yet_to_learn_the_fence` never ended, for a reason that was not found.

The two were not run together. By the argument above, three liars that each lie twice would get round both.

## Why no fix is left

What is left is [N892](0892-liars-in-turn-during-one-call.md), with the joining member as the reader. Its round of pages or listings is a call: one request, which it repeats until it has enough answers.

Take two runs of any protocol. In the first the source is dead, the block was never written, and all peers are correct. The successor must come to report "unwritten", or after enough replacements no read would end. In the second the block was written.
Each peer lies just while it answers the successor, by saying what it said in the first run. The successor sees the same in both, however many rounds it asks, so a last round of confirmation changes nothing.

Nor does a time limit on that round. A fixed limit keeps a member from ever catching up whose correct peers are slower. One that grows can be made to grow, by delaying answers, until the liars have time to take turns.
A survey does not help either, since it only serves closes.

**A second reading** found that this holds, under the premises of N892's proof: the successor learns of the write only from servers, and liars need no known time to take turns. Signed answers do not help, since a liar signs its lie. A survey
by the successor is one more call. But the proof lets every peer lie, and so does not cover the story, which has two liars. Against just two, cure 1 works, and was built. It only raises the number from two to three, and lets one silent liar
keep a dead server from ever being replaced. To wait only in the blocks with a pending version comes to the same, since a member that is behind in one block is not in sync. So no cure of the bug is left to try, only that trade.
