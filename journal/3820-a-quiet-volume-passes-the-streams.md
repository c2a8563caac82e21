# A quiet volume passes the streams

## The problem

Beside sixteen streams of 1 MiB reads, a quiet volume's p99 was 40 to 69 ms for reads, against a target of 5. [An earlier trace](3563-a-read-goes-round-a-paused-server-at-once.md#a-quiet-volume) found two queues.

- The streams keep 32 MiB in flight. A server gives each host 8 MiB of reads and the device all of those at once, so nothing took turns.
- An aged megabyte lies in many segments. Each one's errand counted as small, and so ran on the worker, and on the links, that the quiet volume uses.

## The options

| option | verdict |
|---|---|
| A bound on the host | It cannot know how many disks it reads from, nor what other hosts ask of them. |
| A narrower window in the server's backlog, by volume | A request holds its place there until it is answered, whatever it waits for. A narrow window would let a few such requests stop a host's reads. |
| Large reads take the lane of guests' Puts | They would take turns with the cleaner, and queue behind large writes. |
| **A lane of its own at the device, for the reads of a volume that has 32 KiB in progress** | Built. Only transfers hold its window, and every transfer ends. |
| **A read's segments share one errand, up to 1 MiB** | Built. The rules for couriers then see the read's true size, and it is handed over once. |

## What each gains

Switches took turns on one cluster of an idle VM: 16 cores, one disk, sixteen volumes of 256 MiB on disks of twice that, overwritten at random for 16 s. The probe is ee5c25e5, on the branch `lost/speed-quiet-probe`, built without LTO.
Each cell has three runs. The quiet volume made 200 requests a second for 2 s, so a p99 rests on four of them. The trace timed its reads at the servers' disks, and inside the volume.

| window; one errand | p99 of its reads, ms | … at the disk | … in the volume | of its writes | the streams, MiB/s |
|---|--:|--:|--:|--:|--:|
| none; no | 26; 25; 24 | 11; 9.5; 11 | 25; 22; 22 | 33; 32; 30 | 1,403; 1,424; 1,532 |
| 512 KiB; no | 12; 15; 12 | 3.7; 3.3; 2.9 | 8.0; 8.6; 6.9 | 20; 19; 21 | 1,431; 1,629; 1,676 |
| none; yes | 19; 20; 18 | 12; 9.7; 11 | 17; 15; 14 | 26; 28; 28 | 1,495; 1,587; 1,644 |
| 512 KiB; yes | 5.7; 5.5; 5.9 | 3.5; 3.2; 3.4 | 4.2; 4.1; 4.3 | 15; 14; 11 | 1,382; 1,387; 1,472 |
| … and [paused servers are avoided](3563-a-read-goes-round-a-paused-server-at-once.md), as in the rows below | 6.4; 5.5; 6.1 | 3.7; 3.9; 3.4 | 4.8; 4.5; 4.4 | 17; 15; 12 | 1,197; 1,255; 1,443 |
| **256 KiB; yes** | **4.5; 4.6; 5.5** | 2.2; 1.9; 1.7 | 3.5; 2.8; 3.1 | **8.5; 8.8; 7.5** | 1,166; 1,284; 1,355 |
| 128 KiB; yes | 4.0; 3.6; 3.7 | 1.2; 1.3; 1.4 | 2.5; 2.3; 2.0 | 6.3; 5.6; 7.3 | 1,084; 1,143; 1,051 |

So about half of the wait was the disk's queue, and half the host's, and neither cure is enough alone. The fence check adds nothing. We chose the widest window that keeps writes within 10 ms.

These have no quiet volume. They compare no rule with all three, at a window of 512 KiB, but for the first two rows, which differ only in the window.

| | without | with |
|---|--:|--:|
| sixteen streams of fresh data, MiB/s | 2,410; 2,335; 2,599 | **1,788; 2,044; 2,029** |
| … at 256 KiB | | **1,850; 1,894; 1,934** |
| one stream of aged data at a depth of 16, MiB/s | 795; 765; 832 | 1,319; 1,397; 1,517 |
| … at a depth of 1 | 307; 321; 306 | 263; 302; 291 |
| 4 KiB reads of one volume, thousands a second | 57; 56; 57 | 54; 54; 57 |
| … of sixteen | 80; 85; 88 | 80; 89; 86 |

The settings always came in the same order. We did not find out why the lone stream lost 5 to 14%, nor whether the rule for paused servers costs the streams what its row suggests.

## A wrong guess, and the rule that followed

We took 512 KiB for each server to be enough to keep a disk busy. But fresh streams lost a fifth. So **the window holds only for a second after a write of the journal, or a read by a volume that does not stream.**
Streams that have the device to themselves go as they did before. The price is that a guest which has been silent for a second, on servers that only streams use, meets the whole queue once. This form was not among the switches.

## What is left

Beside 4 KiB writes the quiet volume's p99 was 6.9, 7.2 and 5.9 ms for reads, and 9.5, 7.5 and 7.7 for writes. Beside 64 KiB writes it was 7.0, 5.9 and 6.9, and 10.3, 10.8 and 8.6. Those ran with a window of 512 KiB. So its reads still miss 5 ms there, of which the disk takes about 2.5.

**Test.** `a_stream_is_held_back_only_while_others_use_the_device`. Neither rule has a mutant: they change only the order of transfers and the choice of a thread, which the simulator's judge does not see.
