# 1230. N1165: every cell moves at its first write after a start

N1165 is fixed. It was what [N1161's fix](1165-a-store-that-has-gone-back.md#what-is-left-n1165) left.

**How it showed.** On the fake disk, a store went back without a trace: the whole disk did, or a crash had kept a stamp from being written, or a torn frame had erased the gap. A block was written again, and the slot of a forgotten write
then came back. The store gave the forgotten version.

**The cause.** The new write took the placement and the counter that the forgotten slot had. Cells moved only if a start found that it had gone back, and after the whole disk has, its files are those of an ordinary start.

**The fix** deletes that search. After every start, each cell moves at its first write. A counter thus steps only under a placement that the running process has drawn at random, and within one process nothing goes back.
Records that the start has replayed move their cells too. The file `gap`, the stamps' alarm, and the journal's and the catalog's memory of which cells must move are gone.

A move used to lose a block whose slot could not be read, even if the cache had it, which a write in place did not. It now takes such a block from the cache.
`an_unreadable_page_costs_a_write_back_nothing_if_its_slots_are_cached` showed that, and is unchanged.

The format stays `slots-8`. An entry, a delta and two fields are now unused, and are ignored where an earlier build has left them. So is a file `gap`.

| option | why not |
|---|---|
| A digest of each cell's slots in the table | Only a read of the whole cell can check it, and an old range can come at any time, so every read would be that long. One rotten slot would cost all 32. |
| A random tag for each block in the table | It needs no move, but 32 bits for each block make the table six times as large. |
| A salt for each start, and a few of those for each cell | The table must say which block has which. A cell must still move when its salts run out, so this only divides the cost, for more memory and a new format. |
| Each slot names its start and its frame, and the table has the last frame of each start | It needs no move and next to no memory. But a slot has no spare byte, so a cell of 4 KiB blocks at 4+2 would take ten pages instead of nine, in a new format. |
| A stamp that is synced before each write in place, and a note of the gap that needs no room | They do nothing if the whole disk goes back. |

None of those was built.

## The cost

The example `measure` was changed to fill a store, open it again, and then write single blocks at random, at depth 128 with 16 MiB of cache. The pieces were those of 4+2. There were 40,000 writes to 65,536 cells of 4 KiB blocks,
and 4,000 to 8,192 cells of 64 KiB blocks. Each ran twice with the moves and twice without. The machine was busy with other work, so the rates are rough.

| for each write | 4 KiB, before | after | 64 KiB, before | after |
|---|---|---|---|---|
| bytes written | 11,100 | 19,200 | 42,800 | 230,000 |
| bytes read | 9,700 | 22,300 | 39,300 | 238,000 |
| CPU time, in µs | 32 | 64 | 62 | 235 |
| writes a second | 8,200 and 14,200 | 10,000 and 9,200 | 4,500 and 8,400 | 2,700 and 1,800 |

Some of those writes shared a move, or were still in the journal. At worst each one reads and writes a whole cell, which is 36 KiB or 516 KiB. A cluster was not measured.

- The cost is paid once for each cell and start. On a large disk with evenly scattered writes, it lasts until about the whole disk has been rewritten. Reads, new cells and overwrites of whole cells transfer no more bytes.
- Cells leave their neighbours, so a long read can take one transfer for each cell. After the writes above, reading everything in runs took a quarter to three fifths more CPU time.
- Overwrites after a start need room for a move. A full store has that in its reserve, and a disk of 128 MiB or more in its ballast. On a smaller disk with large blocks, whose file system another program has filled,
  [N1162](1162-a-ballast-that-is-too-small.md) now stops the first overwrite instead of the fourteenth. `so_has_one_that_is_smaller_than_a_cell` is expected to fail.
- A disk that drops the write of a move, or a journal that loses one, can cost all blocks of that cell, and moves are now more frequent. The member catches up on them.

## What it does not cover

- Two placements or checksums of 32 bits can agree by chance. That is as likely as rot that passes a checksum, and the server is then one of the f faults.
- A record that a start had replayed kept its counter until its cell had moved. That has since been [fixed](1231-a-replayed-record-shared-a-counter.md).
- A process that goes back together with its disk, as in a snapshot of a running virtual machine, has no start. No kill, pause or restart does that, and no store could tell. Such a server is one of the f faults, as the README's limits say.

## The tests

`no_forgotten_slot_passes_after_the_whole_disk_has_gone_back`, `nor_if_the_forgotten_write_never_got_its_stamp` and `even_if_the_file_system_has_refused_an_empty_file` pass now. The new search
`no_slot_of_any_history_passes_for_a_later_write` takes a disk back twelve times, to any moment of any history, and gives it the slots of all those moments. All four fail without the moves.
[Other tests had to change](1100-changed-tests-and-their-second-reader.md#the-changes-for-n1165).

With the fix, 140 other seeds of that search passed, and of each search in `harsh.rs`, `hot_cells.rs` and `full.rs`.

A start that puts no saved page back fails the same eleven tests of crashes as before, so those still reach the writes in place.
