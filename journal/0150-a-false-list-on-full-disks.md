# 0150. H10: a liar's false list made reads hang on full disks

**How it showed.** At a takeover a liar lists an unwritten block. The holder must rewrite that block before it reads it, and a very full
disk refuses the record. In the story the read had waited for ten minutes, and the close could not end.

**Cause.** One server's word listed a block, even when all the others had answered.

**Fix.** `ListPending::union` leaves a block out if the servers that have not listed it are enough for a close by themselves. That is the
rule for long lists, applied to each block, so that rule and its mutant `long_lists_count` are gone. Its test is kept.

**Tests.** `a_false_list_stops_no_read_on_full_disks` and `nor_beside_one_full_disk` failed before the fix. The mutant is
`every_listed_block_counts`.

**Cost.** A takeover waits up to 50 ms for the last lists if some block has f listers or fewer. A version that so few members hold is left
to the collection. No format changes.

**What is left.** If a correct member's list is more than 50 ms late, the liar's list counts, and the read hangs as before. The closer
cannot wait longer for a member that may be dead. A cure would list again, and withdraw a rewrite that is under way; that was not tried.
`false_list_on_full_disks::nor_if_a_correct_list_is_a_second_late` is expected to fail.
