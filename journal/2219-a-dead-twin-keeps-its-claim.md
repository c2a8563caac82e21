# 2219: A dead twin keeps its claim

**Found by** a reading of the changed checks, by a model, which then showed it on real processes.

**How it shows.** A gateway no longer serves a volume that is attached to it, until it is restarted. That takes a second process with its key that took the volume, and was then killed.

**Cause.** The later process's claim stays. The first takes the attachment back only when the record shows that the other has released the volume, and a paused twin cannot be told from a dead one.

**Fix.** The manager took the holder to be in touch, since the first process still watched under their key. It now also wants the attachment to be named as served.
So the steward deposes the dead twin as it does any silent holder, and the first gateway then finds the volume released. A twin that was only paused is fenced by that gateway's claim.

A manager that has restarted does not know which attachments were served. So it takes a gateway to have served all those from before its start.

**Cost.** The volume comes back only after `holder_grace_seconds`.

**Open.** A volume in shared mode has no holder to depose, and still needs a restart of the first gateway.

**Test.** `lab/reproducers/twin_that_died.py`, also with `restart`. It is expected to fail with `shared`.
