# 2027: A sharer waits for spare space

**Found by** an independent test of sharing, by a model, and by [the review of snapshots](1780-a-review-of-snapshots-and-clones.md).

**How it showed.** A guest with a reader beside it got ENOSPC in a nearly empty cluster, while the manager was winning a paused tenant's quota back.

**Cause.** Nobody can read during a close, so the manager answers a closer at once. The sharer took the next log's lack of room for a refusal.

| option | verdict |
|---|---|
| The close waits | Reads and overwrites would wait too, for up to two minutes. |
| The credentials say that room is coming | It changes the protocol, and such a flag can be overtaken. |
| **The sharer asks for room as a holder does, while its log is open** | Chosen. The manager holds that petition while space is on its way. If the quota rises, the sharer has the log closed again. |

A departed client's write must stop waiting. That is now done through the request's own progress in both modes, which replaces the holder's table of waiting ranges.

**Cost.** A refusal takes one more petition, which all the waiting writes share. A lying sharer can raise its volume's quota to the same limit as a lying holder.

**Tests.** `a_sharer_is_not_refused_the_room_that_another_volume_can_spare`, which was expected to fail, and `sharers_writes_wait_for_a_paused_holders_spare_space_unless_they_are_withdrawn`.
