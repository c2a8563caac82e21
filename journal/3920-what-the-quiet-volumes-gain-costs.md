# What the quiet volume's gain costs busy ones

## The problem

The [last comparison](3840-the-figures-of-0-3-0.md) with release 0.2 had far better tails than [the one before](3703-the-benchmark-after-the-pace-and-the-one-sync.md), and lower rates for 16 volumes.
Three changes to reads lay between them: a lane for streams, one errand for a scattered read, and reads that go round a paused server. The two comparisons ran on different VMs, so they could not show what those cost.

## The runs

eda35734 and 599e9e88 took three turns each on an idle VM, as release builds without LTO, on 16 cores:

    stonework-lab bench --fill 84 --duration 10 --overwrite-duration 15 --age 1 --max-age-duration 25 --rows fresh-read,write-4k,read-4k --binary PATH

| 16 volumes | before | after | ratio of the medians |
|---|--:|--:|--:|
| 1 MiB reads of fresh data, MB/s | 2,498; 2,649; 1,941 | 2,189; 2,598; 2,318 | 0.93 |
| overwrites of mixed sizes, thousands a second | 9.7; 10.2; 10.7 | 9.8; 10.5; 10.4 | 1.02 |
| 4 KiB writes, thousands a second | 20; 28; 13 | 11; 16; 15 | 0.75 |
| … for each CPU-second | 3,453; 3,898; 3,279 | 3,418; 3,726; 3,382 | 0.99 |
| 4 KiB reads, thousands a second | 73; 89; 91 | 74; 75; 73 | 0.83 |
| … for each CPU-second | 9,458; 11,060; 11,406 | 9,429; 9,731; 9,364 | 0.85 |

The VM's host withheld 61 CPU-seconds in the third run before, 7 and 22 in the first two after, and about one in the others.

## What they show

Each median after lies within the range before, so no loss is proved. But the small reads probably lose a sixth when they saturate the servers: all three runs after are as slow as the worst before.
Our guess is the rule for paused servers, which may take a merely busy one for paused, and then costs a decoding. It was not timed alone.

The small writes' rate varies twofold in one build, while their CPU time and the longer row of overwrites did not change.

## The decision

The changes stay. A quiet volume's reads beside streams [went from 25 to 5 ms](3820-a-quiet-volume-passes-the-streams.md), and we value that above a sixth of the top rate.
The next step is to time the rule for paused servers alone under saturating small reads.
