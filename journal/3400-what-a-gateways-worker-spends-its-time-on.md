# 3400: What a gateway's worker spends its time on

## The problem

One thread does nearly everything for a volume, so a volume has one core, and its guest's requests wait behind its packs and cleanings. Before moving anything, we wanted to know what that thread does.

## The method

52a551d7 in the development profile, on an EPYC VM of 32 cores that other work kept busy (a load of 20 to 26). So shares count here, and rates and tails do not.

    stonework-lab bench --fill 84 --data 1G --volumes 4 --duration 3 --rate 2500 --provider-rate 1000 \
        --scratch /dev/shm/… --rows fresh-read,main,provider,one-volume,write-1m
    perf record -e cpu-clock/period=200000/ -e syscalls:sys_enter_epoll_wait -p GATEWAY

Samples are sorted by the names of their functions. A turn is what lies between two calls of `epoll_wait`, and is long if it has more than five samples, or 1 ms.

## The shares

Each column is in percent of the workers' time. "The rest" is futures, the allocator, copies, B-trees and sorts, much of which serves the rows above it.

| | main | provider | one volume: 4 KiB reads | 4 KiB writes | 32 KiB writes | 1 MiB reads | 1 MiB writes |
|---|--:|--:|--:|--:|--:|--:|--:|
| the kernel | 43 | 41 | 30 | 29 | 31 | 36 | 39 |
| TLS | 7 | 7 | 4 | 8 | 9 | 8 | 13 |
| seals and their checks | 8 | 9 | 14 | 7 | 9 | 25 | 2 |
| XTS | 1 | 1 | 1 | 0 | 1 | 9 | 0 |
| signatures | 5 | 5 | 0 | 13 | 11 | 2 | 15 |
| the index and the catalogs | 6 | 7 | 5 | 13 | 14 | 0 | 9 |
| NBD and the holder | 6 | 5 | 6 | 4 | 2 | 2 | 2 |
| the rest | 24 | 25 | 40 | 26 | 23 | 18 | 20 |
| the busiest worker's share of a core | 0.42 | 0.16 | 0.77 | 0.75 | 0.60 | 0.99 | 0.51 |
| long turns a second, in all | 35 | 24 | 149 | 63 | 70 | 1,107 | 111 |
| the longest, ms of CPU | 3.4 | 2.8 | 2.2 | 3.0 | 3.4 | 9.2 | 4.2 |
| the index's share of long turns; the signatures' | 29; 12 | 18; 8 | 7; 0 | 33; 19 | 30; 8 | 0; 2 | 12; 23 |

**What slow reads waited for.** A probe noted, for each read of the main load that took over 3 ms in the gateway, what its worker did meanwhile. The worker was amid a turn for 74% of those reads' time, and amid a long one for 44%.
15% of them had been hedged, and 2% were over 64 KiB. The machine's load was 60 to 90 by then, so a long turn was often one that had lost its core. The probe's run of the provider's row never began: after the main load, one server reported a full disk for five minutes, for a reason that we did not find.

## What follows

- **Putting requests in order is a twentieth of the work.** Nearly all the rest is carrying bytes to and from servers, and checking them.
- **No one part is worth moving by itself.** The links, the checks, the signatures and the index each have a tenth to a third.
- **A 4 KiB read is mostly overhead.** Of about 26 µs, the bytes need 5, for TLS, the check and XTS.

## The roofline of a worker that only orders requests

This is an estimate from the shares. A 4 KiB read keeps its NBD socket (about 3 µs of the kernel's 8), the session and the holder (1.6), the lookup (1.6), and half of the rest (5), and gains a hand-over (1).
That is 12 µs, or 80,000 reads a second. Without any overhead it would be 7 µs. A write keeps about as much, and a copy out of the socket of 0.1 ns a byte. So such a worker could order 80,000 small writes a second, or 4 GB/s of large ones, which is far above what cleaning allows.
