# 0150. H10: a liar's false list made reads hang on full disks

**How it showed.** At a takeover a liar lists an unwritten block. The holder must rewrite that block before it reads it, and a very full
disk refuses the record. In the story the read had waited for ten minutes, and the close could not end.

**Cause.** One server's word listed a block, even when all the others had answered.

**Fix.** `ListPending::union` leaves a block out if the servers that have not listed it are enough for a close by themselves. That is the
rule for long lists, applied to each block, so that rule and its mutant `long_lists_count` are gone. Its test is kept.

**Tests.** `a_false_list_stops_no_read_on_full_disks` and `nor_beside_one_full_disk` failed before the fix. The mutant is
`every_listed_block_counts`, which `a_liars_long_list_is_left_out` now catches.

**Cost.** A takeover waits up to 50 ms for the last lists if some block has f listers or fewer. A version that so few members hold is left
to the collection. No format changes.

**A late list.** If a correct member's list was more than 50 ms late, the liar's list counted, and the read hung as before. The closer cannot wait longer for a member that may be dead, nor take a
Prepare back. So a closer that has met a full server first reads a listed run. An unwritten block for which at most f members report a pending version gets the check of an early read, which takes only m members. If
that succeeds, the other members, the sources and f liars are fewer than m, so no older write can appear, and the block leaves the list without a rewrite. Otherwise it is rewritten after 3 s.

`nor_if_a_correct_list_is_a_second_late` was expected to fail, and now passes. The mutants are `doubtful_blocks_are_rewritten` and `doubtful_blocks_are_dropped`.

**Its cost.** Only on full disks: one more read of each listed run, and up to 3 s for each doubtful stretch whose check fails. A version that few members hold is left to the collection. Nothing was timed.

**What is left.** The check fails if m correct members take more than 3 s to answer, or if the group has too many sources: at 4+2, one beside a late member. `nor_during_a_move` is expected to fail. The check is also
skipped by a thread that has yet to hear from a full server.
