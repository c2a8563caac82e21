# 1190. N1190: an overdue source beside a liar keeps a volume from being opened

**Fixed.** It was a further price of [N971](0971-a-commit-that-a-former-liar-has-hidden.md), and a stall. No answer was wrong, and no block was lost. One liar was enough for it.

**How it showed.** Seed 3700224328 failed at 4+2: a call never ended. Server 4 starts on a copy of its disk from before a move had ended. Five milliseconds later it is drained, and its shards go to server 7, a liar that refuses every request.
That is two faults, and so beyond the bound, since a source never catches up. The five correct members send their lists, and no close ends.

**Cause.** Server 4 was overdue when it was replaced, so as a source it never sends a list. The closer thus misses a member and an active source, which at 4+2 is one too many. The liar keeps the move from ending.
The manager would make the source dormant if any server of the group were down. But all of them report to it, and it does not know that this source refuses closers.

The seed passes if either of two rules is taken out once the faults have ended: the refusal of an overdue server, or the manager's condition that some server be down.

It differs from [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md) in that it needs no unfinished write. The manager's part is that of [N1113](1113-two-sources-and-two-liars-stop-a-close.md).

**How long it lasted,** by reading. Until the source or the liar was stopped, so that the manager made the source dormant, or until the liar answered.

**Within the bound.** Seed 3700369855 failed in the same way, with a source that never lost data. The liar 2 is drained, and becomes a source. Server 5 is then drained too, and only the liar can take its shard.
For that the manager has the members that stay pass a sync check, but not the leaver. Server 5 has restarted, and has not yet made its handover. So one record drops the old source and makes server 5 a source, which is overdue for good.
The seed passes if an overdue source may list.

That seed also gives server 1 an old disk, but server 1 passes the sync check before the second move. A story shows that the stall needs no second fault: the leaver's requests are lost for two seconds, and one member then sends no list.
The story has no manager, and makes the two moves by hand. Without the lost requests, or if an overdue source may list, the close ends.

By reading, the members that stay when a superseded source is dropped are overdue without any fault too. That was not played.

## The fix

An overdue source tells the manager, which counts it as down when it decides whether to make the sources dormant. Nothing else counts it so, and m+f members must still be in sync.

The manager could not have worked that out, since it does not know what an old disk shows. But no format had to change. A report has a list of states in groups, in which a source had no entry. An overdue source now has one, `Rebuilding`,
in the present epoch. An earlier manager passes over the entries of all but members, and an earlier source sends none, so a mixed cluster behaves as before.

**Why it is safe.** The rules of members and closers are unchanged, and the source still sends no list. The manager signs only a record that it would have signed if that source had lost its link. A liar that claims to be overdue gains nothing for the same reason.

A liar had one more way to keep the source active, which is [N1250](1250-a-liar-that-never-confirms-a-moves-end.md). The fix itself brought [N1251](1251-an-overdue-source-that-took-a-shard.md).

**Tests.** `the_manager_makes_an_overdue_source_dormant`, in `hidden_writes::`, plays the two drains under the real manager, and catches the mutant `overdue_sources_keep_quiet`. Its twin shows that a source which sends lists stays active.
`also_if_the_leaver_had_not_made_its_handover` has no manager. It now makes the source dormant by hand, but only if the source says that it is overdue. The manager has `a_source_that_is_up_becomes_dormant_only_if_it_is_overdue` and
`an_overdue_source_stays_active_until_m_plus_f_members_are_in_sync`. The server has `a_source_reports_a_state_only_if_its_handover_is_overdue`.

Both seeds now pass, in `first_seeds.rs`. The trace of each is the same as before, line for line, up to the record that makes the source dormant. Of 20,300 fresh seeds, at all four codes, none failed.

**Cost.** A move with an overdue source and one lagging member now risks [N972](0972-a-dormant-source-that-is-up.md), though no server is down. All sources of that group become dormant together. The close still waits until m+f members are in sync.

**What it does not cure.** In [N1113](1113-two-sources-and-two-liars-stop-a-close.md) no source is overdue. In [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md) the overdue server is a member, and no source is left to make dormant.

## Considered, and not built

- To let an overdue source list. That is the mutant `overdue_sources_list`, and brings a dead write back.
- To make sources dormant whenever m+f members are in sync and the rest are not. That deletes a rule, and ends this stall. But every move with one lagging member would then risk [N972](0972-a-dormant-source-that-is-up.md), with no liar at all.
- To have the leaver pass the sync check too, if it is up and is only being drained. That delays a move and nothing else, and should end the stall of seed 3700369855. But a lying leaver could then hold up its own drain, and the first seed would still fail.
