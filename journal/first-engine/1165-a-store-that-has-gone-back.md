# 1165. N1161 and N1165: a store that has gone back takes a counter again

N1161 is fixed wherever the disk shows that the store has gone back. N1165 is the rest. It has since been [fixed](1230-every-cell-moves-after-a-start.md) by a rule that replaces the one below.

**How it showed.** On the fake disk, the journal and the catalog went back, and the file of cells did not. A block was written again, and the disk dropped that write. The store then gave the version that it had forgotten.

**The cause.** The [counters](1160-a-counter-came-round.md) go back with the table. The new write took the placement and the counter that the forgotten slot had.

**The fix.** A start that has gone back says so in its first frame. Each cell that exists must then move at its next write, which gives it a new placement. Each extent has a bitmap of the cells that have yet to move, and the catalog saves it.

A start knows from a gap in the journal, or from a stamp. A stamp's number cannot tell, since a crash also leaves stamps that the table does not name. So a stamp now names the first frame that was not durable.
Only durable records are written in place, and no crash takes a durable frame. A journal that ends before that frame has therefore lost writes, and no kill or power cut gives a false alarm.

A second reader found two holes, [N1166](1166-a-forgotten-slot-passes-before-the-move.md) and [N1167](1167-a-torn-frame-erased-the-gap.md), which are fixed. Two more rules go with the fix.

- A write-back can replace the telling stamp before the first frame is durable. Until then new stamps name the highest possible frame.
- A move used to drop the slots of lost blocks. New blocks could then take that room on a full disk, and leave none for the repairs. A cell with lost blocks now keeps its shape if its new records fit their slots.

## The cost

- A stamp has 8 bytes more in its page, and an extent has 4 more in the table and in the catalog. The format stays `slots-8`, which had not been released.
- After a store has gone back, the first write of each cell reads and writes the whole cell. Time was not measured. Every wider gap counts, even one that took no counter back.
- Those moves need room for a cell. A full store has that in its reserve, and a disk of 128 MiB or more has it in its ballast. On a smaller disk whose file system another program has filled, repairs of large blocks now wait
  for new room, where they needed no move before. That is what is left of [N1162](1162-a-ballast-that-is-too-small.md), and `so_they_do_in_a_ballast_that_is_smaller_than_a_cell` is expected to fail.

## What is left: N1165

A start cannot tell if the stamps have lost what the journal has lost, and there is no gap. The forgotten slot must then also take the place of the block's next write, as before. There are two ways.

- The whole disk goes back, or the journal does and the stamps are old or rotten. After the whole disk has gone back, the files are exactly those of an ordinary start, so no rule at a start can find it.
- A crash comes after a slot's write and before its stamp, and the journal then loses the end that has this record. A stamp that was synced before each write in place would close this, at the price of another sync for each. That was not built.

On a file system that refuses even an empty file, a torn frame can also [erase the gap](1167-a-torn-frame-erased-the-gap.md).

Only something that happens after every start can cure the first way. Moving every cell would make each scattered write read and write a whole cell, for a long time after each restart. A slot has no spare byte to name its start,
and the table has no memory to name one for each block. Neither was built.

A start that has found a gap can also forget it, if the file system refuses [the file that stands for it](1167-a-torn-frame-erased-the-gap.md).

`no_forgotten_slot_passes_after_the_whole_disk_has_gone_back`, `nor_if_the_forgotten_write_never_got_its_stamp` and `even_if_the_file_system_has_refused_an_empty_file` are expected to fail.

## The tests

`nor_a_slot_of_a_write_that_the_store_has_forgotten` passes now, with its body unchanged. The tests in `went_back.rs` write the block without reading it: after a crash at each step that follows the start, after checkpoints and a new catalog,
and after a gap alone. Another repairs most blocks of every cell on a full store, and on a full file system. One of them fails without each of these: the move, the highest frame in new stamps, the catalog's delta, the alarm at a gap, and the kept shape.

The searches in `harsh.rs` now also demand that no kill, power cut or failed write makes a cell move in this way. The pinned bytes changed for frames, checkpoints and stamps.

With the fix, 60 other seeds of each search in `harsh.rs` and `full.rs` passed, and 100 of each in `hot_cells.rs`.
