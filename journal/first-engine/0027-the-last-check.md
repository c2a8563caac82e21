# The last check of the promises

**The problem.** Slices, conditional write-backs, strips, porters and the store's reuse of segments all came after the last
long runs, and several tests had been changed by those whose code they judge. Someone who had written none of the system
repeated the runs and read the changes. All binaries were release builds without link-time optimisation.

## What ran

| | commit | how much | result |
|---|---|---|---|
| simulator | 5794c66 | 510,000 seeds at 4+2 and 90,000 at 8+4, then stopped | **one failure**, seed 10,506,159 |
| torture | 5794c66 | 5 runs of 12.5 minutes (seeds 2001 to 2005; two at 8+4): 675 rounds, 7.0 million calls, each of 61 faults at least 23 times | every promise held |
| simulator | 85970f4 | 850,000 at 4+2 from seed 10,000,000, and the next 150,000 at 8+4 | no failure |
| torture | 85970f4 | 2 runs of 4 minutes (3001 at 4+2, 3002 at 8+4), 1.3 million calls | every promise held |
| `hot`, 4+2 | 85970f4 | 5,000 clients, 750,501 calls, on 8 cores | linearizable; 99.98% of reads in two rounds; slowest call 2.0 s |
| `measure liars`, 4+2 | 85970f4 | once, on 8 cores | the worst lie, `garbage`, keeps 88% |
| `measure repair`, 4+2, 4 KiB | 85970f4 | once, on 8 cores | rebuilds at 103 MB/s; 1% missed takes 3.8 s throttled (bound 3.85), and **3.0 s unthrottled (bound 2.55)** |

So the hour of torture is three fixes older than the million seeds: the two below, and 7a43acb. Short runs on 97d85a4 were
stopped, with no violation, when the last fix came. Torture shared its machine with the simulator, at a load of up to 190; amid
its other faults the slowest takeover then took 9.4 s, and the medians were under 0.1 s.

**Two bugs**, both stalls, and both in [0020](0020-bugs-found.md). The failing seed showed that a liar could turn a relearned promise against
the true contents. A reading of the roll call before a write-back showed a window in which it was skipped.

## On separate machines

All at 85970f4, as in [0023](0023-on-separate-machines.md), but shorter, since few machines could be had until late.

| where | what was done, under checked load | what clients saw |
|---|---|---|
| 12 machines; 4+2 and 8+4, both with buffered writes | power cuts of one server, one gateway, all servers, and everything | no acknowledged write lost; writes resume about 1 s after the restart |
| | partitions: half and half for 8 s, a server one way, a gateway that hears nothing | no error; writes stood for 8.6 s |
| | all 11 lies, with clocks from 30 hours behind to 30 ahead | no error, and writes never paused for 0.5 s |
| | a takeover from a gateway cut off from the manager | 0.15 s; nothing changed under the heir |
| | a machine destroyed; once it was replaced, two more switched off | `ok` within 10 s after the grace period; then every byte read |
| 2 machines, one for all but the load; 4+2 direct, 4+2 and 8+4 buffered | 6 power cuts at 4+2 and 4 at 8+4, some amid lies | no acknowledged write lost |
| | at 4+2, 13 lying clients alone and in league, and the hoarder alone | each block read alike for all, and was overwritten |

The histories, 3.7 million records, have no violation, and no log that was searched had a panic. A cluster that never syncs
failed the same check on 129 blocks, as it must. Not repeated: an empty machine in a member's place, a manager away beyond the
grace period, a takeover from a gateway without power, and lying clients at 8+4 or among wrong clocks.

## The changed tests

| test | was the original wrong? | verdict |
|---|---|---|
| only the newest committed version must be open; a committed trim is held | yes | as strict as they can be |
| a lost record's piece may stay | yes | too lax: any rot excused every old piece on every server. Now only that piece, on that disk, in that start |
| a lie is dated from the oldest open call | yes | now only calls on the lie's block count. Torture dates a lie from the start of its attack, which can only raise a false alarm, and has not; it stays |
| the stall that waits for a holder | it is a stated limit | too lax: a write-back that reached nobody, or a liar's refused one, was excuse enough. Now promises on the disks must leave fewer than m members free. 1,300 of the million runs are excused |
| the holder's read during its own write-back, and the mutant that took its lock away | yes: it asked for what is now forbidden | sound. The mutant is now the product, and the rule that replaced the lock has mutants of its own |
| hostile offers, with at most 2f false slices | yes: the search is bounded | sound, but nothing random went past the bound. A new test does, and allows no wrong block and no false blame |
| a source that returns to its seat | yes: nothing is swept beside a source | **it could no longer fail**: its server was told to leave before it rejoined, and it passed with the rule taken out. Now it does not |
| keepalives in the lab's NBD client | yes | sound: calls must still end, and no limit changed |
| the hoarder, run only when idle | yes: sweeps outran it | slowed to a quarter, it was not refused in 120 s. Now it renews its versions, and is refused by all six in 63 s, and in 43 s between machines under load |
| torture's last read, with 2f servers dead | yes | too lax: no heir was tested. An heir now reads all but the blocks with an unanswered call and no write since: 9 of 8,192 in a run of takeovers |
