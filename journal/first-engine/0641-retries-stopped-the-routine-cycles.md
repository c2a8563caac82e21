# 0641. N641: one piece that could not be rebuilt stopped a member's routine cycles

**How it showed.** In a story. During a move, a full member has no room for one piece. It then misses a trim of another block, and has not found that after ten minutes. Such trims are what would give it room, and so end the move.

**Cause.** The fix of [H15](0155-a-tenant-kept-a-member-out-of-sync.md) held routine rounds back for 7.5 s whenever owed work was queued. Work that cannot be done is queued again every few seconds, for ever.

**Fix.** Owed work holds them back only while it waits for the rebuild throttle or for the store.

**Test.** `kept_out_of_sync::a_piece_that_cannot_be_rebuilt_does_not_stop_the_routine_cycles` failed before the fix. The mutant is `retries_stop_routine_rounds`. The tests of H15 pass as before.

**Cost.** A member without a throttle holds its routine rounds back only while its store is far behind. No format changes.

**What is left,** by reading. A tenant that keeps a member's owed work behind its throttle for ever, as in what is left of H15, also keeps it from finding other missed writes until a sync check.
