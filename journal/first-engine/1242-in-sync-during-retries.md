# 1242. N1242: a server was in sync while its disk failed every read

**Fixed.** It came with [N1240's fix](1240-a-passing-read-error.md), and was found in an attempt to break that.

**How it showed.** The fake disk failed all reads during a scrub. The store reported no damage and no doubt, and would have gone on so for ten minutes. Its member would have said that it is in sync, on which the manager drops
a group's sources and `status --wait-ok` succeeds. Before N1240's fix the first failed read was reported as a loss.

**The cause.** Only the reader knew of a read that was being retried.

**The fix.** A store suspects damage until each such read has succeeded or been given up, as it does after a start on damaged files. Its member reports `rebuilding` meanwhile, and still votes and answers.

**Its cost.** One bad page keeps all of a server's groups from being in sync for five seconds.

**The test.** `a_store_suspects_damage_for_as_long_as_it_retries_a_read` failed without the fix.
