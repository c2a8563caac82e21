# Where the main load's CPU goes

[Journal 1670](1670-cleaning-ahead-of-the-guest.md) left the main load, lived-in and at 5,000 requests a second, at 0.90 of 1c2f3c5's I/Os for each CPU-second.
With four small changes it is **level and not ahead: 0.98, 1.00 and 0.99 in three turns.** One of the four was then taken out, and what remains was not timed again.

## The profile

16 cores of a quiet AMD EPYC without AVX-512, of which the daemons used 4.1. The build had the first change below, and a random choice of the other settings.

| threads | share | the largest parts, as shares of the whole |
|---|--:|---|
| the servers' loops | 53% | submitting to the disk 7.6, waiting 6.6, sending 6.4, TLS 5.1, Appends 4.2, receiving 2.5, checksums 2.3 |
| the gateway's workers | 36% | sending 7.6, preparing commits 6.1, TLS 5.1, waiting 3.2, receiving 1.7, checking signatures 1.3 |
| the servers' workers | 5.3% | checking columns 4.0 |
| the gateway's sealers | 3.9% | |
| heartbeats | 1.1% | |

Each second has 1,300 entries, 7,900 Appends, 2,100 Confirms, 5,100 Gets, 720 Puts, 5,100 timed syncs, 16 commits and about 25,000 context switches.
Guests write 58 MB and read 19 MB. The servers receive 388 MB, and read 199 MB from their disks.

**About 42% of the CPU follows the bytes that are read from the disks, which are nearly all the cleaner's.** The manager is not charged in this figure, and was not profiled.

## What each change gained by itself

Runs differ by more than any one change gains, because they clean different amounts. So one build (870827fe) read its settings from a file, and each was drawn anew every second, for 100 s of the load.
A least-squares fit, with the bytes read and the number of writes as further terms, gives each setting's own effect and its standard error. Ageing was cut to 55 s.

| | CPU, % of 4.13 cores | context switches a second, of 26,700 | mean latency of reads; writes, % (± 2 to 4) |
|---|--:|--:|--:|
| **copies in segments of 16 parts, not 6** | −2.4 ± 0.9 | −1,550 ± 160 | +5; +7 |
| **columns up to 1 MiB checked on the server's loop** | −3.1 ± 1.2 | −1,910 ± 200 | +4; +3 |
| … up to 512 KiB | −1.2 ± 1.2 | −1,310 ± 200 | +3; +4 |
| a link sends 288 KiB in a turn, not 96 | −1.3 ± 0.9 | −970 ± 160 | +7; +6 |
| the disk's bulk lane 512 KiB wide, not 256 | −0.6 ± 1.1 | −230 ± 190 | +6; +7 |
| … filled in rounds, and not topped up | +0.2 ± 0.9 | +160 ± 160 | −3; −2 |
| one small frame of the journal in flight, not 4 | −0.3 ± 1.1 | −140 ± 190 | 0; +5 |
| two entries in flight, not 8 | +1.3 ± 0.9 | +200 ± 150 | +1; +4 |
| a fence check waits at least 3 ms, not 0.5, before it asks more members | +1.2 ± 0.9 | +180 ± 160 | +1; 0 |
| a gateway's worker with several requests sleeps 60 µs before it polls | +2.5 ± 1.0 | +370 ± 170 | +10; +9 |

Bold rows were kept. The first undoes the small segments of journal 1670, and so trades a little latency for CPU.

The second would hold a server's intake to one core. So as it was kept, the loop does a job only once it has slept four times as long as its last one took, and a job of certificates has 4 of them and not 16.
That form was timed only with all the rest.

**One wake-up for a job, not two,** was kept as well. The threads of a pool shared a receiver behind a mutex, whose release woke the next thread for nothing.
On a busy machine, `futex` calls for each sync of the slots fell from 12.2 and 10.7 to 6.6 and 6.2. Its gain in CPU was not measured by itself, and the context switches of those runs did not fall.

## In turns

```sh
stonework-lab bench --binary PATH --fill 84 --rate 5000 --duration 30 --age 2 --max-age-duration SECONDS --rows mix
```

cc6b8e0f has the three changes and the longer lap below, and was aged by two whole passes. 1c2f3c5 writes in place, and aged for 10 s. No run had an error, and none waited a second for the host.

| | 1c2f3c5 | cc6b8e0f |
|---|--:|--:|
| I/Os for each CPU-second | 1,372, 1,336, 1,318 | 1,349, 1,341, 1,311 |
| median of reads, ms | 1.1, 1.2, 1.3 | 1.4, 1.4, 1.5 |
| median of writes, ms | 3.2, 3.7, 4.0 | 2.0, 2.0, 2.2 |
| p99.9 of reads, ms | 7.0, 6.3, 7.0 | 13, 16, 12 |
| p99.9 of writes, ms | 12, 11, 13 | 17, 19, 16 |

The changes explain about six of the ten points since journal 1670. Its rows lasted 15 s, on another machine, and the build without the changes was not run here. No other row was timed.

## What failed

- **A lap of the journal of at least 96 chunks, not 32.** The disks' reads beyond those for Gets fell from 1,450 to about 1,250 a second, between two machines.
  But an idle store then keeps the longer journal, and `freed_space_goes_back_in_time_also_after_a_start` failed, so it was taken out. By the profile it was worth about 1% of the CPU.
- **Victims by the age of their data,** which each extent's commit gives. In a simulation it saved 5 to 9% of the copies once the skewed load had run for 25 s, and at most 3% before. Not built.

## Wrong guesses

- **That a short sleep would gather wake-ups.** It adds one. On a server it cost 3.6 ± 1.6%, on a busy machine.
- **That fewer frames or entries in flight would make batches.** A sync takes 0.8 ms, and a guest's burst is nearly always one entry already.

## Next

1. **TLS takes 10%.** aws-lc has no code for VAES without AVX-512. With that masked on another processor, it sealed 16 KiB records at 5.1 GB/s, where ring did 9.3. That might save 4%, but with AVX-512 ring has half aws-lc's speed.
2. **Room for garbage.** By calculation a holder keeps about 120 of its 390 spare parts free. In the simulation, 30 more parts of garbage saved 7 to 9% of the copies. A quiet volume could give up most of its guest's share.
3. Victims by age, for about 3%, and spare space by the rate of writing.
4. Ask for a Confirm where a Get goes anyway, and send the two answers together.
