# The price of distrust

**Question.** What do we pay for not trusting servers and clients? There are two yardsticks.

**The crash-only build** is the same system with CRC32C for every hash, fingerprint and tag:

    cargo build --release -p stonework --features crash-only --target-dir target/crash-only

Swapping only the hash function would have flattered us, with a seal of n CRCs and a reader that searches among hostile
offers. So it has a data path of its own (`crash_only.rs` in `seal` and in `protocol`). A seal is the 4-byte CRC of the
piece's own fragment; digests and tags are 4 bytes; a lock is its secret, unhashed. The vector code, the shortcut for
unanimous reads, both rounds, the store and TLS are the real ones.

It says what it is in `--version` and in its log. It dials under other protocol names, so it reaches no real node, and
neither build opens the other's stores. One door is left open: its manager answers a real build, so that the ordinary
`stonework-lab bench --dir` can drive it.

**The leanest crash-only design** needs no second round and no spare server. We built it on top of that, to throw away
(`72df0a7`, feature `one-round`). A write is one message to the first m+f members, which store and commit it with one
sync and keep no pending or recent versions. It is wrong under any fault, so it is a bound and not a rival.

**Measured** at `72df0a7` with `stonework-lab bench --pattern randwrite`: 4+2 on six servers and one disk, 16 cores, a
volume of 512 MiB filled once, requests of one block. Three runs each, alternately, of 3 s flat out (4 connections × 32)
and 2 s at depth 1. The runs are short, and other work kept the disk and the remaining cores busy: trust the ratios more
than the figures, and CPU more than rates. CPU is that of the gateway and the servers.

| | | real | crash-only | one round |
|---|---|---|---|---|
| 4 KiB, flat out | thousands a second | 32.3, 31.0, 29.9 | 31.0, 37.3, 35.9 | 63.9, 71.3, 59.5 |
| | µs of CPU each | 120, 136, 161 | 102, 106, 108 | 61, 53, 63 |
| 64 KiB, flat out | thousands a second | 10.8, 10.6, 7.7 | 10.1, 11.0, 11.0 | 13.6, 15.8, 14.8 |
| | µs of CPU each | 340, 369, 373 | 301, 297, 279 | 201, 200, 215 |
| 4 KiB, depth 1 | a second | 627, 649, 691 | 514, 737, 784 | 917, 1,068, 1,012 |
| | median, µs | 781, 925, 1,053 | 1,354, 833, 971 | 603, 499, 620 |
| | µs of CPU each | 1,229, 1,477, 1,736 | 1,374, 1,235, 1,497 | 688, 646, 812 |
| 64 KiB, depth 1 | a second | 590, 470, 610 | 595, 630, 552 | 816, 998, 935 |
| | median, µs | 1,081, 1,315, 1,046 | 1,008, 1,199, 1,282 | 571, 715, 659 |
| | µs of CPU each | 1,550, 1,992, 1,546 | 1,387, 1,792, 1,919 | 668, 877, 743 |

By the medians, flat out, we reach 0.86 (4 KiB) and 0.96 (64 KiB) of the crash-only build's writes, for 1.3 and 1.2 times
its CPU. Against one round we reach **0.48** and **0.72**, for 2.2 and 1.8 times the CPU. At depth 1 the cryptography is
lost in the noise, and a write takes 1.5 to 1.6 times as long as one round. An earlier set of three runs, on a busier
machine, gave 0.46 and 0.96 against one round, with 2.2 and 1.8 times the CPU.

**What it shows.** The shape of the protocol costs more than the cryptography: twelve requests in all, and two syncs at each
server, against five requests and one sync. Of the 75 µs between us and the bound at 4 KiB, 45 remain with CRCs. We keep
the shape. The second round is what lets a reader finish or ignore a liar's write, and the sixth server is why a stalling
one costs no timeout.
