# 2874: The entry of a sharer that died unseen undoes a survivor's write

**Found by** a model that restored a narrowed test of [2641](2641-a-killed-sharers-write-outlived-its-wait.md), on a paused clock. It has not been played on real processes.

**How it showed.** A sharer's gateway is cut off from the servers between a write's two rounds, and the sharer dies behind a proxy. A survivor writes there, and then the cut heals. With three of four payloads the block then had the dead sharer's data (P78), even though the manager was in reach.

**Cause.** A write whose client may be alive was only abandoned, and its entry was sent on. No member has seen its timestamp, the survivor takes the same one, and the entries' hashes decide.

**Fix.** An abandoned entry is sent no more, and is left to a close, as a lost client's is. Only if the members have been within reach for 10 s, and no manager has answered, is it sent again.

| option | why not |
|---|---|
| Never send it again | Tried in 2641. A live client then waits for an absent manager. |
| Ask for a close, and go on sending | A gateway that was cut off from the manager too would store the entry before the close. |
| Without a manager, send it unless another entry of its sectors has its timestamp | The survivor's may be lower, and a guest's own overlapping writes would hang each other. |

**Cost.** Such a write of a live client waits for a close, or 10 s longer with no manager. If the close drops it, the gateway hangs up ([2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md)).

**Still open** with no manager. The gateway then gets the same bytes whether or not the client lives, and must end the write in one case (P43) and must not in the other.

**Tests.** `the_entry_of_a_sharer_that_died_unseen_does_not_land_on_a_survivors_write` with the mutant `sends_halted_entries`, and `a_live_sharers_halted_entry_is_stored_without_the_manager`.
`an_abandoned_entry_does_not_land_on_a_survivors_write_without_the_manager` is expected to fail.

**Fixed since** by [3020](3020-a-shared-write-announces-itself.md). The tests keep their fault, and assert the promise.
