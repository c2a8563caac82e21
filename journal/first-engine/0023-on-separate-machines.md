# On separate machines, and what faults cost

**The problem.** Killing a process keeps its unsynced writes and closes its sockets, and a relay is not a network. So
nothing had yet shown that the promises outlast a power cut. Nor had the bounds on liars and on repair been measured. The
check was made by someone who had written none of the system. All of it was done before servers kept slices of seals in
place of whole ones.

## The cluster

Twelve virtual machines (AMD EPYC, ext4, 2 ms or more between them), laid out by hand from TOML files: one for load, one
manager, two gateways, eight for servers. Three clusters ran side by side, so that each fault hit them all: 4+2; 8+4 with
two servers to a machine; and 4+2 with `O_DIRECT` taken out by a preloaded library. The last is needed because these
machines' power cuts spare direct writes, synced or not. Each had a shared volume and two exclusive ones (4 and 64 KiB).
Each phase ended with `status --wait-ok`, a read of every byte, and `check` of all histories so far. A script first gave
each write of a dead or deposed holder a time after which it must not surface, which `load` cannot know.

| what is promised | what was done | what clients saw |
|---|---|---|
| no acknowledged write is lost; a cluster comes back by itself | power cuts: 13 of all servers at once, 9 of them with the manager and gateways, 3 with disks capped at 300 operations a second; single servers, gateways and the manager | clean; writes resume about 1 s after the restart, 2 to 6 s when capped |
| without a quorum calls stall, and are never wrong | partitions of 8 s: one server, each way alone, half and half, a gateway that hears nothing | clean; no error |
| volumes work without the manager | cut off for 45 s, beyond the grace period | no pause |
| f liars do no harm, and are named | all 11 lies, with clocks from 30 hours behind to 30 ahead; some during power cuts | clean; slowest call 0.9 s with no cut; named |
| a lying client's block reads alike for all | all 14, alone and in league, under the same load and clocks | all alike, and overwritten; but see the hoarder below |
| takeover in under 2 s, and nothing changes under the heir | from a gateway cut off from the manager, and from one without power | 0.08 to 0.10 s; no later write acknowledged; clean |
| a dead server is replaced; an empty disk catches up | one machine destroyed, and later added under new keys; another swapped for an empty one | `ok` about 7 s after the grace period; shared writes never paused for 0.5 s |
| any 2f can be spared for reads | two machines off, after the last power cuts | every byte read |

Each cluster's histories came to over 4 million records, with no violation, and no log showed a panic. Rot, rollbacks, full
disks, draining and hot blocks were not tried here; torture and the end-to-end tests have them.

**The check can fail.** A fourth cluster had buffered writes and no syncs. In its first two runs it only stalled after the
cut, so `load` failed and `check` found nothing. With its disks synced by hand a few seconds before the cut, it came back
`ok`, and `check` found acknowledged writes lost on 38 blocks.

**What failed.**

- In the first power cuts some of `load`'s calls never ended. Those runs had seen fewer dropped connections than the
  rest: with every request already sent, nothing told them that the gateway's machine had forgotten them. The lab's client
  now sends keepalives, and the same faults pass. A guest whose gateway is on another machine needs keepalives too.
- `lie-client hoard` failed 4 times in 6 under load: no server refused it. It must hold a whole quota within the 15 s after
  which its writes are swept, and on the idle cluster it took 11 to 16 s, and passed 4 times in 4. So we take it that under
  load the sweeps outran it. On a slow network, give the servers a smaller `quota_bytes`.
- After a partition of 8 s, writes stood for 13 s, which is when TCP's backing off would next send. Links now cap
  that pause at a second (`TCP_RTO_MAX_MS`). With the loopback device of a network namespace down for 8 s, the slowest
  write took 13.3 s before and 8.9 s after, in one run each. A kernel older than 6.15 has no such option, and stalls as
  before. Redialling sooner would help there too, but would also cut links that are merely slow; it was not built.
- A server whose clock is over a day behind names honest gateways for far stamps. At 8+4, with two such servers and two
  that invented versions, the other servers named the gateways too, probably because they had restamped onto a liar's
  floor. No answer was wrong.

## What faults cost

`stonework-lab measure`, each run on its own virtual machine of 8 cores, with the whole cluster and the load on it. The
machines differ in speed by up to twice, and one machine's honest throughput drifted by as much within a run.

**Liars** (the bound is 70% kept), as the worst of the 11 lies in each run:

| | first three runs | three on the last build | 4 KiB reads alone |
|---|---|---|---|
| 4+2 | 69% (`garbage`), 73%, 88% | 84%, 85%, 77% | 67% (`forget`), 92%, 84% |
| 8+4 | 74%, 77%, 81% | 65% (`random`), 75%, 84% | 89%, 91%, 81% |

No client got an error. Three of 198 steps are under 70%; in each, the honest steps on either side differ by 19 to 47%, and
the same lie kept 77% or more in every other run. `garbage`, `bad-tags` and `random` do cost about 15% of the mix.

**Repair**, at 4+2 with 4 GiB of data, from a server's start until `ok`. Peers' caches are empty for the rebuild.
The clients' load is 3,000 I/Os a second at first, and then 1,000 (500 with 64 KiB blocks), since 3,000 crowded the machine.

| | bound | at first, 3 runs | with the new allocator, 3 | with strips, 7 |
|---|---|---|---|---|
| rebuild, 4 KiB, MB/s | 50 | 86, 105, 111 | 93, 111, 127 | 100 to 149 |
| rebuild, 64 KiB, MB/s | 200 | 143, 150, 197 | 126, 195, 206 | 195, 204, 205, 216, 240, 241, 271 |
| 1% missed, 4 KiB, throttled, s | 4.1 to 4.2 | 4.4, 4.4, 4.5 | 4.1, 4.5, 4.7 | 2.4 to 3.9 |
| the same, no throttle, s | 2.5 to 2.8 | 2.7, 2.7, 3.4: all over | 2.7, 2.7, 2.9: all over | 1.9 to 3.0: two over, by 0.1 and 0.3 |
| 1% missed, 64 KiB, s | 2.2 or more | 0.4 to 0.7 | 0.3 to 0.7 | 0.3 to 0.7 |
| clients' p99 in a throttled rebuild | 2 times | 0.5 to 1.8 | 0.8 to 1.7 | 0.5 to 1.3 |

Strips play no part in a rebuild, so its last column shows other work on the store, and the machines' moods. The newcomer's
one thread is the limit, with about a quarter of its time in hashes and fingerprints. Checking only the rebuilt fragment,
and not the m that it came from, would save most of that; it was not tried.

**Strips.** With 1% of 4 KiB blocks missed at random, every extent differs, so every peer listed every block, and the
throttle charged 80 bytes for each: 6% of a rebuild before a single piece moved. Now a List carries a digest of each 16
blocks, and the 85% that agree are left out. This only shortens the message: the asker puts its own versions back, and
weighs the listing as before. Charging the throttle less would have met the bound too, and saved nothing. Without a
throttle little was gained, since the server still looks at every record of a differing extent: about 2 µs for each block,
against 10 for a rebuild. **So at this size the bound is met mostly by its 2 s. On a large disk, 1% missed at random will
take about a fifth of an unthrottled rebuild, not a twentieth.** Misses that cluster cost less.
