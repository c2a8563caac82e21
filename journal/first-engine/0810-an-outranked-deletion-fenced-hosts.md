# 0810. N810: a deletion that was outranked fenced every later host

**How it showed.** By reading, and then in the simulator. A liar keeps a [lost deletion](0742-an-unrefuted-deletion.md) that a recovery has outranked, and sends it to a host in a refusal. The host took itself for fenced, and so did each later one (P7).

**Cause.** A client believed any signed deletion, however old.

**Fix.** It believes only one that is no older than its own record of the volume.

**Test.** `a_deletion_that_was_outranked_fences_nobody`, and the mutant `outranked_deletions_fence`.

**Cost.** None.
