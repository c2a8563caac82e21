# What a census can remember

A census walks the whole index twice, and keeps as many victims as an eighth of the page cache holds, which is 3 MiB on a worker with 80. So the fetches for each copied block grow in step with the volume ([journal 1860](1860-a-full-server-and-a-large-volume.md)).
**Packing the victims' addresses has divided that cost by 2.3. It still grows, and is [an open bug](../docs/BUGS.md).**

## The count

A run of live blocks took 16 bytes, and is now its distance from the last one, in about 4. The tests `cleaning_takes_few_fetches_for_a_copy*` overwrite an eighth of a volume at random, and clean eight times.
The victims have a 200th of their memory, so each volume stands for one that is 200 times as large. The catalogs still fit one window, and the pages' segments the cache of nodes, so a real volume costs more.

| volume | stands for | fetches for a copied block: before | packed |
|--:|--:|--:|--:|
| 4 GiB | 0.8 TiB | 6.7 | 2.8 |
| 16 GiB | 3 TiB | 26.4 | 11.4 |

A small volume's census ends before its memory does, and chooses the same victims as before.

## What would cure it

None of these was built, and the figures are calculated for a fully fragmented 16 TiB.

| | what it costs |
|---|---|
| Memory in step with the volume | About 400 MB, for 1.3 fetches a copy. But a gateway promises to stay within `memory_bytes`. |
| A list of addresses with each segment | It changes the format, and a whole part has no room for it. Nor does it say which parts are emptiest: trying one takes a fetch for each of its 64 blocks. |
| Copying during the second walk, so that no address is kept | No part is freed until the walk ends, so tens of GiB must be kept free, and a restart in the middle leaves the volume cramped. |
| **Sorting outside memory.** One walk writes the pointers into scratch segments, in buckets by the segment that they point into. Each cleaning reads one bucket. | About 2 GB of scratch, for 0.7 fetches a copy. It needs no new format, since a successor's census drops whatever the index does not name. |

The last looks best. With any of them, the next walk must also run while the last one's victims are copied, or the guest waits for all of it.

Reads that are spread over 16 TiB still take about four requests on such a worker. Nothing was tried for that.

The first cure [was built later](3382-a-census-in-step-with-its-volume.md), and the bug is closed.
