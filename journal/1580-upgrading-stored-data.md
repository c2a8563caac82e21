# Upgrading stored data

## The problem

The second engine shares no format with the first, and keeps none of its code. Volumes must still get across: thin, verified and resumable. A partial or stale copy must never pass for a finished one.

## The options

Only the chosen ones were built.

| how the bytes travel | verdict |
|---|---|
| A pipe from the old `export` to the new `import` | No scratch space, but every hole is piped as zeros, so the time follows the volume's size and not its data. |
| NBD from an old gateway | It keeps holes and could resume within a volume, but needs a gateway within reach, an attachment that outlives a kill, and an NBD client. |
| A sparse file | Chosen. Both commands exist and skip holes. It costs scratch space for one volume, and a kill repeats that volume's step. |

| hiding an unfinished copy | verdict |
|---|---|
| The real name, attached to a placeholder | There is a moment between the creation and the attachment, and another after each import. |
| A temporary name, and a rename | Chosen. The manager already renames what a recovery finds, and now also volumes whose names begin with `unfinished-`. The name is random, and recorded before the volume is made, which proves whose it is. |

| noticing a write to the old volume | verdict |
|---|---|
| Leave it attached to a placeholder | It changes the old cluster, and makes going back a further step. |
| Compare the two clusters in every run | A guest's writes in the new cluster would look like staleness, and each resumption would read everything. |
| Record the old generation, and a hash | Chosen. With no writer attached and the same generation, nothing was written. If the generation has moved, the hash decides. |

## What was learnt

An exclusive export raises the old generation by two itself, so it cannot show that nobody else has. An export with `--live` raised it once, when the manager closed the last writer's generation. So the upgrade reads as a reader, and repeats a reading during which the generation moves.

redb writes to any file that it opens. So the manager recognises the first engine's database by its bytes, before it opens the file.

## Measured

A volume of 1 TiB with 150 MiB of data was copied from a build of 1c2f3c5 four times, with SIGKILL at random moments, for the command alone or with its children. Each time a later run finished, the images were identical, and no other volume was left.
