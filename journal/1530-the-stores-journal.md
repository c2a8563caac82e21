# The store's journal is the only home of its rows

## The problem

A server keeps two kinds of small things. Entries of logs arrive by the ten thousand a second, must cost one sync, and mostly die within seconds. Records, the nodes of catalogs and the table of pieces live for good. At 5 TB the table has 5 million pieces, and 400 full logs take 25 GiB, so values cannot stay in memory.

## The options

Only the last of each group was built.

| where rows live | verdict |
|---|---|
| A journal in front of a B-tree, such as redb | Every entry that outlives a checkpoint is written twice, and rot in an inner page loses a subtree. |
| A fixed ring, as in the prototype | It must be written once before it is fast. That is 50 GiB at the first start of a large disk. |
| Chunks, cleaned emptiest first | It copies least. But a record that removes a range must then be kept as long as any older chunk is. |
| Chunks of 1 MiB, cleaned oldest first | Chosen. Removals are never copied, and the file grows with the load. With a lap of four times the live bytes, lasting rows add a third to the writes. |

| the table of pieces | verdict |
|---|---|
| Read each slot's footer at a start | 75 million reads. |
| A checkpoint file | A second format and a second recovery, and 500 MB to write in one go while the table changes. |
| Records in the journal, which the cleaner copies from memory | Chosen. The cleaner is the checkpoint. |

| what a checksum covers | verdict |
|---|---|
| A frame | One flipped bit in a frame of copies loses 13,000 pieces. |
| A page | Chosen. It costs 64 bytes of 4,096. A bad page loses at most 50 pieces or a few rows, and a batch may be longer than a chunk. |

## Rot or a torn tail

Each page says how far the journal was durable when it was sent. A bad page below the highest such claim has rotted. The last frame has no later page to speak for it, so an idle journal writes an empty one at the next tick.

Each page also counts the records about rows before it. If the count is the same on both sides of a gap, no row is missing, and the server keeps its place in its logs.

Several frames are in flight, so a crash can leave a whole one behind a torn one. Erasing it at the start would destroy evidence that a second crash needs. Instead each page has the number of its run, and that number never falls along the journal.

## The figures

On a shared virtual disk, with the machine's load between 40 and 100, so they are rough. `examples/measure.rs` and the ignored test in `tests/real_files.rs` give them.

| | |
|---|--:|
| a lone append, median | 0.17 ms |
| appends, 32 at once | 66,000 a second |
| a start with 5 million pieces, half of them scattered | 6.6 and 7.4 s, 1.2 GB |

The device's queue decides what columns cost an append. With eight columns of 1 MiB always waiting, in two runs:

| given to the device at once | the append's median, ms | columns a second |
|---|--:|--:|
| 4 MiB | 6, 9 | 516, 336 |
| 2 MiB | 4, 6 | 638, 465 |
| 1 MiB, which is one column (chosen) | 2, 4 | 622, 472 |

## What it costs

A start reads the whole journal, which is up to four times the live rows, and about 62 GiB at the most on 5 TB. That checks every page, but a server that stops with 400 full logs reads some 50 GiB. A summary at the end of each chunk would cut that to the keys.

## Wrong guesses

- **That 4 MiB of columns in flight would keep the disk busier.** It gained nothing, and more than doubled the appends' wait.
- **That spare chunks could always be prepared ahead.** Three of them took a full store past its capacity. Beyond the limit a chunk is now prepared only for a frame that has no place.
- **That cleaning could begin six chunks before the limit.** The cleaner wins nothing while it crosses a stretch that is all live, and appends would wait for as long as that takes. It now begins a quarter of the live bytes earlier. This was found by reading, and not measured.
