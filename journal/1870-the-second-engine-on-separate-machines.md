# The second engine on separate machines

## The question that one machine cannot answer

On one machine of 32 cores, 12 servers and their clients take 6.4 cores for 38,000 writes a second, with large batches, and 11 cores for 10,500, with many small volumes.
The target of 900,000 therefore needs at least 150 cores. On one machine a busy server also borrows an idle one's cores, and all share one disk and one kernel, so no fault takes a machine away.

1. **Does the rate grow in step with the servers, up to 900,000 checked writes a second,** when each brings its own cores and disk? If not, which shared part gives out: the manager's loop, its database or the steward?
2. **What do guests see** while a failure domain stalls, while it loses its power and its unsynced writes, and when a machine is gone for good, with liars in the groups?

The steps are 12 machines of servers, then 48, then as many as the rate of those says that the target needs. The first step also finds what one machine's network carries. A step is taken only if the last one met no bottleneck of ours.

48 servers did 8,600 writes a second each at best, and 6,000 with little shed. So the last step needs 144. **It was not run,** and the faults were run only on 12.

## The method

Each server has a machine of 4 cores. For N servers, on every machine:

```sh
stonework-lab fleet plan HOST... --servers N --domains 12 --load-hosts 2N/3 --workers 2 --clients 8N/3 --ranks 2 --volumes-each 2 --capacity-gib 7
stonework-lab fleet run --depth 512 --span-bits 15 --sample 64 --steps w=4@500N,a=6@2000N,b=8@4167N,c=12@8333N,d=12@16667N
```

The faults add `--lie corrupt --grace-seconds 20`. The target's 800 volumes for 12 servers do not suit such disks: on one machine, with 1 GiB for each server, their logs were so small that the manager took 0.96 of a core at 10,500 writes a second.

## The first bottleneck: the logs gathered on a few servers

| 48 servers | best writes a second | the median and the busiest server's MB/s, at 96,000 calls | the manager's loop, cores, at 200,000 calls |
|---|--:|--:|--:|
| 3a2f720c | 313,700 | 18; 75 | 0.60 |
| the same on 20 GiB | 300,700 | 12; 129 | 0.55 |
| 2e457504, with a draft of cheaper heartbeats and reviews | 413,200 | 23; 46 | 0.32 |

A new log goes to the servers of its host's other logs, and a shared volume counted for each of its 50 hosts. Now a volume counts for its first host alone, and a story of the manager fails without that.
The two changes were not measured apart, and the last row ran on other, quieter machines: the echo's p99.9 was 77 ms there, against 255. One machine did not show the fault, probably because there every client opens its own volumes before any opens the shared one.

The draft is not released: in a later state it stalled 144 servers on one busy machine.

At 48 servers the manager's loop is again at 0.81 of a core. In a profile of the first row, about 30% of the manager's time was in signatures, which other threads could check.

## Not explained

- In the first two rows some calls waited up to 31 s, until the overload ended. That report did not tell shared volumes from the others, and now does: in the last row their longest call took 6.2 s, and the others' 1.2. A guess is that a slow sharer cannot follow logs that are closed as fast as it finds them.
- Beside a liar, a stalled server made some calls wait 5 s, and a dead one none for even 1 s.

## Wrong guesses

- **That larger disks would relieve the manager.** With the logs on a few servers, they did not.
- **That a machine may stop its servers when its own `fleet run` ends.** The clients' last reads come later, and two runs were lost so. Wait for the first machine.
