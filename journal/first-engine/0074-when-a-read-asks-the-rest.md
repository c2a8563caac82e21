# 0074. When a read asks the rest

**The problem.** A read asks m+f members and needs m, so it does not notice f late ones ([0025](0025-whom-a-read-asks.md)). With one more it waited for
the timer that repeats requests, which is 20 ms at least: a hundred times what the read takes. Beside a stuttering server, any hiccup of another does that.

| option | outcome |
|---|---|
| ask all n | a fifth more bytes and wake-ups for every read |
| a multiple of the moving average of all calls | the average mixes writes with reads, 4 KiB with 1 MiB, and the cache with the disk |
| as long again as this read's own first answers took | chosen: it keeps no state between reads, and follows size, cache and load by itself |

The clock starts when m-f members have answered, since before that the other f could not make up the number. It runs for half a millisecond at
least, and an idle thread's `epoll` rounds that up to one. A liar can cause nothing worse than f more requests.

**Numbers.** 2,000 cached reads of 4 KiB a second for 5 s, old and new in turn. Other work kept all cores busy, which alone gave a p99 of about 5 ms,
so the times are rough.

| | before | after |
|---|---|---|
| two servers are stopped for 30 ms in every 200: p99, ms | 23.9, 23.9, 23.7 | 5.8, 6.5, 6.4 |
| two servers stutter: the slowest read, ms | 23.1, 23.7 | 11.8, 9.8 |
| one server stutters: p99.9, ms | 14.2, 8.1 | 11.1, 19.6 |
| no fault: messages for each read | 5.01 | 5.02 |

With one stutterer the gain, if any, is lost in the noise, as it should be: the spare member covers that. Whether the tail is within three times the
median could not be seen on so busy a machine. When it needs this timer it will not be, for a cached read: that takes a fifth of `epoll`'s millisecond.
