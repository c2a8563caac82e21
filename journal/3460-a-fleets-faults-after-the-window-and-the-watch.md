# A fleet's faults, after the window of demands and the quiet hosts

[The window](3120-logs-are-retired-a-few-at-a-time.md), [the watch](3121-a-stuck-volume-waits-for-the-watch.md), [the smaller reports](3122-a-report-looks-only-at-changed-volumes.md) and [near placement](3123-an-empty-volume-goes-near-its-holder.md) were each counted on a busy machine, which cannot rank tails. These are their times together.

The builds df0ac033 and 52a551d7 took turns on a machine of 32 cores that ran nothing else, three times each. The fleet had 48 servers in 12 racks, 400 hosts and 3,200 volumes at 4+2, with stores in memory.

| | df0ac033 | 52a551d7 | target |
|---|--:|--:|--:|
| a dead rack: the longest call, ms | 2,245; 2,048; 2,736 | 287; 594; 481 | 250 |
| a rolling restart: the same | 5,898; 7,176; 5,702 | 541; 430; 498 | 250 |
| servers and manager lose power: all guests go on within, s | 8.6; 7.5; 7.5 | 1.9; 1.9; 2.1 | 4 |
| `stonework-lab hot --duration 12`, calls a second | 7,860; 8,445; 8,317 | 6,582; 6,803; 6,915 | 0.7 of the former |

No read in the 18 runs of the fleet was wrong. We did not read the verdict of `hot`'s check.

- The first two rows miss their targets. In 52a551d7 a guest still pauses while its volume moves to a new log.
- The sharers keep 0.82 of their rate. [An earlier build](3160-a-providers-load.md) had 0.62, since its readers closed healthy logs.
- A cut of the hosts too gained nothing: 9.1 s became 9.5 s, in a smaller fleet on a busy machine. A manager's failover was not timed.
