# 0833. N833: a source's garbage used up its volume's budget in another group

**How it showed.** In one random run at 4+2, with one liar and no lost data, a sharer's trim never ended. The steward closed 57 generations meanwhile.

**Cause.** A server had become a source of one group while it held a pending version there. No commit reaches a source, so that version stayed until the end of the move, which the liar held up. It counted against
the volume's budget, which the server also needed for the volume's other group. There the server refused the trim for its quota, and the liar gave no valid tags. The run's budget was tiny. With the real one, it takes
writers that have used the budget up just before the move.

**Fix** (`member/quota.rs`). A source's pending versions leave their volume's budget. They still count against their key and the server's budget.

**Why that is safe.** It changes only which Prepares are refused. A source takes no new versions, so what it holds in a group is still within one budget, and its list for a close still fits a message. If it becomes a member again, it
quarantines or discards them.

**Tests.** The two stories of `source_in_another_group::` fail without the fix (mutant `sources_use_up_budgets`). The seed had changed with the protocol by then, and was not run again.

**Cost.** A volume may hold one more budget at a server for each of its groups in which that server is a source.

**Left, by reading.** On full disks, a source's pending pieces also take the store's room for pending versions until the move ends.
