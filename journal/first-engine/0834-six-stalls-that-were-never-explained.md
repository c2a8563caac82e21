# 0834. Six stalls that were never explained

We looked at each again. The trials ran on one very busy machine, once each, with the dev profile.

| stall | state |
|---|---|
| A lagging server called itself full, and a cut of another held writes up for 12 s ([0070](0070-power-cuts-and-a-disk-for-each-server.md)) | Such a stall needs no full disk: see below. The false "full" did not recur. |
| Overload collapses the rate on a lossy network | **It still happens:** see below. |
| A rebuild overfilled its targets ([0076](0076-refused-writes-that-cost-a-volume-its-overwrites.md)) | That entry has a cause, found by reading, and its fix. We did not try it again. |
| A link was dead for 27 s (0061) | Not explained. It was seen once, between separate machines. A link is dialled again after 6 s of silence. |
| A tail of 5.8 s at 600 servers (0040) | Not tried: it takes a fleet. [SCALE](../docs/SCALE.md#the-first-periodic-anti-entropy) has the likely cause. |
| The cached rate fell to 18,000 (0089) | Not tried: it takes a quiet machine. It is no stall. |

**The lagging server.** Six stores of 256 MiB were about 85% full, under random overwrites. One server was paused for 10 s, and then for three quarters of the time. No write took more than 0.2 s until we killed another
server. Writes then stood still once, for 6.5 s, and went on at the slow server's pace. With the stores on a shared disk and not in memory, the longest write took 17 s, as it did at `70b0f0b`. Writers wait for five servers, so we take it that
the sixth had a queue of old requests, which it had to work off before it could answer new ones. In none of 463 samples did it call itself full, and it never used more than 89% of its capacity.

**The lossy network.** We limited loopback to 40 Mbit/s with a queue of 64 KB, and wrote blocks of 64 KiB for 12 s.

| requests in flight | MB/s | longest write, s | packets lost | MB sent |
|--:|--:|--:|--:|--:|
| 1 | 2.1 | 0.1 | 0% | 56 |
| 8 | 2.3 | 0.4 | 0% | 59 |
| 64 | 1.9 | 4.5 | 2.5% | 66 |
| 512 | 0.35 | 95 | 12% | 476 |

Every write ended, and none failed. But in the last row the nodes sent about 14 bytes for each that was written, against 2.2 in the first, and the loss explains only an eighth more. The requests in flight take longer to send than the longest pause
between a client's repeats, which is 4 s. So we take it that the link is mostly filled with copies of Prepares that are still queued. A cure would repeat no request whose last copy has yet to leave. It was not tried.
