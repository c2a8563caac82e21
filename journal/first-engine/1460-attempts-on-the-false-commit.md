# 1460. N1460 and N1461: attempts to break the fix of N1376

Somebody who had not written [that fix](1376-a-false-commit.md) attacked it. **No lost data and no wrong answer was found.** It had brought one stall, which is fixed, and one way to stay out of sync, which is open. The stories are in `unheard_givers::`.

## N1460: a write waited for a cut link

**How it showed.** 600 random stories at 4+2 had a dead member, one or two cut links between members, and up to four restarts, moves, changes of key and sync checks. In nine of them four members committed a write, and the fifth had not after ten minutes.
In the shortest, member 0 restarts and cannot reach member 1. Member 5 dies, and a move begins.

**Cause.** A new epoch clears what the peers have passed on, so member 0 refused member 1's tag. It would ask them again in its next cycle of anti-entropy, but with three peers it ends none.

**Fix.** A member that refuses a Commit also asks its peers again if one of the tags is from a peer that it has not heard. It did so already for a start that it had missed. No rule on which tags count has changed.

**Test.** `a_write_ends_beside_a_dead_member_and_an_unheard_one_after_a_move_has_begun`, with the mutant `unheard_peers_are_not_asked_about`. In 900 such stories, every write that four members had committed then ended within ten seconds, except in 19 with two cut links.
There all five had committed, and no four were free of disputes, which a write has always needed. In many others no four members committed, and the write waited, as it would have before.

**Cost.** While such Commits are refused, the member sends each peer one small request at its usual ticks. One pinned seed of N1130 takes another course, and no longer shows that bug.

## N1461: a withdrawn tag at an unconfirmed member

**How it showed.** At 8+4, member 1 gives a tag and goes back to an old disk. Its notice reaches only member 0, which confirms it. Member 0 then goes back to an old disk too, cannot reach member 1, and hears the old start from all others.
They get the notice only now, and member 1 is in sync. Member 0 takes its withdrawn tag, which it refused before N1376's fix.

**Why no data is lost.** Both members were faulty together, so f is 2. Member 0 is not in sync until member 1 has answered it, so only one other member can fail meanwhile. That leaves m of the m+f pieces (`a_block_outlasts_a_withdrawn_tag_that_an_unconfirmed_member_takes`).
By reading, no second tag and no second member can be added, since each later start on an old disk learns of member 1's. **This count would not hold for a code with f of 3.**

**What is open.** Member 0's own piece may be one of those m, and may rot. It has then committed, alone, a version that cannot be rebuilt. Reads return the old value, which all others have. But member 0 stays out of sync, and confirms no restart, until the block is overwritten.
`that_member_gets_in_sync_if_its_own_piece_rots_too` is expected to fail, and `it_does_once_the_block_is_overwritten` passes.

**Why it stays.** Without the new rule, a restart and one cut link stop all writes beside a dead member, which takes far less. Member 1 could drop member 0's confirmation when it learns of that member's next start, but by reading it may learn of it too late. That was not built.

## By reading

| attempt | result |
|---|---|
| A member forgets the notice of a peer that is in sync already. | No correct peer passes on the old start with its nonce, and f+1 pass on the new one. |
| A former liar's late notice ([N893](0893-a-notice-that-comes-late.md)), or a tag that is dated ahead. | A correct peer that had heard that start would not have confirmed a lower one. A late claim of the liar's adds to the next liar's, as it did for a peer that had been heard. |
| A source that stands in passes on an old start. | Its claim is not kept, and counts for no tag. |
| The writer's count ignores unknown incarnations. | It comes on top of the old count, so no write succeeds that did not before. |
| A liar forges its tag for one member, beside a full one. | It could always stop that write, by giving no tag. |
