# 0083. A paced write-back, and what the tail waits for

**The problem.** Lived-in, no rate of the main load kept read p99.9 within 5 ms and write p99.9 within 10 ms. We suspected bursts of write-back, syncs,
checkpoints, hole punching and long turns of the server's thread. All figures are from an 8-core VM, whose one virtual disk the six servers share.

## What requests wait for

A temporary probe timed every transfer and every call into the store, at 5,000 and 6,000 I/Os a second.

- **The store's share of a turn is small.** `poll` and `flush` each took 10 to 55 µs on average, and about 1 ms at p99.9. A server took four checkpoints and about
  14 syncs of cells a second. No hole was punched, and the journal did not grow.
- **The disk is nearly saturated.** A plain C program got 72,000 to 84,000 small transfers a second from it. At 6,000 I/Os a second the servers ask for 55,000, with 3,000 flushes, and
  two thirds of those transfers are the write-back's. A frame of the journal then takes 1.3 ms on average and 7 to 8 ms at p99.9. The C program, with a similar mix and no
  store, saw 5.5 ms. A write waits for the frame in flight and then for its own.
- **The long tails that we traced were the host's.** Where guests waited 100 ms or more, transfers took that long in the kernel, in the same seconds on both servers whose logs we compared. Tails of
  20 to 80 ms came with steal time of 7 to 20%. The load generator's own lateness was 0.4 to 4 ms at p99.9 even in most calm runs.

So the write-back's number of transfers matters more than their timing, and this machine cannot show whether the bounds hold.

## The options

| | result |
|---|---|
| as it was: 4 transfers in flight, and 24 once the journal is three quarters full | |
| a depth that follows the backlog from 1 up, where each completion wakes the loop | 40% more turns, more CPU time, and no shorter tail |
| the same, with a pause during surges | no gain |
| **rounds of 1 ms, on a second io_uring whose completions wake nobody** | chosen. The servers' CPU time, over the gateway's, was 3.16 where it had been 3.38, and 3.29 with rounds but without that ring (medians of four) |
| rounds of 2 ms | no difference that we could see |
| **no read if the neighbours are cached** | chosen. With cached data the disk's reads fell from 25,000 a second to nearly none, and 4 KiB writes rose from 15,100 to 18,900 a second (one run each) |
| **no write-back by age while the journal is busy** | chosen. A longer age alone gave 20,800 in that run |
| a hundred times fewer collections in the allocator | no gain |

## Before and after

Both builds are `709deb6`, the old one with this change and that of [0084](0084-large-writes.md) reverted. They took turns. A cell is the median of three runs, and in brackets
the worst. The runs are short, and the data was aged for 8 s at most, so these are not the benchmark's lived-in figures.

| | before | after |
|---|--:|--:|
| 85% full, main load at 5,000 a second, one server stuttering, 15 s: read p99.9, ms | 5.6 (147) | 7.7 (9.9) |
| write p99.9, ms | 9.0 (268) | 10.9 (14.7) |
| I/Os per CPU-second | 2,081 (1,910) | 2,078 (1,892) |
| the same at 7,000 a second, with no stutter, 10 s: read p99.9, ms | 16 (447) | 17 (21) |
| write p99.9, ms | 23 (456) | 27 (27) |
| I/Os per CPU-second | 1,973 (1,809) | 2,114 (2,069) |
| 85% full, 4 KiB random writes a second, 15 s | 12,027 (11,854) | 11,959 (9,060) |
| for each CPU-second | 3,977 (3,959) | 4,021 (3,748) |
| cached, 4 KiB random writes a second, 6 s | 24,806 (17,064) | 21,896 (20,763) |
| the files' peak over the data | 1.73 | 1.73 |

**The tail is not better, and the bounds are still missed.** The old build's two very bad runs look like the host's stalls, so we do not claim them as a gain. The cached medians mislead, since the
host took much time from one old run and from two new ones. The two pairs with similar steal time gave 1.24 and 1.22 times the old rate. The pacing is kept for its 0 to 7% of CPU time, which is near the noise.

## What failed

- We expected a lower depth to shorten the tail. The write-back needs half of this disk's time at any depth, and a lower depth only took more wake-ups.
- The first version of the second ring asked the kernel for completions for as long as a flag said that it had some. The kernel can leave that flag set, and two servers spun.
- The new timing exposed a journal that grew and shrank for ever ([0020](0020-bugs-found.md)).
