# 1340. N1340: ordinary drains piled up sources, and then no volume could be opened

**Fixed.** It was a stall without any fault, caused by the fixes of [N1276](1276-three-sources-that-have-committed.md) and [N1112](1270-what-surveys-cost.md).

**How it showed.** In a story at 4+2 under the real manager, the admin drains four or six members of a group. The group has one more source after each move. A close that begins during the fourth move ends only after the last.
That is seconds in the story, and on real shards as long as those rebuilds take. In 108 variants, with dead writes that up to four members had committed, every move and every close did end.

**Cause.** A move ends only when its members have said twice that they are in sync, but the next may begin after the first time. So the next always came first. Beside four active sources a close at 4+2 or 8+4 waits even if everybody answers,
and sources become dormant only if some server is down.

**Fix** (`planner/moves.rs`). A drain or a rebalancing that would give a group a fourth source first gives the earlier moves a minute to end. The limit is there because a leaver that lies can keep them from ending.
No other move waits. A later start of a move is always safe.

**Tests.** The three stories of `many_drains::`, and the manager's `a_leaver_that_never_gets_in_sync_holds_up_a_fourth_move_only_for_a_while`.

**Cost.** Beside a leaver that is not in sync, each move after the third begins a minute later. A new start of the manager begins that minute anew. No format changes.

**What remains** is N1277. There are still four sources if a leaver needs over a minute more than the other members to get in sync, or if the fourth move is for a dead, stalled or full member.
Ordinary drains also still reach three sources, beside which one liar stops a close.

## Attempts on N1273 to N1276 that found nothing

- A page that ends with its volume would mislead anti-entropy. But only a survey sends that request with the survey's step.
- `a_survey_that_does_not_wait_lists_every_block_that_is_not_complete`: a survey that has given up on a dead peer lists all 513 blocks that only four members have.
- `a_survey_that_waits_outlasts_lost_requests_and_restarts`: the rarer requests of N1275 leave no survey waiting.
- `nor_with_other_sources_or_another_server_unheard`: 216 variants of N1276's story, with one to three commits, two to four sources, dormancy after any move and different servers unheard. No block changes.
