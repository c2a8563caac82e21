# 1190. N1190: an overdue source beside a liar keeps a volume from being opened

**Open.** It is a further price of [N971](0971-a-commit-that-a-former-liar-has-hidden.md), and a stall. No answer was wrong, and no block was lost. One liar is enough for it.

**How it showed.** Seed 3700224328 failed at 4+2: a call never ended. Server 4 starts on a copy of its disk from before a move had ended. Five milliseconds later it is drained, and its shards go to server 7, a liar that refuses every request.
That is two faults, and so beyond the bound, since a source never catches up. The five correct members send their lists, and no close ends.

**Cause.** Server 4 was overdue when it was replaced, so as a source it never sends a list. The closer thus misses a member and an active source, which at 4+2 is one too many. The liar keeps the move from ending.
The manager would make the source dormant if any server of the group were down. But all of them report to it, and it does not know that this source refuses closers.

The seed passes if either of two rules is taken out once the faults have ended: the refusal of an overdue server, or the manager's condition that some server be down.

It differs from [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md) in that it needs no unfinished write. The manager's part is that of [N1113](1113-two-sources-and-two-liars-stop-a-close.md).

**How long it lasts,** by reading. Until the source or the liar is stopped, so that the manager makes the source dormant, or until the liar answers.

**Within the bound.** Seed 3700369855 failed in the same way, with a source that never lost data. The liar 2 is drained, and becomes a source. Server 5 is then drained too, and only the liar can take its shard.
For that the manager has the members that stay pass a sync check, but not the leaver. Server 5 has restarted, and has not yet made its handover. So one record drops the old source and makes server 5 a source, which is overdue for good.
The seed passes if an overdue source may list.

That seed also gives server 1 an old disk, but server 1 passes the sync check before the second move. A story shows that the stall needs no second fault: the leaver's requests are lost for two seconds, and one member then sends no list.
The story has no manager, and makes the two moves by hand. Without the lost requests, or if an overdue source may list, the close ends.

By reading, the members that stay when a superseded source is dropped are overdue without any fault too. That was not played.

**Tests.** `also_if_the_leaver_had_not_made_its_handover`, in `hidden_writes::`, is expected to fail. So are `a_volume_is_opened_beside_an_overdue_source_and_a_liar_in_seed_3700224328` and
`a_volume_is_opened_beside_an_overdue_source_and_a_liar_in_seed_3700369855`, in `first_seeds.rs`. The seeds' schedules may change with the protocol. The simulator excuses nothing new.

## Considered, and not built

- To let an overdue source list. That is the mutant `overdue_sources_list`, and brings a dead write back.
- To make sources dormant whenever m+f members are in sync and the rest are not. That deletes a rule, and ends this stall. But every move with one lagging member would then risk [N972](0972-a-dormant-source-that-is-up.md), with no liar at all.
- To have a source tell the manager that it is overdue, and count it as down. That looks like the cure, and gives a liar nothing, since it can already be down. It changes the servers' reports to the manager.
- To have the leaver pass the sync check too, if it is up and is only being drained. That delays a move and nothing else, and should end the stall of seed 3700369855. But a lying leaver could then hold up its own drain, and the first seed would still fail.
