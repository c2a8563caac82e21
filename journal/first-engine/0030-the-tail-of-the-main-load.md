# The tail of the main load, from the gateway's side

**Problem.** At 20,000 a second the p99.9 was four times its bounds, and [0028](0028-small-requests.md) had only guesses.
So the generator recorded every request, and we sorted them by what they overlapped and when they came. Unless it says
otherwise, all is from an idle EPYC VM, without LTO, with 512 MiB of data and a stuttering server.

| write p99 and p99.9 at 20,000 a second, ms | on tmpfs | on the disk |
|---|---|---|
| between surges, overlapping nothing | 7, 11 | 27, 70 |
| in a surge, overlapping nothing | 22, 26 | 89, 93 |
| behind a sub-block write to the same block (1.4 and 2.4% of writes) | 44, 55 | 142, 163 |

1. **The servers' loops saturate in a surge.** The scheduler's trace, on a Xeon at 14,000 a second, shows each running for
   40 to 110 ms without a sleep. On tmpfs every one of the worst requests was in a surge.
2. **The disk stalled** once in each trace, for all volumes. Later traces, with the store's background work put off during
   surges, do not show it, though single runs still have such a stall.
3. **Sub-block writes make chains.** One waits for earlier writes to its block, reads, writes, and holds up later ones.
4. **The gateway had its own queues.** The worker with the hottest volume has 41% of the load. And a 1 MiB write with no
   other large request about was sealed at home: reads of its volume took 4.8 ms instead of 1.4 (Xeon, 8,000 a second).

**Kept.** Each figure is one run, and the options took turns.

| change | measure | without | with |
|---|---|---|---|
| a large request goes to an idle worker if any other is in progress; so do writes beyond 256 KiB in one turn; replies leave before new writes are sealed (`1640a34`, with the savings of [0029](0029-reads-at-the-gateway.md)) | read p99.9 on tmpfs, ms | 15.2, 13.1 | 7.8, 11.9 |
| | write p99.9 on tmpfs | 30.7, 22.2 | 16.2, 19.7 |
| a whole write *supersedes* the patches under it that have yet to write: they end when it does | write p99.9 on the disk | 34.6, 35.8, 35.1 | 29.8, 31.3, 27.5 |

Superseding is safe because the patch began before the write and ends with it, so it can be said to have come just
before. The simulator catches the mutant that acknowledges it at once. Only a write on the patch's own thread does it.

**Built and dropped.**

| option | for | against |
|---|---|---|
| Prepares wait, 1 ms at most, to ride with the Commits of earlier ones (`a502f61`) | main load, I/Os per CPU-second: 2,950, 2,950, 2,912, 2,947 against 2,803, 2,926, 2,793, 2,914 | 4 KiB writes at 4 × 32: 6,954, 6,727, 6,986 against 7,489, 7,921, 7,355 |
| large writes trickle out in runs of 128 KiB, one in each turn (`85ffdc8`) | nothing | read p99.9 at 10,000 a second: 4.9, 7.1, 7.0 ms against 5.8, 7.6, 6.0 |
| a turn's reads leave in frames of their own before 64 KiB or more is sealed (`33a9810`) | nothing | read p99.9 at 10,000 a second, on the Xeon: 4.6, 3.8, 4.0 ms against 3.6, 3.8, 4.2 |
| two workers for sixteen connections, not four (a constant) | 3,023, 3,095, 3,106 I/Os per CPU-second against 2,728, 2,745, 2,755 | read p99.9: 27, 28, 25 ms against 17, 17, 16 |

Holding Prepares gains so little because over half of the bursts have a read, which wakes five servers anyway.

**Wrong guess.** The generator was up to 4 ms late at its p99.9, so we suspected the kernel of queueing threads on one
core while others idled. In 1.5 s the busy threads waited over 0.5 ms for a core about five times in 50,000.

**Still missed.** The last runs, without LTO, in ms:

| offered | Xeon with busy neighbours: I/Os per CPU-second | read p99.9 | write p99.9 | EPYC: I/Os per CPU-second | read p99.9 | write p99.9 |
|---|---|---|---|---|---|---|
| 20,000 | 2,994, 3,095, 3,120 | 23, 22, 25 | 85, 45, 242 | 2,634, 2,663, 2,495 | 29, 26, 70 | 52, 45, 117 |
| 13,000 | 2,485, 2,483, 2,508 | 5.2, 9.1, 6.8 | 8.3, 16, 21 | 2,203, 2,230, 2,061 | 7.0, 6.6, 13 | 13, 13, 25 |
| 10,000 | 2,220, 2,229, 2,273 | 6.3, 7.4, 12 | 18, 16, 22 | 2,000, 2,005, 1,927 | 6.2, 6.9, 6.1 | 11, 13, 14 |

A quarter of an hour earlier, with half the data, five of six runs at 10,000 on the Xeon kept within both bounds. Flat out
it did 35,500 a second, which is less than a surge, and two thirds of the CPU is the servers'. On the EPYC at 7,000 a second, read
p99.9 is 5.5 to 7.5 times the median with a stuttering server and 5.4 to 6.3 with none, so the liar is not what makes that
tail. And 4 KiB writes reach 0.76 to 0.81 of the crash-only build there, which has no AVX-512.

**Not tried:** checking a turn's one-block Prepares in one pass of the hash's lanes, which might save a server 4%.
