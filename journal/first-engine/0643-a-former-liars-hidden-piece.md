# 0643. N643: a piece that a former liar has hidden brought a dead write back

**How it showed.** In stories at 4+2. Server 3 hides the dead write B from a close, which does not hear server 5 or a source, and both have B too. The holder reads the old value. Server 3 is then
correct again, on its own disk, and gets in sync. Three correct servers now hold B, and one more fault gives the fourth piece. No two servers are ever faulty together, so every story is within the bound.

| story in `stale_sources` | the fourth piece | who finishes B |
|---|---|---|
| `a_piece_that_a_former_liar_has_hidden_brings_no_dead_write_back` | | nobody: the simulator's check fails first |
| `nor_does_the_holder_read_that_write` | a second liar's, from a lying writer | that liar |
| `nor_does_it_beside_a_source_that_is_restored` | a source's that is restored to an old copy. B has had m+f true tags, so the writer need not lie | a lying reader that knows the secret |
| `nor_does_the_next_close_finish_it` | a second liar's, which claims to have committed B | the next closer, which is correct |
| `nor_does_it_appear_over_an_early_read` | a second liar's. Two members are unheard, and there is no source | that liar |

In the last four, a holder reads B after the old value has been read.

**Cause.** A close allows for f unheard members, f unheard sources and f liars, and an early read for 2f unheard members and f liars. But a server that stops lying keeps what it has hidden, and f others may be faulty later. That makes 4f, which is m.

## The fix

Every count now has room for the second liar: B is ruled out only if the unheard servers and 2f are fewer than m (`Code::rules_out_write`). A correct server gets B only from m that hold it, so
the servers that keep it stay at most the unheard ones and f, however many faults follow. No member stores anything new, and no format changes.

| | 4+2 | 8+4 | 8+2 | 16+4 |
|---|--:|--:|--:|--:|
| members and active sources that the count lets go unheard, before | 2 | 5 | 6 | 13 |
| now | 1 | 3 | 5 | 11 |

1. **A close** always asks the sources, and obeys that count besides its other conditions, also where it counts handovers.
2. **An early read** obeys it too, with all sources as unheard. That covers spared reads, and the check of a listed hole.
3. **A restarted member finishes what the sources have committed.** A source does not list a version that it has committed, so the close counts on the other holders, and two of those could lose it in turn. Where f unheard members,
   the active sources and 2f are not fewer than m, a member whose peers have confirmed its restart goes through each such source's extents. It is in sync once it has reached all their versions. To confirm no restart
   beside any active source would be simpler, but then four of the five stories never got their former liar in sync.
4. **Adoption takes 3f+1 peers beside 3f sources, if some are dormant.** With only the first three rules, a sixth story still gave the wrong answer. An unheard member and the former liar have *committed* B, the next liar says so too, and
   that is the 3f on which members adopt a version and rebuild it from dormant sources. B has had m+f tags, so this needs m − f ≥ 3f of its holders to have become sources.
5. **The manager makes sources dormant sooner** where a close cannot do without f members and the sources: once m+f members are in sync, and any member or source is down. After one death, that is when the five that stay have made their handovers.

**Tests.** The five stories failed before the fix. `hidden_writes::` has the variants: f = 2, a sharer, a spared reader, a standby, a write that only a source has committed, and the adoption. The mutants are `few_sources_go_unheard`,
`handovers_allow_for_one_liar`, `early_read_allows_for_one_liar`, `restarts_ignore_sources` and `adopts_beside_dormant_sources`. In the manager, `one_dead_source_becomes_dormant_while_its_successor_rebuilds`.

The simulator's random runs have a new scripted attack, `hide_and_reform`. In 2,000 seeds it caught `few_sources_go_unheard` three times and `early_read_allows_for_one_liar` twice, and never `restarts_ignore_sources`.

**What was left** is [N801](0801-a-former-liar-that-does-not-restart.md): a half-committed write, and a liar that stops without a restart. And [N971](0971-a-commit-that-a-former-liar-has-hidden.md): a liar that has hidden a commit.
At 8+4, rules 1 and 3 fell one server short, which was [N970](0970-two-sources-at-8-4.md).

## What it costs

- At 4+2 and 8+4 an early read takes m+1 members. With 2f down, a gateway that restarts reads nothing, and nor does a sharer once a close has begun. That takes back part of the cures of [H22](0162-reads-with-2f-servers-down.md) and
  [H17](0157-a-collection-stops-reads.md), and breaks P19. Beside a source at 4+2 it takes all six members, so one silent member makes a spared read wait for the close.
- At 4+2, a close waits while a member and an active source are both silent, or two such sources. It ends once five members are in sync and the sources are dormant. If the member was silent from the start of the move, that is after the rebuild.
- A server that restarts during a move lists every extent of the source, at 24 KiB of its rebuild throttle for each, and is unconfirmed until then or until that source is dormant.
- Sources are dormant more often, so the waits that come with dormancy are likelier. [N800](0800-two-members-with-a-write-that-nobody-can-finish.md) is one.

The first two need two servers that do not answer. Nothing was timed.

### Why an early read cannot do with m members

Not even if none of them reports anything pending. Take three runs at 4+2, and double every server for 8+4. In all, server 0 has missed the old value A.

1. Servers 0 and 5 are dead, and there is no dead write. P19 demands that the holder returns A, which servers 1 to 4 report with nothing pending.
2. Servers 0 and 5 are cut off. They and server 3 hold a dead write B, which server 3 hides. The holder sees the same, so it returns A. Server 3 is then correct again. Server 4 lies: it has a piece from the writer, and says that it has committed B.
   Server 1 is slow. A reader asks server 2 to vouch for B.
3. Server 1 is the only liar. It has given an empty tag for B, and is now silent for good. Servers 0, 3, 4 and 5 hold B, and server 4 has committed it. A lying holder has sent server 2 all that the holder of run 2 did.

In run 3, A has three pieces left, so server 2 must vouch for B, or the block is lost to one liar. In run 2 it must not, or B appears over A. But servers 0, 2, 3 and 5 and the reader see the same in both. So one of the three runs goes wrong.

This holds as long as server 2 cannot check what the holder has heard, nor that server 4 has had m+f tags. It is no proof against another protocol. The holder could show each member the MACs of the m that have confirmed its read, and
the members could store a promise never to rebuild a higher version of an older generation in that block. By counting, B would then get at most 4f tags. That takes a durable write and room for each early read, and the promise would have to outlast
lost disks and moves. Signed tags, with which a member proves its commit, might do as well. Neither was tried.

## Changed tests

| test | change, and why |
|---|---|
| `nor_does_it_appear_over_an_early_read`, `a_piece_that_its_sender_has_lost_brings_no_dead_write_back` | The first read now waits, so the story then heals the network. Both reads must still return the old value. The second story also asserts that the lost piece was not used. |
| `a_new_holder_reads_beside_2f_dead_members`, `m_members_serve_a_spared_reader_while_the_close_is_stuck`, `restart_beside_2f_dead.py`, `close_beside_2f_dead.py`, `stuck_collection.py` | Their cases at 4+2 and 8+4 are expected to fail, as the price. They pass at the other codes. |
| `a_volume_is_opened_while_the_second_of_two_dead_servers_is_being_rebuilt`, `a_superseded_source_takes_the_place_of_a_dead_member_and_writes_go_on` | They play the manager by hand, and now make the sources dormant, as it would. That is looser: before, these closes needed no such step. |
| `a_new_holder_answers_nothing_until_the_old_one_is_fenced` | It ran at 4+2, where its read now waits without end. It runs at 8+2, and its twin at 4+2 makes the same assertions and is expected to fail in that wait alone. |
| `nor_one_that_the_successor_gets_after_the_close` | The source now lists the block, so the story waits for the lists and not for the end of the close. All three of its module also assert that the successor has not caught up. |

With more room in the count, eleven older mutants survived their stories, which sat on the old threshold. Those stories are kept. Seven mutants got a second round or a twin with a former liar. For four, the test now asserts the rule itself:
`follows_2f_plus_1`, `confirms_beside_many_sources`, `spared_reads_ignore_later_fences` and `spared_reads_need_no_fence`. The second of those rules may now be needless, beside rule 3.

The rest of this page is from before the fix.

## Attempt 1: only a closer finishes an older generation's write

A member reconstructed such a version for a Vouch only if f+1 members had committed it, or if the holder or the steward asked. A client sent such a Vouch only on the word of f+1 members, or in a rewrite.

That cured the second and third stories, but not the fourth. (The fifth was written later.) It also stalled 7 of 10,000 seeds, such as 373, 2235 and 6635, with members that never got in sync, calls that never ended, or a volume that could not be opened.
Members can no longer finish a lone commit by themselves, and a close may in turn wait for their handovers. Three older stories failed too, and were not looked into.

No rule of this kind can do without a memory of the earlier close. A closer hears one member say that it has committed B, three serve pieces of A, and one that has missed A. The sixth is silent.
In one run the first lies, the sixth is slow, and an earlier holder has read A: the closer must wait. In the other, the first has truly committed B and dropped A, the sixth is the liar, and nobody has read: the closer must finish B, or one liar stalls it for good.
That the earlier generation was reported closed would tell the runs apart. But a holder reads unlisted blocks before it reports, and may die between the two. For the same reason it is too late for members to drop or refuse B once the close is done.

## Attempt 2: a close leaves room for a second liar

The closer always asked the sources, and heard all but f of the members and sources together. Or else it counted handovers, where the other members, the sources that are not dormant and 2f liars had to be fewer than m.
The manager made the sources dormant as soon as m+f members were in sync and any member or source was down. Then f unheard servers, f that hide B and f later faults are fewer than m.

That cured the first four stories, and 10,000 seeds and the hostile search passed. **The fifth still failed.** The same count would have an early read wait for m+f members, which is what it exists to avoid. By counting, a write that only one source has committed
would also still escape, as in [N551](0551-a-write-that-only-sources-had-committed.md); that was not played.

It also brought a stall back. While a dead server's successor is rebuilding, one more silent member would keep every volume of the group from being opened, until the rebuild has ended.
`a_superseded_source_takes_the_place_of_a_dead_member_and_writes_go_on` failed for that, since its sources never become dormant. `nor_one_that_the_successor_gets_after_the_close` failed because its close no longer ended at once.
So it was not kept. With early reads on m+f members, and no restart confirmed beside any source that is not dormant, it may be a cure at that price.

## Considered, and not built

- To quarantine pending pieces at a restart, or under a new key. A correct server would then lose pieces without a fault, and beside one liar an acknowledged write with them. Nor need a liar restart.
- To have m+f members store the close's list before the holder uses an unlisted block, and refuse to rebuild an older generation's version in any other. That looks like a cure for all but early reads. But the list must outlast lost disks and moves, as a fence does,
  and a lying closer could then keep members from finishing a version that one has committed.
- To have the holder refuse an older version that its close did not see. A close sees no committed versions, so the holder would have to remember every block that it has read. And B's Commit has destroyed A by then.
- To have the holder rewrite every older block before it first returns it. Reads would need m+f members and room, even in unwritten blocks.

**What no rule can cure.** If a server counted as correct while its disk held what it had made up as a liar, m liars in turn could leave the pieces of a version that nobody wrote. The stories need no such disk.
