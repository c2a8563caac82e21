# One process for an attachment, and a standby that rests

Only the chosen options were built, and none was timed against the others.

## Two processes with one key

In sole mode the record names one process. In shared mode the servers know only a grant, which two processes with one key have in common. So a gateway that was taken for dead could write over its successor.
A dead sharer's half-stored entry could also surface later, over the same guest's newer write: only an exclusive writer had the log closed when it started.

| option | verdict |
|---|---|
| A grant for each process | The record's list of voided grants also tells a restored manager which attachments have ended. Each restart would look like a detach. |
| Every writer begins by opening the volume, as in sole mode | Its close would discard the other sharers' stamps. It would do for an exclusive writer alone, so there would be two mechanisms. |
| Every writer has the log closed when it starts | 5,000 writers that are attached one by one would cause 5,000 closes, and the earlier process would follow onto the next log. |
| Each process claims its attachment at the manager | Chosen. Credentials carry the newest claim, and a process stops when it sees a later one. One with a predecessor has the log closed. |

The servers know nothing of claims. That suffices, since a process that ignores one is a lying client with a valid key. A claim names the one that it follows, so a late one does nothing. Its number is at least the record's revision, which a restored manager relearns.
It costs each opening one more call on the manager and one row, and each restart a record.

At first only credentials showed a claim, since nobody reached the next log without new ones. But a sharer must be able to follow the servers' records there while no manager runs. So the record also lists the replaced process, among the attachments that have ended.

## The last sharer

When all others had left, the steward made the volume idle. A sharer that had missed this then needed the manager to open it. Now the steward keeps a log shared for as long as it has a writer, and that writer returns to sole mode by itself.

## Room for write-backs

A write-back took its sender's share, so a sharer whose writes had filled that could not read. It now takes its author's, and may use all the room that is left. Members that have given their room to very different entries can still lack it, and the read then waits for a close.

## A holder that is deposed for a reader

`export --live` beside a paused gateway had the steward share the volume, and the gateway then failed its writes in flight, since any shared log could have had other writers. The mode `Watched` says that it has had none. The record then keeps its last writer,
and the holder opens the volume again and repeats its writes, with the code of sole mode. Repeating the *requests* in shared mode was rejected: a reader could see one of two overlapping writes twice.

At first it opened the volume at once. A holder that reached the manager but not the servers thus fenced the readers' log again and again. It now waits until a quorum of that log has answered it.

Reading that rule showed that a sharer could open a *fenced* shared log, and so discard the others' stamps. It no longer can.

## A live migration

An incoming QEMU reads one sector as it starts, which kept the volume shared for the whole migration.

| option | verdict |
|---|---|
| Answer that read from the last commit | It may be stale, and a standby is promised every acknowledged write. |
| A lease that the manager ends | A standby that is being read would have to renew it, and so call the manager all the time. |
| Readers rest too | A reader must go on while no manager runs, however long it has been idle. |
| The standby says when it has not been read for 2 s | Chosen. The time doubles, so a guest that has moved and only reads causes few changes of mode. A standby that dies while it is read leaves the volume shared until it is detached. |

## A fenced host that cannot reach the manager

It knew from the servers that it was deposed, and waited for the manager to let it open the volume again. So its guest hung, where release 0.1 hung up. The record lists the attachments that have ended, and the client now looks there.
A revoked key is shown no record, so servers refuse it with a word of its own, and the client believes 2f+1 of them.
