# 1166. N1166: a forgotten slot passed before its cell had moved

N1166 is fixed. It was a hole in [N1161's fix](1165-a-store-that-has-gone-back.md), and is older than that.

**How it showed.** On the fake disk, a store went back, and its start found that out. A block was written again, and a checkpoint came before its write-back. Then the journal was wiped.
The store knew of the new version, yet gave the forgotten one. No write of a slot was dropped.

**The cause.** Only the move gives the cell a new placement. Until then the new record had the next counter under the old placement, just as the forgotten slot had.

**The fix.** A record of a cell that must move takes the counter 15, which no slot ever has. If the journal loses that record, the block is lost, and is repaired.

A record that the start has replayed keeps its counter, which a forgotten slot can share. That slot has what the server committed after the record, so it hides no later write. That case has since been [fixed](1231-a-replayed-record-shared-a-counter.md).

**The cost.** None, since the cell had to move anyway.

**The tests.** `no_forgotten_slot_passes_for_a_record_that_the_journal_has_lost` fails without the fix.

Two other attempts to break N1161's fix found nothing, and stay as tests: `rot_in_a_stamp_or_a_failed_sync_loses_no_write` and
`overwrites_and_trims_end_on_a_full_store_that_has_gone_back_and_leave_no_space_behind`.
