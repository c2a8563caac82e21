# 0420. N420: `volume detach` succeeded though its change had been lost

**How it showed.** The servers were down, and `volume detach` waited for them. The manager was started on a copy from before the command, and the servers came back. The command said "detached", and the volume was still attached.

**Cause.** The [wait](0123-a-write-after-detach.md) asked only whether the servers hold the volume's newest record. On the old copy that was the record from before the command.

**Fix.** The wait fails if the volume's generation has fallen, or if a node that the command has detached is attached. `volume attach --force`, `revoke` and `node remove` share it.
`volume attach` also fails if its node is attached in another mode than it asked for, which is all that shows of a lost takeover once the old holder has opened the volume anew.
A first version looked only for a standby, and so missed a takeover by a reader. A second took an old holder for a standby that had taken over.
[N575](0575-a-lost-detach-of-a-reader.md) has since replaced the look at the generation.

**Tests.** `lab/reproducers/detach_lost_with_manager.py`, also with `reopened`, `reopened standby`, `reopened reader` and `reopened demoted`, fails without the fix and passes with it. `revoke` and `node remove` were not played in this schedule.

**Cost.** The command also fails if someone attaches the volume to such a node while it waits. For a `volume detach` without `--node`, that is any node.
`volume attach --standby` fails if the standby takes over before the command ends. `revoke --force --wait` fails at once if the manager has put off the removal.
