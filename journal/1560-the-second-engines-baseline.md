# The second engine's baseline

8b9431f6 against 1c2f3c5. The second engine does about twice the small writes and three times the small reads, and halves a lone write's latency. On disks of twice the data it has **0.4 of the 64 KiB writes, 20 times the main load's write tail, and sends up to six times the bytes.** No run had an error or a wrong byte.

## The method

16 volumes of 512 MiB at 4+2, on 16 GiB of raw capacity. The daemons and the generator shared 16 cores of an AMD EPYC and one virtual disk, on a machine that ran nothing else. Three runs of each engine, in turns, with the first engine first.

```sh
cargo build --release -p stonework                # at 1c2f3c5
cargo build --release -p stonework-lab            # at 8b9431f6
(cd next && cargo build --release -p stonework)   # at 8b9431f6
stonework-lab bench --binary "$BINARY" --fill 84 --rate 5000 --duration 8 \
    --age 4 --max-age-duration "$SECONDS_OF_AGEING" --json run.json
```

The second engine aged for 180 s. The first writes in place, and aged for 10 s, which is a tenth of a pass. Each row lasts 8 s, where a full run takes 30. No server stuttered. The host took CPU time away during the first run of each engine.

The cleaner was steady from the second pass on. Network bytes for each of the guest's:

| run | first pass | second | the start of a third | the later `overwrite` row |
|---|--:|--:|--:|--:|
| 1 | 9.6 | 11.8 | | 12.1 |
| 2 | 9.5 | 11.8 | 11.5 | 11.3 |
| 3 | 9.7 | 12.0 | 12.2 | 12.1 |

## The figures

The ratios are of medians. The prototype, with parts of 16 rows, ran under fio at another time, aged by at most one pass, and with its index in memory, so that column is rough.

| | 1c2f3c5 | 8b9431f6 | ratio | prototype | ratio |
|---|--:|--:|--:|--:|--:|
| 4 KiB writes, thousands a second | 7.7, 9.7, 9.7 | 22.7, 18.1, 13.9 | 1.9 | 16 | 1.1 |
| … for each CPU-second | 2,528, 2,866, 2,984 | 2,821, 3,052, 2,668 | 0.98 | 4,530 | 0.62 |
| … disk bytes for a byte | 27.9, 30.0, 30.3 | 15.8, 15.6, 15.7 | 0.52 | 9.9 | 1.6 |
| … network bytes for a byte | 3.0, 3.0, 3.0 | 13.8, 13.6, 13.7 | 4.6 | 9.3 | 1.5 |
| 4 KiB reads, thousands a second | 28, 29, 33 | 81, 102, 86 | 2.9 | 98 | 0.87 |
| … for each CPU-second | 4,606, 5,253, 5,376 | 7,556, 9,031, 7,662 | 1.5 | 11,200 | 0.68 |
| … reads of the device for each | 4.0, 4.0, 4.0 | 1.35, 1.25, 1.25 | 0.31 | | |
| a lone write, median, ms | 1.60, 1.34, 1.37 | 0.65, 0.59, 0.74 | 0.47 | 0.75 | 0.86 |
| … p99.9, ms | 5.1, 4.2, 4.0 | 28, 11, 37 | 6.7 | | |
| 64 KiB writes, MB/s | 245, 282, 281 | 111, 131, 116 | **0.41** | 230 | **0.50** |
| … for each CPU-second | 779, 868, 878 | 226, 260, 231 | 0.27 | | |
| … disk bytes for a byte | 6.0, 6.0, 6.0 | 13.6, 13.1, 13.5 | 2.3 | 7.1 | 1.9 |
| … network bytes for a byte | 2.0, 2.0, 2.0 | 12.1, 11.6, 11.9 | 6.0 | 6.9 | 1.7 |
| writes of mixed sizes, MB/s | 94, 109, 114 | 102, 102, 98 | 0.94 | | |
| … the longest wait, ms | 370, 332, 314 | 862, 909, 654 | 2.6 | | |
| 1 MiB writes to empty volumes, MB/s | 337, 423, 454 | 840, 1,105, 1,060 | 2.5 | | |
| 1 MiB writes over aged data, MB/s | 464, 551, 561 | 289, 472, 580 | 0.86 | 523 | 0.90 |
| … disk bytes for a byte | 3.6, 3.6, 3.6 | 3.2, 2.6, 2.4 | 0.72 | | |
| … network bytes for a byte | 2.0, 2.0, 2.0 | 3.0, 2.4, 2.3 | 1.2 | | |
| 1 MiB reads of fresh data, MB/s | 1,135, 1,358, 1,483 | 2,026, 2,904, 2,823 | 2.1 | | |
| 1 MiB reads of aged data, MB/s | 1,387, 1,239, 1,417 | 963, 1,148, 1,012 | 0.73 | 961 | 1.05 |
| the main load at 5,000 a second: I/Os for each CPU-second | 1,299, 1,340, 1,371 | 1,147, 1,214, 1,039 | 0.86 | | |
| … median of writes, ms | 4.5, 3.3, 3.6 | 13.7, 6.0, 7.0 | 2.0 | | |
| … p99.9 of reads, ms | 6.1, 10.1, 6.0 | 50, 19, 85 | **8** | | |
| … p99.9 of writes, ms | 14, 25, 18 | 371, 207, 423 | **21** | | |
| a killed server's start, s | 0.28, 0.15, 0.28 | 0.05, 0.05, 0.06 | 0.2 | | |

## The bottlenecks

**Found: the cleaner has too little room.** Of the raw capacity the journal takes a sixteenth, the closers 3%, and proof pages a seventeenth of the rest. A volume of 2,048 parts is left a quota of about 2,340, and keeps some 60 of those free. A trace on a like cluster showed a typical commit copying 27 parts to drop 35. By the network's bytes, each of the guest's blocks is stored about 4.2 times, where the prototype measured 2.1 to 3.0. One short run on 2.34 times the data, aged by 0.7 of a pass, gave 226 MB/s at 7.3 network bytes; on twice the data and 0.5 of a pass it was 90 MB/s at 11.1.

| row | the limit | |
|---|---|---|
| 64 KiB and mixed writes | The cleaner's bytes, at about 1.5 GB/s of disk and 7 of the 16 cores. Every phase of a commit that waits for the disk was several times slower than under the main load, and a profile had no function above 5%. | the bytes were counted; that the disk is the limit is inferred |
| 4 KiB writes | The same, and the prototype's gain in CPU goes on the copies. | suspected |
| the main load's writes, and a lone write's tail | Space returns only when a commit lands. A cleaning gains about 8 parts, or 2 MB, and took 50 to 130 ms under this load. The hottest volume probably outruns that and is paced, while cold volumes' room lies idle. | gain and times traced; the rest suspected |
| the main load's reads | The cleaner's reads share the disk's prompt lane with the guests'. | suspected |
| 4 KiB reads | CPU: 11 cores, beside the generator. A quarter of the reads take a second disk read, probably for the proof page. | suspected |
| 1 MiB reads of aged data | Disk operations, since the blocks are scattered. | suspected |
| 1 MiB writes over aged data | Cleaning, until old parts die whole. | suspected |
| 1 MiB writes and reads of fresh data | The disk, at 1.7 GB/s written and 3 GB/s read. | suspected |

## What was changed

The journal's cleaner read a chunk whole if it had one live record, and nearly all have. So every logged byte was read back. It now reads only the pages of live records. Disk bytes beyond the network's, for each of the guest's, fell from 3.8 to 2.0 at 4 KiB and from 3.4 to 1.5 at 64 KiB. The first figures are of one run, at a2a534aa. The gain in rate was not measured by itself.

## What was tried

One run each, aged for 14 s, and so not steady. The disk drifted between the first and the last row, which are the same build. That hides every difference in rate, so nothing was kept.

| | 64 KiB writes, MB/s | network bytes | the main load's p99.9 of writes, ms |
|---|--:|--:|--:|
| unchanged | 122 | 9.9 | 64 |
| the cleaner reads 64 segments at a time, not 8 | 100 | 10.3 | 64 |
| that, and a third of the spare room kept free, not a fifth | 105 | 10.0 | 83 |
| that, and 4 MiB of parts given to the disk at once, not 1 | 103 | 9.1 | 29 |
| that, and a journal of 1/32, not 1/16 | 225 | 8.7 | 21 |
| unchanged | 214 | 9.3 | 40 |

Each "that" is the second row alone. The space that f865bc52 has since taken from the journal was not timed.

Next to try: quotas that follow each volume's rate of overwrites; the cleaner's reads in the bulk lane; and 8+2, which leaves the cleaner far more room.

## Wrong guesses

- **That half a pass of ageing shows the steady state.** It showed 10.6 network bytes for a small write, not 13.7, and tails of a half or less.
- **That the index's worst-case reserve takes most of the spare room.** It was 9 to 13 parts, held twice, of about 300.

The baseline is commit 8b9431f6, tagged `second-engine-baseline`.
