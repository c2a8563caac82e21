# Why a volume with data stays where it is

[3123](3123-an-empty-volume-goes-near-its-holder.md) places a volume near its host when it is first attached, if it has no data of its own. That includes a clone, whose writes then go to its host's groups, while it reads the image from the image's.
An imported volume stays far, and only its log follows. We looked for a way to move it, and **built none.**

| option | verdict |
|---|---|
| Add the host's groups, and raise only their quotas | The manager could do that alone. But the old groups stay for reads and votes, so the host has more links than before. |
| Clone it near the host, flatten and rename | The volume's id changes, and scripts and attachments rely on that. |
| Move a group's members near the host | A group has some thirty other volumes. |
| Have the holder empty the old shares | It would work, and is the design below. |

That takes five new rules.

1. The manager stores which shares are leaving, and tells the holder. A record cannot tell them from those that a volume is to grow into.
2. New segments go to a leaving share only if no other has room. To forbid that would break the promise that a volume can be overwritten within its charge.
3. The holder copies out of them in batches, by the walk that flattens a clone, and returns their quotas with its commits.
4. A commit drops a share that has no quota, catalog or pin. A restored manager must be able to explain that record, and the first share also names the group that keeps the volume's deletion.
5. A volume with snapshots keeps its shares until those are gone.

The fourth touches what a closer may count and what a restore believes, so it needs a model first. And the price is a copy of every imported byte, which for a fleet that is migrated from another store is all of them, to save each host about twelve links for each such volume.
Until then, `volume create --near HOST` before the import does the same for free.
