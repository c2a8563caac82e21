# 2874: The entry of a sharer that died unseen undoes a survivor's write

**Found by** a model that restored a narrowed test of [2641](2641-a-killed-sharers-write-outlived-its-wait.md), on a paused clock. It has not been played on real processes.

**How it shows.** A sharer's gateway is cut off from the servers between a write's two rounds, and the sharer dies behind a proxy. A survivor writes there, and then the cut heals. With three of four payloads the block then had the dead sharer's data (P78), even though the manager was in reach.

**Cause.** A write whose client may be alive is only abandoned, so its entry is sent on. No member has seen its timestamp, the survivor takes the same one, and the entries' hashes decide.

**Open.** The first form of 2641's fix dropped such an entry, which left a live client waiting for an absent manager. To ask for a close and yet go on sending would cure the cases with a manager in reach, and has not been tried.

**Test.** `the_entry_of_a_sharer_that_died_unseen_does_not_land_on_a_survivors_write`, which is expected to fail. If the death shows, the same story passes.
