# Wake-ups are not the gap

Three rows miss their targets over 1c2f3c5: the main load's CPU (0.95 times the I/Os for each CPU-second, against 3), a lone write's latency (0.56, against 0.4), and small reads (2.8, against 3.5).
Four changes were timed. **None was kept, and all three rows stay missed.**

All figures are from 32 busy cores of an AMD EPYC VM with one shared virtual disk, so they are rough. The cluster held 4 GiB, which is half the benchmark's data, at 84% and 4+2.
It was aged by at most 1.4 passes. 1c2f3c5 was not run again, and its figures are those of [journal 1760](1760-where-the-spare-space-goes.md).

## The main load

At 5,000 requests a second, 80ba937c took 770 µs of CPU for an I/O, and 880 µs in the run that was profiled. The target allows 240.

| for each of the guest's I/Os | six servers | the gateway |
|---|--:|--:|
| system calls | 12 | 10.5 |
| … that send | 2.5 | 3.1 |
| … that wait for events | 3.8 | 4.6 |
| … that submit to the disk | 1.6 | |
| … that hand over between threads (`futex`) | 0.65 | 0.08 |
| context switches | 2.7 | 1.3 |
| requests: Appends; Gets; Confirms; Puts | 1.9; 1.2; 0.26; 0.23 | |
| KB received; written; read, where the guest moves 15 | 90; 96; 46 | |

| of the samples | % |
|---|--:|
| the kernel | 47 |
| … sending, with the loopback's delivery and the receiver's wake-up | 18 |
| … waiting for events | 8 |
| … submitting to the disk | 7 |
| … receiving | 5 |
| all else | 53 |
| … BLAKE3 | 6 |
| … AES-GCM | 4 |
| … the allocator | 4 |
| … copying and zeroing memory | 3.5 |

**With a kernel that cost nothing, an I/O would still take over 400 µs, which is 1.8 times 1c2f3c5 at best.** Of the 18% for sending, 14 are the loopback's delivery and wake-up, which io_uring would pay as well.
So the target also needs far fewer bytes to move, and those are the log's and the cleaner's.

## The other two rooflines

The disk's figures are each from one run of fio, of 3 s.

| | the bare disk | Stonework | share | the target |
|---|--:|--:|--:|--:|
| a lone write's median, µs. For the disk, six writers of 4 KiB with `O_DSYNC` | 334 | 686 | 49% | 490 |
| small reads, thousands a second. The disk does 137, and a read takes 1.17 of its operations | 117 | 85 | 73% | about 120 |

A small read takes 110 µs of CPU, one Get and 1.2 Confirms.

## What each change gained by itself

The settings were switched on a running cluster, in turns of 1 to 2 s, on the branch `cpu-lost-riding-confirms`. A figure is the median of 3 to 10 turns, with their range.

| | without | with |
|---|--:|--:|
| **A. A fence check asks the members that the turn's Gets go to.** Reads for each CPU-second | 8,330 (7,625–8,673) | 8,170 (7,901–8,869) |
| **B. A server holds a Confirm's answer until that of a Get on the same link.** Reads for each CPU-second | 8,330 (7,625–8,673) | 8,855 (8,344–10,042) |
| **A and B.** Reads for each CPU-second | 8,330 (7,625–8,673) | 9,211 (8,682–10,709) |
| … in a second series | 9,357 (8,014–10,983) | 11,070 (9,572–11,655) |
| … thousands of reads a second | 80 (69–82) | 68 (65–84) |
| … in the second series | 88 (72–110) | 86 (70–94) |
| … the main load's I/Os for each CPU-second | 1,316 (1,277–1,333) | 1,297 (1,282–1,317) |
| … its reads' median, µs | 1,364 (1,255–1,476) | 1,463 (1,371–1,556) |
| **C. The cleaner's traffic does not make a gateway's worker spin.** The main load's I/Os for each CPU-second | 1,457 (1,295–1,609) | 1,452 (1,280–1,593) |
| … lone writes for each CPU-second | 655 (559–700) | 672 (457–804) |
| **D. A server spins for 1 ms before it sleeps.** A lone write's median, µs | 686 (669–692) | **500 (490–517)** |
| … lone writes for each CPU-second | 653 (634–675) | 250 (245–263) |
| … the main load's I/Os for each CPU-second | 1,559 (1,364–1,662) | 738 (660–759) |
| … thousands of reads a second | 88 (72–110) | 88 (63–106) |

A and B together do 11 to 18% more small reads for each CPU-second, but no more in a second, and they make a fence check wait for disks. C gains nothing beyond the noise.

D shows that the servers' wake-ups are 190 µs of a lone write, which is about all that the row lacks. But it takes most of a core for each server, and doubles the main load's CPU.

## Wrong guesses

- **That small reads are bound by the CPU.** Their rate rose neither with less CPU for each, nor with servers that never sleep. That points to the disk.
- **That the gateway's spinning costs the main load much.** It makes three `epoll_wait` calls for each context switch, and yet C saved nothing.

## Not tried

- Spinning in a server only while one guest writes one block after another, or as a setting for machines with cores to spare.
- Sockets on the store's io_uring, and the slots' syncs on it in place of a thread.
- One link to a server for all of a gateway's workers.
- Buffers for reads and for decryption that are not zeroed first, which is worth under 1%.
