# 2067: A leaver that was only switched off lost its copy

**Found by** an independent test of [2062](2062-which-side-of-a-failed-move-goes.md), by a model. All four cases were also broken before that change.

| how it showed | cause | fix |
|---|---|---|
| A rack with a leaver and its joiner lost power for longer than the grace. The leaver was then "drained", and deleted its copy. | A dead leaver was dismissed even if no other move could begin. | It goes only in the plan that gives the shard to another server, unless a more urgent move waits or an admin has removed it. |
| A stuck joiner that had been given up kept its seat for good after a restart of the manager. | The dismissal was stored, and the wish to replace the joiner was not. | The same. |
| A leaver in maintenance lost its copy when its joiner died. | Maintenance was heeded only for the joiner. | Such a leaver is awaited. |
| In a full cluster, no leaver took its seat back from a dead joiner. | It needed free room, though it had the shard already. | Its promises must only fit. |

**Tests.** `a_leaver_keeps_its_copy_through_a_power_cut_that_also_hits_its_joiner` and `a_leaver_in_maintenance_keeps_its_copy_when_its_joiner_dies` failed before. The finder's four scripts hold.

**Cost.** A drain whose leaver and joiner are both down waits for one of them, or for another server.
