# 1162. N1162 and N1163: the ballast is too small for long overwrites

N1162 came with [N1160's fix](1160-a-counter-came-round.md), and is fixed for disks of 128 MiB or more. N1163 is older, and is open.

**How they showed.** On the fake disk, another program filled the file system of a store that had 8 MiB of data, and then took nothing more. Thirty rounds of overwrites followed, with a write-back after each. Small stores stopped for good.

**The causes.** A refused write frees the ballast, which was 1/512 of the capacity and at most 4 MiB. Two things may need more than that.

- **N1162.** A cell whose counter has run out must move, and takes two allocations meanwhile. With 64 KiB blocks at 4+2 a cell has 516 KiB, and the ballast of a disk of 256 MiB had 512. The cell pins the journal, so in the end all writers wait.
- **N1163.** Each checkpoint lengthens the catalog, until an edition is twice as long as the table and 256 KiB more. There are two copies, and the next edition begins beside them. The store's sums set that space aside, but the file system
  does not know of them. A refused checkpoint frees no frame. Even a tiny table needs over 512 KiB for this. By calculation a large one needs far more than 4 MiB, so no size of disk is safe from it.

At 4+2, with blocks of 4, 16 and 64 KiB, these stopped:

| disk | with counters that come round | with N1160's fix alone |
|---|---|---|
| 64 MiB | all six loads | all six |
| 256 MiB | the three dense loads | those, and the scattered ones at 16 and 64 KiB |
| 512 MiB | none | the dense load at 64 KiB, where the catalog had taken half of the ballast |
| 1 GiB and 4 GiB | none | none, nor scattered ones at 4 and 64 KiB with 800 MiB of data |

Nothing is lost, and new room or the deletion of a volume ends both stalls, even after a power cut. A store that is full by its own sums has the room in its reserve, and does not stop.

**The fix of N1162.** The ballast that a refusal frees has 1,040 KiB more, which is twice the largest cell. The amount depends on the capacity alone, so it never has to grow with what tenants write, and the sums
count it like the rest of the ballast. It rises from nothing at 96 MiB by a 32nd of the excess, since a step would make a larger disk hold less. The ballast for starts is as it was.

Thirty rounds of scattered and of dense overwrites, with blocks of 16 and 64 KiB, then went on at 128, 192, 256 and 512 MiB, in a trial with 1,032 KiB. Without the fix, eight of those 16 runs stopped.

**The cost.** A disk of more than 96 MiB holds up to 1,040 KiB less, which is 0.8% at 128 MiB and 0.1% at 1 GiB. A ballast is made only while eight times its length is free, and that is now about 8 MiB more.

**The attempt for smaller disks.** At first the amount rose from 64 MiB, by a 64th. That was too much and too little. A disk of 76 MiB no longer held 95% of data, which `overwriting_at_95_percent_keeps_to_the_budgets_at_every_moment` demands.
And at 96 MiB the loads at 64 KiB still stopped, in round 28. N1160's fix stays all the same, since a wrong answer is worse than this stall.

**Other options.** None of these was built.

| option | why not |
|---|---|
| A cell without room to move is written in place | Its counter would come round, which brings N1160's wrong answer back. |
| A ballast that also holds the catalog's growth | This is the likely cure of N1163. But that growth changes with what tenants write, even in a full store. The ballast would have to grow when there is no room for it, and the sums of [a full disk](../docs/STORE.md#a-full-disk) rest on its size. |
| The cell goes through the journal whole, and gets its new placement in place | The journal has no more room than the cells do, and a start would have to tell two placements in one allocation apart. |

**The tests.** `the_ballast_has_room_for_the_largest_cell_to_move` fails without the fix. On a disk of 64 MiB, `overwrites_go_on_in_a_ballast_that_is_smaller_than_a_cell` and `overwrites_go_on_though_the_catalog_outgrows_the_ballast` are expected to fail.
`a_deletion_or_new_room_ends_those_stalls_even_after_a_power_cut` passes. It and N1162's expected failure need a store that stops, so they went from 256 MiB to 64.
