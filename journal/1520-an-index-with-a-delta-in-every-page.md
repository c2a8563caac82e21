# An index with a delta in every page

## The problem

The index must open at once at 16 TB, fit 400 volumes into one cache, cost a tiny commit one part and a cold lookup about one page, and grow with its volume. A liar may have written it, and what it says must still be the same for every client, for ever.

## The options

Only the chosen ones were built. The other figures are calculated.

| where recent changes wait | verdict |
|---|---|
| Nowhere: a plain radix tree | A scattered write rewrites a 3 KB page, and its ancestors. |
| One delta of 2^18 extents, as a chain of runs | Opening reads megabytes, and a busy volume must keep them in memory. It needs a second format, merging, and a cursor. |
| A delta of at most 2,048 extents in every page | Chosen. There is one kind of page, all of them can be evicted, and opening reads nothing. |

The deltas of one level hold about 2^18 extents in all, and at least 256 each. Otherwise a huge volume's inner pages would not stay cached.

| a page's bytes | verdict |
|---|---|
| 512 words of 8 bytes | A segment's id has 24 bytes without its volume, and the commit of the write needs more. |
| Fixed records | 42 bytes an extent. |
| Varints, decoded in the cache | 64 bytes an extent in memory. |
| Varints, searched where they lie | Chosen. 10 bytes an extent on disk, and 14 in the cache with the catalogs' lines. |

Pages lie end to end in a segment, and may point into their own. So a tiny commit fills one part however deep the tree is. An extent that crosses from one slot into the next never moves down, so sequential data makes no leaves at all.

## What a liar can do

- A pointer to a newer segment is read as invalid when its page is parsed, and so is written as invalid. A pointer into a dead part is copied as it is, since a dead part never lives again. Rewriting a page thus needs no catalog.
- A pointer names its page's level, which must be below its own. That rules out cycles, and lets the tree grow a level without rewriting anything.
- The index must be bounded by the volume's size, but the present size would let growth mend a root that claims too much, or spread a malformed one. So each commit records its size.
- A liar's commit can drop a part that it still points at. A client that had the page cached would read data where a new one reads an error. So the cache survives only the commits that this process has prepared.
- Pointers carry their subtree's bytes, from which a commit's reserve is computed. A liar could have made the next holder of a thin 16 TB volume ask for hundreds of GB, so those hints are capped by the catalogs' parts.

## Figures

An 8 GiB volume after two passes of random 4 KiB writes, over servers that are a map, in the development profile on a busy machine. `cargo test -p stonework-index measure -- --ignored --nocapture` prints them.

| | |
|---|--:|
| the index; in the cache, with the lines | 21 MB; 30 MB |
| a cached lookup, within 16 MiB; anywhere | 0.7 µs; 2.5 µs |
| preparing a commit of 3 runs; of 262,144 | 0.08 ms; 250 ms |

The first lookup in a 16 TB volume reads six pages, and the next one in the same 256 MiB reads one.

## What failed

Inlining the varint decoder, with a shortcut for one byte, took a lookup from 3.2 to 3.1 µs, which is noise. The profile points at misses of the CPU's cache instead.
