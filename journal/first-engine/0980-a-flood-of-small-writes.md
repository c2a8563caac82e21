# 0980. N980: one guest's flood of small writes stopped the other volumes of its worker

**How it showed.** A guest kept 240 connections full of writes to one sector, at a gateway with one worker. A read of another volume did not end within 60 s.

**Cause.** Since [H24](0164-a-fence-gave-io-errors.md), each write is compared with all of its volume's writes in hand, and each overlap went into a set. Only memory limited their number, to some 240,000, so one turn of the worker took a time that was
quadratic in that.

**Fix.** A volume with 4,096 writes and trims in hand reads on only from connections that have none (`crates/gateway/src/budget.rs`). An overlap is now a flag in the claim, and a write that waits for repeated ones keeps one number, and no list.

**Tests.** `lab/reproducers/flood_of_small_writes.py` fails without the fix and passes with it. `a_volume_that_is_full_of_writes_takes_more_only_from_a_connection_that_has_none` plays the rule. By hand, on a very busy machine, the bystander's
longest read took 0.2 s beside such floods of writes or trims, also over TCP, and 0.5 s beside floods of reads or of requests for block status.

**Cost.** A volume has at most 4,096 writes in hand, and one more for each connection. If those are stalled, a connection that has one of them is not read, which widens [H21](0161-a-stalled-group.md).
