# The catalog as a Merkle B-tree

## The problem

A volume of 16 TB has up to 4 million segments, and a line takes 77 bytes. Every member of the group must reach the same hash after each commit, clients must check single lines against that hash, and pins keep old versions.

## The options

Only the last was built.

| option | why not |
|---|---|
| One list under one hash. | A commit would hash 300 MB, and a client would fetch it all. |
| A tree whose nodes end where a key's hash says so. | Its root depends only on the contents. Nobody needs that, since all members apply one change to one base. A hostile holder picks the ids, and so could make giant nodes. |
| A radix tree over the id. | Ids are sparse, and become sparser as segments die. |
| A copy-on-write B-tree that takes a whole change at once. | Chosen. The price is that its splits and merges are part of the protocol, so a test pins the root of one history. |

A node has at most 32 items, or 2.5 KiB. Each dropped part rewrites a leaf, so small nodes write less. No other size was measured.

## What a change costs

A catalog of 4 million lines has 129,244 nodes on five levels. These are single runs on a busy machine, with the nodes in memory as bytes, so that every load parses and hashes.

| additions | drops, at random | nodes written | time | nodes that the diff reads | time |
|--:|--:|--:|--:|--:|--:|
| 256 | 0 | 14 | 0.3 ms | 19 | 0.1 ms |
| 256 | 256 | 641 | 17 ms | 1,314 | 8 ms |
| 256 | 4,096 | 6,750 | 200 ms | 13,596 | 110 ms |
| 4,096 | 32,768 | 33,037 | 940 ms | 66,045 | 560 ms |

The first version let a member apply a change without a pause whenever its nodes were cached. These times show that this would hold up every guest on that thread, so the work is paced.

## Collecting nodes

| option | why not |
|---|---|
| Reference counts. | They need memory for each node, or a second durable fact that a crash can split from the first. |
| Remove what the diff of two roots shows, unless a pin has it. | It costs a descent for each pin, and a sweep is still needed after a crash. |
| Mark and sweep, once the garbage may be a quarter of what is kept. | Chosen. Marking reads only branches, its cost is in proportion to the changes that call for it, and the same walk fetches what is missing. |

## One vote for each commit and generation

If a member kept only its latest vote, a lying holder could collect votes for one catalog, replace it with another, and commit the first, which nobody would have. If a member kept all, the holder could fill its disk. So it keeps the first and refuses others,
and a correct holder repeats its change and never replaces it.
