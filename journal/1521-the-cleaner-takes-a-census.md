# The cleaner takes a census

## The problem

The cleaner needs the live bytes of each part, and the addresses that point into the emptiest. It may trust no count on disk, and it must not read a large index for every commit.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Summaries in each segment | A liar's summary can leave a block out, and dropping its part would then change it. |
| Exact counts, kept in memory | Every change needs a lookup, every opening a sweep, and 16 TB have 64 million parts. The addresses still need a sweep. |
| A census that yields a list of victims and their addresses | Chosen. No commit of ours makes a pointer into an old part, so the list stays a superset of the truth. It can be spread over commits, kept, or evicted, with no upkeep. |

A census is due once a block has changed for every 256 bytes of index, so its two walks read an eighth of what the guest writes. One commit walks at most 4 million extents. The counts take at most a quarter of the cache, which at 64 MiB is about 400 GiB of segments; a larger volume is counted one such window at a time.

The last new part of a commit is filled from one more victim, which is emptied later. So one free part is enough for progress, even where every part is more than half full.

## Figures

Blocks written for each of the guest's, before coding, under uniform 4 KiB overwrites at 4+2. The volume has 512 MiB, a commit follows each 4 MiB, and 5% of the data's size is kept free to work in. The servers are a map.

| quota over data | 115% | 125% | 133% | 200% |
|---|--:|--:|--:|--:|
| in all | 5.58 | 3.22 | 2.53 | 1.31 |
| of which the index | 0.13 | 0.09 | 0.08 | 0.05 |

Disks of twice the data's size give a quota of 125% at most. There the prototype, which wrote no index, had 3.0. A volume of 4 GiB gives 3.20. A census of a fully fragmented 8 GiB took 0.4 s from the cache.

## What random tests found

- A victim that was only partly copied forgot the runs that were being copied. If their read failed, a later commit dropped the part with live blocks in it. A victim's runs now never shrink.
- A segment that cannot be read stayed the emptiest, and was chosen for ever. It is left alone after three failures.
- The cleaner said that it was done while an earlier window had garbage, while the index had eaten its gain, or while there were more parts of pages than one census takes.

## Limits

- Each window costs two walks of the whole index. A fully fragmented 16 TB volume has 40 GB of it, and with a small cache one census yields only about a GiB of copies. Such a volume needs a cache of gigabytes to clean at a useful rate. This is calculated, and was not run.
- Victims are chosen greedily, and copies share one stream. Choosing by age as well should write about a quarter less under skewed load, and is untried.
- A page that cannot be read, beyond the fault bound, holds up every commit that takes a census.
