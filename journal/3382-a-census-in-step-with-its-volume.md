# A census in step with its volume

## The problem

A census walks the whole index twice, and kept as many victims as an eighth of its thread's cache held. So [the fetches for each copied block grew with the volume](1941-what-a-census-can-remember.md).

## The choice

A volume that has to be cleaned, and for which that eighth is too little, reserves 96 MiB for each TiB that it stores. Nothing evicts its census. Half is for the victims, a quarter for the counts, and a quarter for the victims that are left when the next census begins.
That begins once half of them are gone, and each commit walks so far that it ends as the rest do.

| where the memory comes from | verdict |
|---|---|
| The worker's cache | It has 18 MiB by default. A TiB would need 7 GiB of `memory_bytes`, since all eight workers get the same. |
| All workers' caches, shrunk on demand | It would cost small volumes nothing. But an idle worker does not shrink its cache, so the gateway could pass its limit. |
| Beyond `memory_bytes` | It breaks P61. |
| **A pool for the whole process** | Chosen. It has a third of what the volumes get beyond their least, which by default is 72 MiB. Each worker's caches and buffers fall from 59 to 50 MiB. |

The first volume to ask is served first. One that gets less than a quarter of its need says so in the log.

## The count

`measure_cleaning_costs` has a real index and real catalogs, and a cache of 128 KiB, so that nearly every page is fetched, as in a volume that is 200 times as large. It counts the fetches of pages and nodes for each copy, over a twelfth of the volume.
*Light* is journal 1941's load, whose victims hold neighbours. In *scattered* all was written at random, so that each block of a victim has another leaf.

| | 4 GiB | 16 GiB | 64 GiB |
|---|--:|--:|--:|
| light, with 16 KiB for victims | 3.00 | 12.6 | |
| light, in step | 0.34 | 0.32 | 0.35 |
| scattered, with 16 KiB | 4.94 | 19.4 | |
| scattered, in step | 0.78 | 0.64 | 0.64 |

The walks take 0.3 at any size. The rest is for seeing whether a victim's blocks are still live, and for rewriting their leaves. In that table a lot is a 512th of the volume.
A real one has at most a GiB, so in a larger volume fewer of its blocks share a leaf. With 16 GiB and smaller lots:

| a lot's share is as in | 512 GiB | 3 TiB | 16 TiB |
|---|--:|--:|--:|
| light | 0.32 | 0.44 | 0.66 |
| scattered | 0.64 | 0.98 | 1.36 |

## What the model leaves out

- **The inner pages of a real huge volume have smaller deltas,** so it rewrites more leaves than the model does. No volume that is large enough to reserve memory was run on real processes.
- The lookups are most of what is left.
  A census that kept its victims' pointers, and struck out what later commits change, would need no lookups. It was not built: the index would no longer have the last word on what is copied.
- **A holder that has just opened such a volume has no victims.** If the volume is short of room, its guest waits for one whole census, which is about a minute of CPU for each TiB.
- The steward has no such memory, so shared and idle volumes are cleaned as before.
