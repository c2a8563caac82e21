# What a provider's reads wait for

## The question

Under a provider's load the reads' p99.9 is hundreds of milliseconds, although a read needs neither space nor the log. Where do they wait?

Sixteen volumes of 128 MiB lay in memory on disks of twice their data, and had been overwritten once. The load ran three times for 20 s at 2,500 a second, with the test build, at a load average of 270.
So the times are long, and only their relations count.

| | seed 2 | 3 | 4 |
|---|--:|--:|--:|
| seconds that volumes waited for space; the log | 8.4; 0.3 | 7.2; 0.7 | 2.6; 0.3 |
| at the guest: p99.9 of writes, ms | 2,548 | 1,051 | 396 |
| … of reads | 1,821 | 388 | 73 |
| … of flushes, which ask no server | 1,845 | 249 | 22 |
| reads that took over 66 ms once the gateway had read them | 0 of 19,848 | 0 of 19,972 | 17 of 13,999 |

**The slow reads wait in their socket.** The gateway has stopped reading it, because the connection's waiting writes have reached their limit. In the first two runs that took about 0.7 s, and reads were that much quicker than the slowest writes.

## Why nothing changed

NBD is one stream, so a read behind a write can be seen only once that write's data has been taken out of the socket.

| option | verdict |
|---|---|
| Raise the limit from 1,024 requests | The writes have 32 KiB on average, so the volume's share of the memory, of about 48 MiB, would stop them at 1,500. That moves the wait, and does not end it. |
| Hold the whole burst | That is over 100 MB for each second and volume, and has no bound on full disks. |
| Spill waiting writes to the host's disk | A gateway would then need a disk, and would store guests' data in the clear. |
| Refuse the write, so that the client sends it again | NBD has no such error. |

Only a client with over a thousand requests in flight on one connection comes to that limit, as our open loop does. A client with a shorter queue fills that with the waiting writes, and its reads wait there.
So for either the cure is that [writes do not wait for space](3601-room-for-a-burst-that-the-cleaner-cannot-match.md), which is still open.

## The profile

`perf` on the same machine, under 4 KiB reads of sixteen volumes and under the main load, showed again [no hot spot](3562-what-a-request-costs-on-its-host.md). Switching and waking threads had about a fifth of the samples, and no other function had 4%.
A small read made 1.09 Gets and 0.66 Confirms. We found no small change that would be worth its risk.
