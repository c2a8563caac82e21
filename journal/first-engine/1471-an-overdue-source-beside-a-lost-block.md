# 1471. N1471: an overdue source stays active beside a lost block

**Open.** It is a stall beyond the bound, and a further form of [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md). No answer was wrong.

**How it showed.** Seed 820808129 failed at 4+2: a call never ended. Beside the liar 4, server 1 starts on a copy of its disk from before a move, which destroys a half-committed write. It is overdue, and sends no list. So far that is N1120.
The manager then moves its shard to server 5. All five correct members now send their lists, the liar is silent, and still no close ends.

**Cause.** Server 1 was overdue when it was replaced, so it sends no list as a source either. The closer thus misses a member and an active source, which is one too many.
[N1190's fix](1190-an-overdue-source-beside-a-liar.md) makes such a source dormant, but only once m+f members are in sync. Here the members try without end to finish or rebuild the lost write. An overwrite would end that, but waits for the close.

The seed passes under the mutant `overdue_sources_list`. That run is the same as the failing one until the source first refuses a closer. The mutant is no cure, since it brings a dead write back. No other cure was tried.

**How long it lasts,** by reading. Until the silent member answers. Stopping the source does not help, since the same condition holds for one that is down.

**Test.** `a_lost_block_is_overwritten_beside_an_overdue_source_in_seed_820808129` is expected to fail. The seed's schedule may change with the protocol.

## The failures of the same search

| Seed | Code | Issue | More than f faults at once | What shows it |
|---|---|---|---|---|
| 820808129 | 4+2 | N1471 | Yes | See above. |
| 2821013326 | 4+2 | N1120 | Yes | Beside a liar, server 8 starts on an old disk after a move, which destroys two blocks. It refuses the closers, and four members send lists. The seed passes with the refusal of overdue servers taken out. |
| 3820318074 | 4+2 | N1120 | Yes | The same, with server 1 and one block. It too passes with the refusal of overdue servers taken out, though its schedule then changes from that start on. |
| 3820700808 | 8+4 | [N1130](1130-a-lost-block-keeps-members-doubtful.md) | Yes | Beside two liars, an old disk and a crash destroy a block, and the correct members restart. Ten lists do not end the close. Under `lists_need_no_comparison` the run is the same until that close ends, and passes. |
| 2821401319 | 8+4 | N1130 | Yes | A block is destroyed beside two liars, and ten lists do not end the close. The members' repairs use up the run's events. It passes under `lists_need_no_comparison`, whose schedule differs earlier. |
| 3821515689 | 4+2 | [N1470](1470-placeholders-use-up-a-budget.md) | Yes | Beside a silent liar, two members that catch up on long trims refuse to vouch, for lack of quota. Once the liar has reformed they advance steadily, but the run's events are used up. With ten times as many the seed passes, as it does under `adoption_ignores_moves`. That placeholders fill the quota is inferred, and half the budget for them does not make the seed pass. |
| 3821901313 | 4+2 | A limit of the simulator | Yes | It overwrites 889 destroyed blocks at once, with a quota of 8 KiB. About eight writes end each second. The holder reports that its quota is used up, and is fenced after 30 s. Each further try begins with all the blocks again. |
| 3821907964 | 4+2 | N1120 | Yes | As 2821013326, with server 5. With the refusal taken out, the run is the same until server 5 first refuses a closer, and passes. |
| 3821921170 | 4+2 | [N1277](1276-three-sources-that-have-committed.md) | Yes, but the stall needs only the liar | A close waits beside three sources and a liar that sends no list. No block is destroyed. It passes under `all_heard_holders_may_be_sources`. |
| 2822201654 | 4+2 | [N1472](1472-a-piece-that-is-counted-but-not-served.md) | Yes | See its entry. |

The search was still running when this table was made. Except for 3821921170 and 2822201654, the mutants were tried on a build from before [N1460's fix](1460-attempts-on-the-false-commit.md).
