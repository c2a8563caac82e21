# Each block has its highest-numbered change, in whatever order changes end

## The problem

A holder has small writes, large writes, trims, packs and a commit in flight at once. A closer applies what it finds in the order of the numbers. The holder's reads must agree with every close and every commit that could follow, and a slow large write must not hold up a small one.

## The options

Only the chosen ones were built, so these verdicts are by reasoning.

| when a change is acknowledged | verdict |
|---|---|
| In the order of the numbers, as the prototype does with its entries | The prototype numbers a large write only when its segment is stored, which the model shows to lose writes. With the number taken at once, one slow Put would stop every later write. |
| At its own quorum, and each block keeps the highest number | Chosen. The same map of extents serves the holder, the commit and the closer. |

| what a read does beside a write in flight | verdict |
|---|---|
| It waits, as in the model | With 2f servers down no write ends, so those blocks could not be read. |
| It returns the newest acknowledged write | Chosen, with one exception. A commit covers unacknowledged writes too, and a snapshot of it can be read before the holder hears of it. So once a commit has been petitioned, a read waits for the unacknowledged writes below it. |

| a write to a part of a block | verdict |
|---|---|
| Log the sectors, and merge in the pack, as the prototype does | No read on the path of a write. But a pack and a closer must then read too, as of their own number, and what they read may be invalid or an unfinished large write. |
| Lock the block, read it, write it | Unaligned sequential writes share their edges, so they would go one at a time. |
| Read it once, follow the changes that begin meanwhile, and merge when the number is taken | Chosen. Entries hold only whole blocks. The price is one read before a write to a block that is not in memory. |

| after a deposition | verdict |
|---|---|
| Repeat every unacknowledged request | A merge or a pack may have shown one, and a later write may have replaced it. It would come back. |
| Repeat each block's newest change, if that is unacknowledged | Chosen. |

## Noticing a loss

The design has each entry name the number below which all were acknowledged. That alone cannot tell a lost entry from a commit's number, or from a data entry that a pack has let go. So each entry also names its predecessor, and the last notice. A closer misses a notice above the record's mark, or any entry above the last pack, if a later entry names it and it was acknowledged. The last entries of a log can still be lost in silence.

## Memory

One thread's volumes share a budget. Three quarters go to whoever comes first, and the fattest packs when half of that is unpacked. The last quarter is divided equally, since a volume whose servers are away frees nothing and would otherwise stop the rest.

## A wrong guess

An entry was cut where the buffer would be full, so that packs have whole parts. But that counted blocks which the buffer had already. A hot set just below a pack's size would have got one entry for each block.
