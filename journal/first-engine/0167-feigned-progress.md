# 0167. H27: a liar that feigned progress held up a drain for 40 hours

**How it showed.** In the manager's test world, a member that was never in sync, and changed its figure of progress once a minute, held up the drain of empty shards for as long as the test ran.

**Cause.** Each step of progress clears a member's account of stalling, and 120 steps counted whatever the size of the shard. With the default limit of 20 minutes, that is 40 hours.

**Fix.** One step counts, and one more for each GiB of the shard, as f+1 members report its size. Under a throttle below 64 MiB a second a step is what passes in 16 s, so that the admin's own throttle does
not make correct members look stalled.

**Tests.** `a_drain_ends_beside_a_member_that_feigns_progress`, which fails without the fix.

**What is left.** A shard of 119 GiB or more still allows 40 hours. The manager cannot check a claim of progress, and a correct server that rebuilds a hundred such shards at once, at the default throttle,
needs longer than that. `server remove --force` ends the wait. `a_drain_of_large_shards_ends_soon_beside_a_member_that_feigns_progress` is expected to fail.

**No limit on the wait can spare correct members.** In one run a correct member rebuilds as slowly as the manager tolerates. In another a liar sends the same reports, fetches the same pieces, and stops just before the
end. Neither the manager nor a peer can tell them apart until then. So any limit that ends the second run sooner replaces the correct member of the first, whose successor may be as slow. The test's 20 minutes are less than the
32 that one such shard takes at 64 MiB a second. Only the rate that is tolerated could be chosen differently, which `stall_seconds` does.

That settles the case in which the liar is the joining member, since the drain must put the shard somewhere. If it is a member that stays, as in the test, the proof says nothing against a drain that ends without its word.
The manager might drop a source once its successor has superseded it, as it does for a source that takes another shard ([0153](0153-a-move-that-stopped-a-group.md)). But with the last source goes the duty to make a handover, and the laggard may be a correct member
that has yet to make its own. It would then give tags on the strength of a version that rests on the successor's word alone, and a close would no longer count handovers. That was not shown to be safe, and was not built.

**Cost.** A correct member that rebuilds a shard at less than a GiB in 20 minutes may now be replaced as stalled. That loses nothing, since it stays a source, and the limit doubles with each such move.

**A check that changed.** The assertion of `drain_beside_a_liar` got words in its message, and the unit tests of the accounts pass the number of steps, which is still 120 there.
