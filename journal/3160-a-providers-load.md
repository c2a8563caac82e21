# A provider's load, and what encryption and announcements cost

## The problem

The main load has requests of 15 KB, and its volumes surge together by a factor of two. A real disk's trace has about twice that size, and on a real host a few volumes make most of the load, in bursts.
A prototype that shortened the main load's tails did nothing once one volume's burst passed what that volume can take. Our p99.9 also rested on runs of 6 s, which is seven slow reads.

## What was built

| choice | other options | why |
|---|---|---|
| Each volume has its own peaks, of 5 to 10 times its mean, for 8% of its time. | `--pattern bursty`, whose volumes are silent between bursts | A guest that is never quiet keeps its log and its cleaner in use when the burst comes. |
| Three writes to two reads, as in the trace. | Three to one, as in the main load | It is measured, and 50,000 reads then take a minute and not 96 s. |
| The rows last until they have 50,000 reads, and a p99.9 of fewer is marked and not judged. | A longer `--duration` | Every other row would last as long. |
| The staller is stopped by signals. | The lying proxy of the row `mix` | The proxy speaks only its own build's protocol, so two builds could not be compared. |
| The generator is seeded anew for these rows. | | The closed loops before them draw as many numbers as the store is fast, so each store got other bursts. |
| The trace is wrapped round the first volume. | A volume of its size | Its disk has over 20 GB, of which it touches one. |
| Another store is started by a script that the user names. | A subject for each | The project then carries no recipe for others' code. |

## The first runs

    stonework-lab bench --binary PATH --fill 84 --duration 4 --rate 5000 --age 1 --max-age-duration 40 \
        --trace FILE --rows fresh-read,main,provider,one-volume,write-1m
    stonework-lab hot --duration 12

df0ac033 and f6c46255 took turns on an otherwise idle EPYC VM of 32 cores, of which the benchmark used 16. The latter has encryption and announced writes, and no work on speed. The data had been overwritten 0.5 to 0.6 times.
Every answer was right. **The VM's host withheld much CPU in the two runs marked \*:** 176 and 297 s, against 1 to 39 in the others.

| | df0ac033 | f6c46255 |
|---|--:|--:|
| the main load at 5,000: I/Os for each CPU-second | 1,476; 1,250\*; 1,317 | 1,302\*; 1,332; 1,375 |
| … p99.9 of reads, ms | 155; 1,057\*; 100 | 388\*; 135; 16 |
| … of writes | 211; 1,924\*; 164 | 850\*; 543; 65 |
| a provider's load at 2,500: I/Os for each CPU-second | 997; 948\*; 980 | 830\*; 999; 925 |
| … p99.9 of reads, ms | 1,322; 5,813\*; 2,095 | 3,276\*; 1,260; 2,324 |
| … of writes | 1,823; 7,537\*; 3,355 | 4,245\*; 1,816; 3,255 |
| one volume: 4 KiB writes, thousands a second | 11.1; 6.9\*; 12.1 | 7.0\*; 12.0; 10.6 |
| … 32 KiB writes, MB/s | 73; 47\*; 66 | 43\*; 65; 61 |
| … 4 KiB reads, thousands a second | 44; 35\*; 34 | 26\*; 38; 32 |
| the trace, I/Os a second | 4,231; 3,817\*; 3,847 | 2,886\*; 4,108; 3,631 |
| 1 MiB writes to empty volumes, MB/s | 554; 266\*; 524 | 431\*; 485; 452 |
| 1 MiB writes over aged data | 609; 609\*; 508 | 430\*; 638; 592 |
| 1 MiB reads of fresh data | 2,494; 1,899\*; 2,647 | 1,430\*; 1,934; 2,303 |
| 5,000 sharers on 16 blocks, calls a second | 8,079; 9,022\*; 7,673 | 4,183\*; 5,178; 4,997 |

Where the time went in the four quieter runs, beside the staller:

| | the main load | a provider's |
|---|--:|--:|
| the median read; write, ms | 1.6 to 1.8; 2.4 to 2.6 | 2.3 to 2.9; 3.5 to 5.8 |
| their p99 | 9 to 32; 33 to 275 | 900 to 1,900; 1,500 to 2,700 |
| cores of the gateway's workers; its sealers; the main threads, which are nearly all the servers' | 1.4; 0.16; 2.0 | 1.0; 0.13; 1.5 |
| the busiest thread's share of a core | 0.5 | 0.4 |
| threads that wait for a core, on average | 0.7 | 0.8 |
| bytes on the disk for each of the guests' | 7.6 | 5.5 |

## What they show

- **Neither load is short of cores or of disk.** Under 4 of 16 cores are busy, and the disk moves about 0.5 GB/s. The busy volume's peaks write 80 to 160 MB/s, and one volume takes 65. So its requests queue for seconds, and its reads wait with its writes.
- **Longer runs have far longer tails.** The main load's writes had a p99.9 of 73 ms beside the staller in runs of 6 s.
- **Encryption's cost on the main load is below the noise,** which is about a tenth. So these runs do not show that it is under 3%; [the cipher's own time](3100-volumes-are-encrypted-where-bytes-meet-servers.md) suggests 0.6%.
- **Streams seem to pay more than the tenth that we allow.** In the quieter runs, fresh reads are 18% slower and first writes 13%, though overwrites are not. Reads are decrypted on the volume's worker. Two runs of 4 s are few, and the builds differ in more than the cipher.
- **Sharers on hot blocks have 0.62 of their former rate, where we wanted 0.7.** The build lacks 99c7f243, which stops readers from closing healthy logs, and [gained much on a busy machine](3020-a-shared-write-announces-itself.md). All six runs missed `hot`'s own bound on the rounds of a read. [With it they have 0.82](3460-a-fleets-faults-after-the-window-and-the-watch.md).

## Not measured

nbdkit's run never began, since our command named `--age` twice. Vitastor and volumes of 8 GiB were not run either.
