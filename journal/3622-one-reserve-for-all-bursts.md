# One reserve for all bursts

## The problem

Under a provider's load the busiest of 16 volumes wrote 320 to 640 parts a second, for up to a second. The servers kept 150 parts free, and a burst got half of what was left. Its next commit then brought a recall, so it had to clean harder amid its burst.

## The options

| option | verdict |
|---|---|
| More free room in each volume | Free room holds no garbage. Sixteen volumes with 400 parts each would take all the spare space. |
| A quarter of the pool, always | By the model that costs the main load about 8% more copies, even if nobody bursts. |
| **A reserve that follows what bursts have asked for in the last minute, from a sixteenth to a quarter of the pool** | Chosen. A burst gets all but a 32nd of the pool, and no recall takes that from it for 2 s. |

A liar can keep the reserve at its largest, and take it. That is a quarter of the pool beyond its fair share, and new blocks still recall it.

## What failed

At first every burst counted. A lone volume that had never copied then cleaned its own garbage away, to fill a reserve for nobody, and seven tests of the manager failed. Only a volume that has earned credit by copying counts now.

In the manager's simulated cluster, the free parts after a burst rose from 15 to 26, in a pool of about 110. The gain in latency was not measured by itself.

**Test.** `after_a_burst_the_servers_keep_room_free_for_the_next`.
