# 1211. N1211: a moment of failed reads cost a whole disk

N1211 came with [N1210's fix](1210-losses-that-were-found-one-by-one.md), and went when that was undone. The cure below went with it. The second fix of N1210 relies on [that of N1240](1240-a-passing-read-error.md) instead, and passes the first test.

**How it showed.** The fake disk failed all reads for half a second, in which a guest asked for ten of 8,192 blocks. Before N1210's fix the store reported those ten as lost. With it, the store reported all 8,192, and removed
a spilled piece for good. The slots were back after a restart, but the piece was not. No wrong answer was seen.

**The cause.** A slot or a piece that cannot be read counts as lost. Ten such losses began a pass at full speed, at the very moment at which the disk could read nothing.

**The cure.** A failed read set the count of losses back to zero, so only damage that the disk handed over without an error began a pass.

**Its cost.** N1210 stayed open for a disk that keeps failing reads. Replace such a disk. A pass that was already under way, for whatever reason, still took all that it could not read for lost.

**The tests.** `a_disk_that_fails_all_reads_for_a_moment_loses_only_what_was_asked_for` failed without this cure. `losses_end_soon_on_a_disk_that_fails_reads_for_good` is expected to fail.
Neither case was tried with real processes.
