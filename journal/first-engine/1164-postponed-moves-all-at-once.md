# 1164. N1164: postponed moves all started again at once

**How it showed.** It was found by reading, and then shown on the fake disk. A trim made each of 192 cells of 516 KiB move, while reads failed or the file system refused the writes. Up to 101 MB of cells then moved at once, each with its buffer.
The only bound was that of 2,048 jobs, which comes to 1 GiB.

**The cause.** `WriteBack::retry` started every postponed job at each tick. It heeded neither the limit on transfers nor the room that the reserve has for moves.

**The fix.** It starts a job only while the cells that move take less than 32 MiB, and the reserve has room for them. The other cells go back in the queue, where the usual limits hold. The queue does not count failed reads,
so a cell that has had one waits for the next tick instead.

**The test.** `postponed_moves_do_not_all_start_again_at_once` failed without the fix. With it, 34 MB move at once after failed reads, and 8 MB after refused writes instead of 79.

**The cost.** After read errors, moves are tried again at 32 MiB for each tick at most, and more slowly on a small disk that is full. So the store takes longer to give up on many unreadable cells.
With 205 unreadable cells on a full disk of 128 MiB, that took 12 s of the fake clock instead of 3.

**An attempt to break it.** A second reader played 621 random schedules of read errors, refused writes and trims on file systems that another program had filled, each with and without this fix. None of the 521 on disks from 128 MiB to 16 GiB stopped
with it, and one did without. At 64 MiB, 98 of 100 stopped either way ([N1162 and N1163](1162-a-ballast-that-is-too-small.md)), and new room cured each. That trial was not kept, but `postponed_moves_end_on_a_full_disk_even_if_reads_fail_for_good` was.
`a_postponed_move_that_must_wait_for_room_remembers_its_failed_reads` fails if a cell with failed reads goes back in the queue like the others.
