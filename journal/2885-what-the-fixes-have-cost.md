# 2885: What the fixes have cost

This compares 93099ae8, the tree before the fixes of entries 2000 and later, with 705dda3a. Each entry has its own cost in full.

## Speed

The builds took turns on an otherwise idle VM with 32 cores of an AMD EPYC, three runs each. Each ran its own generator, which checks every answer:

    stonework-lab bench --fill 84 --data 4G --rate 5000 --duration 6 --age 1 --max-age-duration 25 \
        --rows write-4k,lone-write,read-4k,aged-read,write-64k,mix,write-1m

A figure is the median, and in brackets the range. In one run of each build the ageing was cut short, at 0.83 and 0.95 passes.

| | before | after |
|---|--:|--:|
| 4 KiB random writes, thousands a second | 23.2 (18.7 to 29.4) | 25.2 (21.6 to 25.6) |
| a lone 4 KiB write, ms | 0.58 (0.52 to 0.66) | 0.61 (0.56 to 0.64) |
| 4 KiB random reads, thousands a second | 87 (77 to 91) | 87 (81 to 94) |
| 64 KiB random writes, MB/s | 157 (154 to 164) | 167 (162 to 190) |
| 1 MiB writes, MB/s | 750 (641 to 795) | 728 (699 to 815) |
| 1 MiB reads of aged data, MB/s | 1,071 (1,053 to 1,110) | 1,159 (1,080 to 1,162) |
| the main load, I/Os for each CPU-second | 1,191 (1,129 to 1,246) | 1,220 (1,191 to 1,222) |
| … p99.9 of reads, ms | 11.9 (10.2 to 12.4) | 8.8 (8.2 to 9.0) |
| … p99.9 of writes, ms | 322 (266 to 390) | 137 (98 to 152) |

**No loss of speed shows for exclusive volumes at 4+2,** but the runs differ by up to a third, so a small one would not. The better tails are no gain to rely on.
An earlier comparison with 88b665ab had them the other way round: 95 ms (61 to 151) before, and 137 ms (129 to 418) after. Its 64 KiB writes were 173 MB/s (151 to 181) before, and 158 (145 to 165) after.

Shared volumes, wider codes, takeovers and rebuilds were not timed, and most added rounds lie there: [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), [2702](2702-two-reads-disagree-on-the-order-of-two-sectors.md) and [2671](2671-a-failed-renaming-takes-effect-after-a-rollback-and-a-restore.md).

## Availability

We took a wait or an error wherever it ended a loss.

| what is worse now | entries |
|---|---|
| One emptied server and one that is down stop a takeover, a gateway's restart and a shared volume, until a disk is back or an admin consents. They went on after 15 s. | 2003, 2462 |
| An idle volume takes no change with only three of its log's six members. One that is opened beside more than f dead members of a group takes no write. | 2517, 2623, 2806 |
| A sharer's write waits for room, where it got ENOSPC. | 2440 |
| Over TCP, by default, a sharer that sends nothing for 20 s during a write is hung up on and gets EIO, even with no fault. | 2647, 2845, 2852 |
| A sharer gets more EIO after a lost connection, since a copy is known by its place. | 2040, 2640, 2850 |
| After a start of the manager, admins wait until enough servers have reported, and blank disks may need `resume --force`. | 2422, 2660 |
| Revocations, removals, resizes and the end of a copy wait for confirmation, and fail without it. | 2527, 2687, 2701 |
| A drain lasts as long as its copy. `can-stop` refuses beside a full small server, and `scrub` fails beside a dead one. | 2060, 2877, 2684 |

## Formats

The data protocol and the control protocol are both at version 10, so the upgrade needs a stop of all nodes. [The changelog](../CHANGELOG.md) has the steps.
The disks are `parts-2`, and the manager's rows have version 9. Disks that the second engine's preview wrote are refused untouched (2044).
Later fixes only added to those: tables and rows, a gateway's file `proofs`, a server's file `throttle`, and a tail of 192 KiB in each sharer's ledger.
