# A full server and a large volume

## The problem

A server of the fleet stands for 3.3 TB of user data. It should take under 2 GB beside its cache, and start in 10 s. A volume of 16 TB should have half of a small one's speed.

**A packed table of pieces meets the target for memory.** It changes no format. A large volume still misses its target.

## The server

`lab/full-server` writes a real journal over slots that are holes, and starts the product's store and member on it, without a network. At 8+4 that is 9.4 million pieces in 1,600 shares, their catalogs, and 500 MB of live entries. After 12 GB more of entries had passed through, the journal had 7.8 GiB. The disk read 1.9 GB/s.

| | seconds to open | the machine's load | peak MB |
|---|--:|--:|--:|
| a B-tree of pieces | 15.9, 18.9, 14.6 | about 20 | 2,219 |
| the same, run in turn with the next two | over 30 | up to 40 | |
| pieces packed into buckets, which four threads build | 16.5, 14.7 | up to 40 | 807 |
| and the next chunks read while the last are parsed | 12.3, 10.9 | up to 40 | 862 |

With the B-tree, the member then reads its records and takes its admission in 0.3 s. Its first scan takes 39 s, which is its pace of 4 µs for each segment. The peak is then 2,276 MB. The scan's longest turns were 23, 32 and 748 ms, and the cause of the last is unknown.

Both changes are in the product. What the packed table costs a guest's read was not measured.

On a quiet machine, `f42e652c` was then started three times on each of two stores. With `--aged`, half of each segment's parts are dead, and the others lie in scattered slots.

| | pieces | journal | seconds until it serves | peak MB |
|---|--:|--:|--:|--:|
| whole segments | 9.4 million | 7.8 GiB | 7.7, 7.7, 7.4 | 862 |
| aged | 18.9 million | 14.8 GiB | 16.7, 17.4, 17.2 | 1,994 |

So an aged server only just meets the target for memory, and **misses that for the start.** At a low priority, on a machine with a load above 100, such a start took 107 s.
The B-tree was not timed on the quiet machine.

| not built | why |
|---|---|
| A summary in each chunk, so that a start skips values | It changes the format, and by the profile a start's CPU goes to keys and pieces, which it would still read. It would help a server that stops with hundreds of full logs. |
| A lap of less than four times the live bytes | It should nearly halve the start. But lasting rows would be copied up to three times as often, which needs a benchmark. |

## The volume

`measure_large_volumes`, an ignored test of the index, has a real index and real catalogs, and stores no data. The volume is written in order, and then takes 4.3 million scattered blocks. A fetch is a request for a page or a node. Each figure is of one run.

| volume, and its worker's memory | 16 GiB, 80 MiB | 1 TiB, 80 MiB | 16 TiB, 80 MiB | 16 TiB, 8 GiB |
|---|--:|--:|--:|--:|
| fetches of the first lookup | 6 | 19 | 18 | 18 |
| of a lookup within 16 GiB | 0.00 | 0.00 | 0.00 | 0.00 |
| of a lookup anywhere | 0.00 | 0.57 | 2.67 | 0.09 |
| the same, after the scattered blocks | 0.54 | 1.82 | 3.21 | 0.00 |
| a commit of 1,000 blocks: ms, and KiB of pages | 6, 209 | 8, 221 | 4, 239 | 6, 239 |
| a commit of 262,144: ms, and MiB | 477, 14 | 873, 17 | 460, 17 | 609, 17 |
| parts that such a commit drops, asked to gain 4,096 | 4,225 | 421 | 191 | 2,467 |
| and its fetches | 25,315 | 431,316 | 44,820 | 128 |

At 16 TiB those blocks are a thousandth of the volume, and many still wait in deltas. So its commits will cost more in the steady state, and its last rows show little garbage as much as slow cleaning.

Cleaning is the bottleneck. Every census walks the whole index twice, and keeps only as many victims as an eighth of the page cache holds. For a fully fragmented 16 TB we calculate 80 GB of reads for under a GiB of copies. [Journal 1941](1941-what-a-census-can-remember.md) goes on from there.

## Wrong guesses

- **That a full disk has 5 million pieces.** That holds for whole segments at 4+2. A segment has 4 MiB under any code, so 8+4 has 9.4 million, 16+4 has 15.7, and half-dead segments double each.
- **That the table was most of a start.** With it on other threads, parsing and applying rows, most of them dead, keep the main thread busy.
