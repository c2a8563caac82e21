# 2646: A write in parts that had changed nothing got EIO

**Found** by reading, by a model.

**How it showed.** The gateway hung up on a sharer whose first part waited for room. The copy was refused, though nothing had been written.

**Cause.** Only a write that was served whole was taken out of the ledger.

**Fix.** So is one whose first part has had no effect.

**Test.** `the_copy_of_a_write_in_parts_is_refused_only_if_a_part_had_been_made`.
