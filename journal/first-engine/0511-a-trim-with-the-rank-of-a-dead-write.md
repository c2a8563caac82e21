# 0511. N511: a trim with the rank of a dead write hid that write

**How it showed,** in a story. Two sharers write and trim one block at once. A fast clock has written it before, so both climb to the rank just above the floor. The trim is committed, and the writer dies with
its secret revealed. Two of its holders are replaced. A later trim hears the joiners, a member that has missed the write and a liar, skips the block, and is acknowledged. The liar then finishes the write.

**Cause.** A [placeholder](0108-a-dead-sharers-write.md) names only a rank, and a member that has committed that rank keeps none. That is enough for a floor. But within one rank data is above a trim, so
the block looked blank with nothing pending.

**Fix** (`without_ties` in `client/write.rs`). A sharer rounds its timestamp up, to an odd one for a trim and an even one for data. Two versions of one rank are then both data, so that no trim skips the block, or
both trims, which read the same. A lying sharer can still make a tie, but could as well write the dead write's data itself at any time.

**Not taken.** A placeholder above all versions of its rank would outlive the commit of its own write, as garbage. Trimming a trimmed block again would make every repeated trim a write.

**Test.** `nor_if_a_trim_took_the_rank_of_the_dead_write` fails without the fix. The mutant is `trims_tie_with_writes`. The liar of the `dead_sharer` stories now also denies what it has pending.

**Cost.** None. No format changes.
