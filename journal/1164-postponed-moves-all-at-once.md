# 1164. N1164: postponed moves all started again at once

**How it showed.** It was found by reading, and then shown on the fake disk. A trim made each of 192 cells of 516 KiB move, while reads failed or the file system refused the writes. Up to 101 MB of cells then moved at once, each with its buffer.
The only bound was that of 2,048 jobs, which comes to 1 GiB.

**The cause.** `WriteBack::retry` started every postponed job at each tick. It heeded neither the limit on transfers nor the room that the reserve has for moves.

**The fix.** It starts a job only while the cells that move take less than 32 MiB, and the reserve has room for them. The other cells go back in the queue, where the usual limits hold. The queue does not count failed reads,
so a cell that has had one waits for the next tick instead.

**The test.** `postponed_moves_do_not_all_start_again_at_once` failed without the fix. With it, 34 MB move at once after failed reads, and 8 MB after refused writes instead of 79.

**The cost.** After read errors, moves are tried again at 32 MiB for each tick at most, and more slowly on a small disk that is full. So the store takes longer to give up on many unreadable cells.
