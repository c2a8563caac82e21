# A sharer waited for good in a log that was opened again

**Found by** the fuzz target `live`, once other changes had moved its schedules.

**How it showed.** A sharer's first write never ended, on a calm network with a manager up.

**Cause.** A fenced shared log without room is opened again under its id, if too few servers are up to close it. The sharer then makes a new handle on it. But a request that woke first found the old handle open again, and asked that one for a close.
Only the new handle's wishes are sent to the manager.

With that mended, the same target found a write that failed as full on empty disks. The request had seen its log fenced, and took that for a close which had brought no room. So it asked for one part more than a quota that was already as high as it could be.

**Fix.** A request leaves a handle once that has been replaced. It asks for spare space only in a later log than the first that it wanted closed.

**Test.** `a_sharers_write_ends_though_the_log_that_it_has_had_fenced_is_opened_again` takes a write through such a log, **but passes without the fix,** as did twelve variants of it. The hang needs the request to wake before the sharer's own task, and the refusal needs a quota at its limit.
So only the target's schedules of that day showed the two: seeds 1000000020928 and 1000000017139, with their tampering, failed in turn and pass now.

`a_sharers_write_ends_though_it_begins_just_as_its_log_is_opened_again` came later, and fails with the first half of the fix undone. It queues the write on a paused host ahead of the record.
Six simpler forms passed either way. A sharer's own demand for a close is stored, and a member's restart brings a close too, so the manager ended the hang unasked. The refusal still has no test of its own.
