# 0104. L4: giving a source another shard destroyed an acknowledged write

**How it showed.** In a story with one fault. A dead sharer's write V is held by servers 0 to 4, and committed only at 1. A move makes 0
a source, and member 1 is slow with its handover. Another sharer's write B, lower than V, is acknowledged: member 1 gives it a tag without
storing it, since V is higher. Server 0 then takes member 1's shard and deletes its piece of V, and server 4 dies. B and V have three
pieces each. A test of the manager shows that the planner makes that move.

**Cause.** A tag may mean "I have committed a higher version", which is as good as a piece only while that version can be decoded
without a source. The manager asks only the members that stay before it reuses a source, and a source may also simply die.

**Fix.** While it owes a handover, a member gives such a tag only if its own version has had m+f tags in the present epoch. It knows that
from a Commit that raised the version, or from a commit repair. Otherwise it starts that repair out of turn, and answers `TryAgain`.

**Options that were not taken.** Making the manager wait for the leaver covers neither a leaver that only the manager cannot hear nor a
source that dies. Refusing the tag without the repair is safe, but a sharer with a slow clock then waits for the handover of the whole
disk: that is the mutant `no_handover_out_of_turn`.

**Tests.** `reused_source::a_source_that_takes_another_shard_takes_no_acknowledged_write_with_it` failed before the fix. Since
[0108](0108-a-dead-sharers-write.md) its second write outranks V anyway, so the mutant `tags_rest_on_a_source` is caught by
`nor_one_that_was_under_way_before_the_move`.

**Cost.** During a handover, the first request for a version below a block's committed one takes a commit repair and a retransmission
more. If that committed version can no longer be decoded, the member gives no tag below it until the block is written above it. A member
keeps 128 bytes for each extent that is written while it owes a handover. No format changes, and nothing was timed.
