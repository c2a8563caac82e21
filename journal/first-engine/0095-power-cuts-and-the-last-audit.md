# Power cuts of the present store, and the last repeat of the audit

**The problem.** Since the last real power cuts ([0070](0070-power-cuts-and-a-disk-for-each-server.md)), the store had
got a new format and a paced write-back, and the whole tree had been renamed and split up. Only the store's fake disk
had cut their power. The audit had also never passed in full on one build.

## The method

The build was 9ef43d0. Six virtual machines of two cores held the servers. Two more held the managers and one gateway
of each cluster, so that one command cut the power of all eight within a second. A second gateway ran on a machine that
was cut only once, so that a holder also lived through the loss of all its servers. The clients' machine kept its power.

Five clusters shared these machines. Each was 85% full by the benchmark's measure, and had caches of 1/64 of the data
and four volumes with quick writes allowed: two exclusive, one shared, and one with 64 KiB blocks.

| cluster | code | data | journal | writes |
|---|---|--:|--:|---|
| direct | 4+2 | 256 MiB | 1.3 MiB | with `O_DIRECT`, as shipped |
| buffered | 4+2 | 256 MiB | 1.3 MiB | through the page cache, by `lab/audit/buffered.c` |
| large | 4+2 | 1 GiB | 5 MiB | through the page cache |
| wide, with two servers on each machine | 8+4 | 256 MiB | 1 MiB | through the page cache |
| control | 4+2 | 256 MiB | 1.3 MiB | through the page cache, with every sync taken out |

These machines' power cuts drop what the page cache has not synced. They spare direct writes, and tear no page. So
**the direct cluster shows only that the store recovers, and nothing about its syncs.** The buffered clusters show that
the syncs are there. Their files' flags confirmed that none was open with `O_DIRECT`. Any sync also saves all creations
and renamings of files on those machines, so a missing sync of a directory would probably go unseen.

**The test can fail.** The control cluster was `unavailable` after its first cut, and its calls never ended. It gave no
wrong answer, so the history's check alone would have passed it.

## The cuts

| pass | clusters | cuts of all eight machines | other cuts | partitions | slowest call, s |
|--:|---|--:|--:|--:|--:|
| 1 | all four | 15 | 7 | 4 | 60 in the large cluster; 17 in the others |
| 2 | buffered, large | 20 | | | 4.5 |
| 3 | buffered, and the large one without load | 12 | | | 2.4 or less |

The other cuts struck one server three times, two servers once, three once, and twice a server with a gateway. Three of
the cuts of everything came within nine seconds, and another while a server was cut off. One partition split the
servers in half, and one dropped traffic in one direction only.

`stonework-lab load` recorded 18 million operations on blocks. In passes 2 and 3 the audit's own recorder took over the
two volumes of the buffered cluster whose gateway lost its power, and made 437,000 calls. Everything was read every 10
to 20 s, unless the last such reading was still going on. At the end every server was scrubbed, and the buffered and
large clusters were read once more with two machines destroyed.

**No acknowledged write was lost, no answer was wrong, and no call got an error.** No node panicked, and no scrub found
damage.

The audit's checker did object to two reads that had no answer. We had started its `read-all` without regard to the
cuts, and that command gives up as soon as one of its connections breaks. In both cases the history shows the other
volume's connection breaking less than a millisecond before the read was abandoned, one second after it began. The
fault was in how we ran the recorder, and we did not repeat the run.

## What was seen, and is not fixed

- **An overloaded cluster makes few quick writes.** In pass 1 the servers' machines were saturated, and from 4 to 45% of
  a gateway's writes were quick. In pass 2 one server of the buffered cluster stayed behind, and for many cuts no write
  through the gateway that lost its power was quick. We noticed that only from the metrics, and added pass 3 with a
  lighter load, in which about 70% were.
- **That server was slow to catch up.** Once the load had fallen to 160 writes a second, it needed another half minute,
  at about 65 pieces a second, although its machine was mostly idle. We suspect that its small journal kept the store
  congested, and did not isolate the cause. Under the heavier load it was still rebuilding whenever we looked, which is
  the defect that 0070 describes.
- **Saturated machines recover slowly.** In pass 1 a server of the large cluster often took 10 to 40 s to get in sync
  after a cut of everything, so the next cut came first, and one call waited through several. In pass 2, with half of
  the clusters stopped, it mostly took 2 to 3 s. This was before "Catching up: a group that restarts on cold disks no
  longer asks for more listings than arrive in time".
- **Correct servers were accused eight times, with the evidence `likely`.** A server that had been cut off for ten
  seconds accused four peers of `flooding`. Another, just after a partition and a power cut, accused two of `invented`.
  A gateway accused two servers of `forgot` while they were overloaded. Nobody was accused with the evidence `certain`.

## The last repeat of the audit

All 16 runs of `all.py` passed on 9ef43d0, but with only half a minute for each random run. On bc942e8, with four
minutes, 15 passed and **`full` failed** (`run.py full DIRECTORY --minutes 4 --seed 1946389401`). Every history was clean.

In that run's last round, one server was cut off for 35 s while a standby took a volume over. `status --wait-ok` then
did not pass in its 240 s. The server was `rebuilding` in all its groups throughout. Its progress reached 60% soon, and
then crept to 90%. The gateways kept reporting it as slow. It was not full: it used 50 of its 64 MiB. The load was
about 700 calls a second, and the other servers kept up with ease. The run stopped there, so it did not make its
closing reads.

This looks like the slow server of the power cuts. That one sampled only 12 syncs a second while it rebuilt, against
over 200 once it was in sync, with the same load. Both had journals of
about 1 MiB. Our guess is that rebuilt pieces keep so small a journal congested, so that Prepares wait and the
server goes on falling behind. We did not prove that, and we do not know whether a journal of ordinary size is affected.

One more fix landed during that run: "Catching up: clients' resyncs no longer starve anti-entropy when a whole group
restarts". So we ran the audit again on fa43341, with four minutes and all 16 runs at once, and all passed. That run
drew new seeds, and the fix was not aimed at the slow rebuild, so the finding stays open.
