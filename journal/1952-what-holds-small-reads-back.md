# What holds small reads back

The library's 4 KiB reads of one volume at depth 128 were slower than those of release 0.1 ([journal 1840](1840-a-peer-the-codes-and-the-price-of-checks.md)).
**The cause is that 0.1's servers cache data, and the test's 1 GiB fitted.** With a small cache, 0.1 is the slower. Data that is read again and again is still served faster by 0.1, since servers now cache only proofs.

Each figure is the median of three turns of the example `throughput`, with the range, on 16 cores of an AMD EPYC VM with one virtual disk.

| | thousands of reads a second |
|---|--:|
| 0.1, with its default cache of 2 GiB for each server | 66 (61–68) |
| 0.1, with 16 MiB | 32 (27–32) |
| this engine, which reads the disk each time | 48 (47–50) |

## The library's one thread

One thread does all of a volume's work, and it is the limit. A quarter of its time is the kernel's. About 15% goes to checking leaves, 12% to the system's allocator and 10% to the index, and the rest is spread thinly.

| change | before | after |
|---|--:|--:|
| A caller wakes the thread only if nobody has yet. System calls for a read | 2.2 | 0.58 |
| Short lists stay inline. Allocations for a read | 24 | 19 |
| A lone node of a tree is hashed without vectors, whose steps take longer on this CPU. Nanoseconds for a block of 64 bytes | 111 | 76 |
| All three, on a busier host. Thousands of reads a second | 39 (32–40) | 42 (41–47) |

They were timed only together. Checking leaves on other threads was not tried, since it could gain at most those 15%.

## Over NBD

A small read takes 1.17 disk operations, since a proof that is not cached is mostly read by itself. Reading it together with the leaf, and with all the leaves between them, gains nothing.
These are four turns, with the method of [journal 1950](1950-staying-awake-for-a-lone-writer.md).

| the most unwanted leaves that are read | thousands of reads a second |
|---|--:|
| 4, which stays | 91 (89–106) |
| 9 | 93 (83–106) |
| all, so that each read is one operation | 88 (81–101) |

What did help is [fewer workers](1951-a-flat-profile-and-fewer-workers.md), which took a read from 113 µs of CPU to 73.
