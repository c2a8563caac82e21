# Where the targets stand

[0049](0049-where-the-targets-stand-again.md) has later figures, and [0048](0048-a-servers-turns.md) tells why more threads were a wrong guess.

All rows of [PERFORMANCE.md](../docs/PERFORMANCE.md) were measured again at `be06d27`, after the work told in
[0029](0029-reads-at-the-gateway.md) to [0036](0036-collecting-by-manifests.md). The earlier column is from `85970f4`, hours
before, and this VM drifts; [0032](0032-a-servers-cost-for-each-block.md) has the main load before and after, in turn.

| | earlier | now | target |
|---|---|---|---|
| the number | 1,813 at 3,200 a second | 2,879 at 12,800 | 4,000 at 20,000 |
| at 20,000: I/Os per CPU-second; read and write p99.9, ms | 3,085; 23, 43 | 3,609; 4.5, 10.6 | 4,000; 5, 10 |
| the number with small caches | at no rate | 777 at 250 a second | |
| 4 KiB writes against Ceph: rate, per CPU-second | 26×, 60× | 29×, 69× | 30×, 70× |
| 4 KiB cached reads | 17×, 32× | 22×, 40× | 25×, 50× |
| a lone write against nbdkit | 3.2× | 2.7× | 2.5× |
| read p99.9 over the median, with a slow liar, on the main load | 5.5 to 6.0 | 4.1 to 4.7; 4.3 with none | 3 |

**The number was measured twice, and the table has the second.** The first had a build on the other cores, and found only
1,841 at 3,700 a second, though 20,000 gave 3,462 with tails of 6.4 and 16 ms. The generator itself was up to 14 ms late in
the steps that failed, so the whole machine had paused. Even when it is quiet, one such pause fails a run of 4 s: in the
second, 18,300 a second passed the search and then failed twice. So the rate that is found says as much of the machine as of us.

**What stands between us and the number.**

- A surge doubles the load, and 40,000 a second is just past what six single loops do flat out, on only 8 of the 16 cores.
  Giving a server's groups to several threads has not been tried, since they share one store. Nor has one message for many
  small requests.
- I/Os per CPU-second rise with the rate, as batches form: 3,950 at 22,000 a second and 4,300 at 26,700, in single runs. So a
  little more room in surges would bring both halves of the target.
- With small caches even a few hundred requests a second see waits of 7 to 17 ms, and flat out is a third of the cached
  rate. That tail has not been traced.
- On the main load a read's size spreads its latency by itself, so no handling of liars can bring that ratio to 3. On reads
  of one size it is 2.6 to 2.8, but one run in nine, with a stutterer, had a p99.9 of 24 ms. It is the second of its kind,
  and we did not know the cause; see [0050](0050-fewer-frames-and-shorter-waits.md).

**A cost.** Under steady overwriting a store now keeps more garbage: 4.9 times the user's 2 GiB, where it was 4.3. It
returns to 1.68 within ten seconds of a lull.
