# 1162. N1162 and N1163: the ballast is too small for long overwrites

Both are open. N1162 is a price of [N1160's fix](1160-a-counter-came-round.md), and N1163 is older.

**How they showed.** On the fake disk, another program filled the file system of a store that had 8 MiB of data, and then took nothing more. Thirty rounds of overwrites followed, with a write-back after each. Small stores stopped for good.

**The causes.** A refused write frees the ballast, which is 1/512 of the capacity and at most 4 MiB. Two things may need more than that.

- **N1162.** A cell whose counter has run out must move, and takes two allocations meanwhile. With 64 KiB blocks at 4+2 a cell has 516 KiB, and the ballast of a disk of 256 MiB has 512. The cell pins the journal, so in the end all writers wait.
- **N1163.** Each checkpoint lengthens the catalog, until an edition is twice as long as the table and 256 KiB more. There are two copies, and the next edition begins beside them. The store's sums set that space aside, but the file system
  does not know of them. A refused checkpoint frees no frame. Even a tiny table needs over 512 KiB for this. By calculation a large one needs far more than 4 MiB, so no size of disk is safe from it.

At 4+2, with blocks of 4, 16 and 64 KiB, these stopped:

| disk | with counters that come round | now |
|---|---|---|
| 64 MiB | all six loads | all six |
| 256 MiB | the three dense loads | those, and the scattered ones at 16 and 64 KiB |
| 512 MiB | none | the dense load at 64 KiB, where the catalog had taken half of the ballast |
| 1 GiB and 4 GiB | none | none, nor scattered ones at 4 and 64 KiB with 800 MiB of data |

Nothing is lost, and new room or the deletion of a volume ends both stalls, even after a power cut. A store that is full by its own sums has the room in its reserve, and does not stop.

**Why neither is cured.** None of these was built.

| option | why not |
|---|---|
| A cell without room to move is written in place | Its counter would come round, which brings N1160's wrong answer back. |
| A ballast that also holds the largest cell and the catalog's growth | This is the likely cure. But both change with what tenants write, even in a full store. The ballast would have to grow when there is no room for it, and the sums of [a full disk](../docs/STORE.md#a-full-disk) rest on its size. |
| The cell goes through the journal whole, and gets its new placement in place | The journal has no more room than the cells do, and a start would have to tell two placements in one allocation apart. |

**The tests.** `overwrites_go_on_in_a_ballast_that_is_smaller_than_a_cell` and `overwrites_go_on_though_the_catalog_outgrows_the_ballast` are expected to fail. `a_deletion_or_new_room_ends_those_stalls_even_after_a_power_cut` passes.
