# 0119. L19: a record that was lost twice gave a stale read

**How it showed.** A member lost a block's record, acknowledged a write of the block while its resync waited, and lost the record again. It got in sync from
listings that were older than its own acknowledgement. One later liar then made a read return the old value.

**Cause.** The block still counted as lost, so the second loss was no news, and led to no new incarnation and no new listings.

**Fix.** The version table remembers which lost records have been set since. Losing one of those is a new loss. That costs nothing while no record is lost.

**Test.** `twice_lost_record::`, with the mutant `second_loss_is_no_news`. The confirmations of [L3](0103-two-disk-faults-in-turn.md) happen to cure the first
schedule, in which the listings are 250 ms late. So the test also plays it with 5 s, where the peers confirm before the write. That fails without the fix.
