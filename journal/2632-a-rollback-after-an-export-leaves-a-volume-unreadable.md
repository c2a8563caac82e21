# 2632: A rollback after an export beside 2f dead servers leaves the volume unreadable

**Found by** an independent test of the fix of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md), by a model, on real processes. That fix caused it.

**How it showed.** Two servers are dead. A detached volume is exported, and then rolled back. The rollback waits for a server, and until then nobody can read the volume (P19).

**Cause.** The export now leaves a fenced log without room, and no idle one. A record that replaces a fenced log needs q members, and no other record is made while it waits.
A reader that has come and gone leaves such a log too.

**Fix.** The manager refuses the rollback while the log is shared, has no room, and has fewer than q members up. The volume stays as it is, and the snapshot can still be exported.
Just after its start, the manager first waits for the servers' reports.

| other option | why not |
|---|---|
| Replace the log with 4f members, or keep it | The other 2f and a liar could go on showing a detached reader the old contents. |
| Let readers in while the rollback waits | They would read contents that are about to go, and a proposal cannot be called off. |

**Cost.** That rollback must be asked for again once a server is back.

**What remains.** Servers that die in the few seconds before a rollback, or during it, still hold it up, as they do any close.

**Tests.** `a_rollback_that_two_dead_servers_would_hold_up_is_refused_and_the_volume_stays_readable`, and `lab/reproducers/finds/suspects/a_rollback_after_an_export_beside_2f_dead_leaves_the_volume_unreadable.py`.
That script now takes a refusal, demands the unchanged contents after it, and rolls back once a server is up again.
