# 1160. N1160 and N1161: a slot's counter came round

N1160 is what [the stamps](1061-an-old-file-of-cells.md) left of N1061, and is fixed. N1161 is what this fix left. It has since been [fixed in part](1165-a-store-that-has-gone-back.md), and then [wholly](1230-every-cell-moves-after-a-start.md).

**How it showed.** On the fake disk, a whole file of cells went back under a running store, or a range of it went back without its stamps. A slot that was a multiple of three write-backs old passed its check.
The server gave that version, and said that it was in sync.

**The cause** is the same for both. A slot's checksum covered a counter with three values, which came round.

**The fix.** [A counter](../docs/STORE.md#counters) has four bits, and stops at 15. A record with that counter is never written in place, so its cell moves. Each move draws a random placement of 32 bits, which the checksum covers too,
and sets the cell's counters back to 1. A block that changes during the move gets 2. So no two versions of a block have the same placement and counter, and an old slot of any age is lost rather than old. A read needs nothing more from the disk.

The placement replaces a count of moves, which had 8 bits. A count would not do any more: a move that a crash undoes leaves slots with counter 1, and the next move may take the same allocation.

**Why it is safe.** The move is the one that trims and longer pieces have always used. It overwrites nothing, and one entry of the journal changes the location, the placement and the counters together.

| option | why not |
|---|---|
| Each read looks at the stamps afterwards | It doubles the reads, and does nothing for an old range. |
| A sum over the versions of a cell or an extent | Only a read of all those slots can check it, and a guest's read brings one. |
| A wider counter alone | It still comes round, and 8 bits would double the table. |
| Two bits, with a move when they run out | It needs no memory, but every second write-back of a block would move its cell. |

None of those was built.

## The cost

These are the bytes for each block that is written back, on the fake disk at 4+2 with no cache. They include the journal and the catalog. Eight cells were written, with a write-back after each round. Time was [measured later](0799-what-the-fixes-cost.md), but not for hot blocks.

| load | read, before | after | written, before | after |
|---|---|---|---|---|
| 4 KiB, a random block of each cell | 37,000 | 37,126 | 17,416 | 17,550 |
| 4 KiB, always the same block of each cell | 25,901 | 28,308 | 15,584 | 17,409 |
| 4 KiB, whole cells | 766 | 754 | 5,297 | 5,448 |
| 64 KiB, a random block of each cell | 38,193 | 40,138 | 51,806 | 53,750 |
| 64 KiB, always the same block of each cell | 32,164 | 68,434 | 52,074 | 87,632 |

- A cell takes 25 bytes of memory instead of 14. By calculation a full extent takes 1,020 bytes instead of 670, and a full server 5 GB instead of 3.3. The target of 4 GB is thus missed.
- A cell takes 32 bytes of the catalog instead of 21, which is 0.24% more of a disk at 4+2 and 4 KiB. The journal's entry for a write-back has 19 bytes more. The format stays `slots-8`, which had not been released.
- Cells that are often overwritten leave their neighbours, so a long read of them takes more transfers. That was not measured.
- If the disk drops the write of such a move, or the journal loses it after the old allocation was reused, all of the cell's blocks are lost, and not only the changed ones. The member catches up on them.
- Overwrites now need room for one more cell from time to time. A full store has that in its reserve. If another program has filled the file system, the ballast must hold it, or writers wait. With 64 KiB blocks that stopped a store of 256 MiB,
  which had gone on before, and no store of 1 GiB. Thirty rounds of overwrites stopped such a store of 64 MiB both before and after the fix, and so did dense ones of 4 KiB at 256 MiB. Those are [N1162 and N1163](1162-a-ballast-that-is-too-small.md).
  The ballast has since been given room for the move.

## What is left: N1161

A store that goes back to an earlier prefix, after a gap in its journal or with an old journal and catalog, takes its counters back too. A slot that was written in the forgotten time is then ahead of its counter, and is lost as it should be.
But a later write of the block takes that same counter. If the disk drops this write as well, or that range comes back, the forgotten version passes. That takes two faults of one disk at one block, and no power cut or kill is either of them.
It ends with the block's next write. It was possible before the fix too. `nor_a_slot_of_a_write_that_the_store_has_forgotten` showed it.

Two cures were considered, and neither was built, but [a third](1165-a-store-that-has-gone-back.md) was. A cell could move whenever a lost block of it is written. That misses a write that comes before anything has read the slot, and repairs on a full disk would need room.
Or each cell could move at its first write after every start, since a start cannot always tell that it has gone back. That is complete, but for a long time after each restart every scattered write would read and write a whole cell.

Apart from that, an old slot passes only if two checksums of 32 bits happen to agree. And like rot, an old range is found only by a read or the scrub, so until then the server has less than it believes.

## The tests

`nor_one_that_is_three_writes_old` and `nor_a_whole_file_that_goes_back_under_a_running_store` pass now, with their bodies unchanged. Three new tests in `old_cells.rs` give a store past states of its file: after up to 57 write-backs,
after kills and writes in the middle of write-backs, and after a crash at each step of a move. They fail if a counter that has run out is written in place, if a block that changes during a move gets counter 1, or if the placement is a count.
`cells_whose_counters_run_out_find_room_to_move_on_a_full_disk_and_in_the_ballast` covers the space.

The stamps' tests would now pass by the lost block alone, so they also demand that the summary is gone. The pinned bytes changed for slots, frames, checkpoints and batches.

With the fix, 100 other seeds of each search in `harsh.rs` passed, and 100 more with counters that run out at 3, so that such moves are frequent. So did 60 other seeds of each search in `full.rs`,
and 20 power cuts of real processes with `cuts.py`, 10 of them with `--garble`. Whether a counter ran out in those runs was not counted.

## The attempt to break it

A reader who had not written the fix found no lost block and no wrong answer.

- `hot_cells.rs` overwrites a few blocks at every code and block size, amid kills, garbling power cuts, failed syncs, and failed or refused writes. One of its searches also drops writes of cells. Each passed 200 seeds, with about 16,000 moves for counters.
- Full stores of 16 to 128 MiB, with five lengths of piece, went on while all their cells had to move at once, with and without crashes. That was 160 runs.
- Six real servers were all killed after each of 32 overwrites of two blocks. Their cell moved meanwhile, as the length of one server's file showed, and every read was right, at the end with two servers down.
- No test noticed if a saved page ignored the placement. `nor_over_a_cell_that_has_left_its_allocation_and_come_back` now does.
- The memory was not reduced. The target allows about 17 bytes for a cell, which would leave three bits for a counter and none for the placement. The server's systemd unit has no `MemoryMax` to outgrow.
