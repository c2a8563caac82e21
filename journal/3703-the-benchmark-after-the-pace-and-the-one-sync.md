# The benchmark after the pace and the one sync

This repeats [3701](3701-the-benchmark-after-the-crew-and-the-loans.md) on 53f571e4, which has [the Put with one sync](3580-a-put-waits-for-one-sync.md), the mended pace, the room for bursts and the new rule for couriers. df0ac033 took turns with it.
[PERFORMANCE](../docs/PERFORMANCE.md) has all six runs. These are the medians, as ratios to df0ac033 in the same comparison.

| | 0eda88a1 | 53f571e4 | target |
|---|--:|--:|--:|
| the main load: I/Os for each CPU-second | 0.93 | 0.95 | 1.7 |
| … p99.9 of reads; of writes, ms | 19; 233 | 38; 108 | 5; 10 |
| … the same of df0ac033 | 23; 110 | 62; 562 | |
| a provider's load: I/Os for each CPU-second | 0.92 | 0.81 | 1.7 |
| … p99.9, ms | 281; 797 | 258; 642 | 5; 10 |
| 16 volumes: 4 KiB writes; 64 KiB writes; 4 KiB reads | 1.0; 0.44; 0.85 | 1.75; 3.4; 0.95 | 1.5; 1.6; 1.35 |
| … 4 KiB reads for each CPU-second | 0.70 | 0.95 | |
| one volume: 4 KiB writes; 32 KiB writes; 4 KiB reads | 1.0; 1.2; 1.15 | 2.0; 3.9; 1.4 | 3; 4; 2.2 |

**The machine decides much of this.** df0ac033's own 64 KiB writes had a median of 188 MB/s then and 62 now, and its writes' tail grew fivefold. The new build's rates of 64 KiB and 32 KiB writes were steady where the old one's collapsed, which is what the mended pace should do.
But its best runs are no better than the old build's best, so the two targets for 16 volumes' writes count as met only in this comparison.

Three of the six runs waited 10 to 29 CPU-seconds for the host. In the pair that did not, the provider's load had 0.96 for each CPU-second, and the main load 0.96. So the room for a second of a burst shows no cost here, and still no gain of its own.

In windows without stalls of the disk, earlier runs on that machine gave the main load [7 and 12 ms](3581-what-the-disk-and-the-loop-add-to-a-request.md).

## Leads

- With several TCP connections to one volume, overlapping writes were seen to wait 45 to 50 ms. GUESTS allows that, and the cause is probably a delayed acknowledgement.
- `net/src/record.rs` is a second TLS record layer of our own, and has no fuzz target.
- A sharer fills disks of 64 MiB about 35 times as slowly as a holder does.
- Small clusters have given ENOSPC during the benchmark's first fill, as with `--data 1G --fill 84`.
