# 1342. Attempts to break the fixes of N1340 and N1314

Neither broke, and both stay as they are.

## The pause before a fourth source ([N1340](1340-ordinary-drains-piled-up-sources.md))

**By reading.** Every tick makes a plan, so the end of the minute needs no news. The minute begins anew only with a new epoch or a new start of the manager. A new address or dormancy makes no epoch.
A paused move reserves no server, and holds up no move in another group, nor one for a dead, stalled or full member.

**On real processes.** Six servers with a small volume under load got six more, and the old six were drained at once. With the pause that took 3 to 4 s, and no group had more than three sources. Without it that took 6 s,
and groups had up to six. In three more runs, random servers or the manager were killed and restarted four times meanwhile. They took 5 to 6 s, so no minute ran out. Large shards were not tried.

**Under the real manager, in simulated time.** All members are drained at once. Each cell has the seconds until that has ended, and the most sources of a group.

| case | with the pause | without it |
|---|---|---|
| 4+2, no fault | 14, 3 | 13, 6 |
| 8+4, no fault | 28, 3 | 27, 12 |
| 4+2, the last leaver is never in sync, or is so now and then, or keeps changing its address | 14, 3 | 13, 6 |
| 4+2, the last leaver never says twice that it is in sync | 193, 6 | 13, 6 |
| the same, and the manager restarts every 45 s | no end in an hour, 3 | 13, 6 |
| 4+2 with a spare server, a new server is never in sync | 256, 3 | 256, 7 |
| 8+4 with a spare server, a new server is in sync now and then | 525, not noted | 60, 12 |

So a liar holds up a drain for as long as no manager lives for a minute. That follows from the recorded cost, and such a manager never finds a member stalled either.

A new server that never says twice that it is in sync holds up these drains for over an hour, with the pause or without. The limit for a stall, which was two minutes here, doubles with each source. With the pause they ended after 8,059 s. That is [N1338](1338-a-joiner-that-holds-up-six-drains.md).

**Tests.** `all_members_are_drained_at_once_without_a_fourth_source` and `all_members_are_drained_at_once_though_a_leaver_makes_each_pause_run_out`.

## At most two unheard servers ([N1314](1314-most-servers-hid-a-revocation.md))

A cluster of nine real servers without a volume was played by hand.

- Four more servers that had joined but were never started held nothing up, even after a restart of the manager. Nor did three dead servers, while the manager kept running.
- After a restart beside three dead servers, a token and `server remove --force` were refused, with the hint to use the manager's key. Once one of the three was back, a token was given.
- `resume --force --manager-key FILE` worked as the hint says. A server then joined, and a dead one was removed. After another restart the first volume was created without that key.
