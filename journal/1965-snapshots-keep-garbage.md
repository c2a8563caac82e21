# Snapshots keep garbage

**The problem.** The story `differences` failed about half of its runs with ENOSPC after a rollback. Two snapshots of 26 MiB kept 232 of the disks' 270 MiB.

**The cause.** A manager grants a volume up to twice the quota that it needs, and the cleaner lets garbage use that room. A snapshot keeps whole parts, and nothing cleans them later.
In the simulator a volume has 64 parts of data, needs 93 and gets 186. It is trimmed whole after one snapshot:

| before the snapshot | parts that stay | once it is deleted |
|---|--:|--:|
| written once | 65 | 0 |
| then 1,500 random overwrites of 12 KiB | 156 | 0 |

The manual promised at most 128. Only the quota bounds it: with a quota of 1,000, which no manager grants, 16 parts of data kept 133.

| option | verdict |
|---|---|
| Clean before a snapshot | Not built. A snapshot would no longer be quick at any size. |
| Clean earlier | Not built. Every volume would pay with more copies. |
| Larger disks for the story | No. That hides the bug, and the story needs the cleaner to run. |
| An open bug, and a check that follows P35 | Chosen. |

**The check.** The story took every ENOSPC for a violation, which is more than P35 promises. A refusal is now excused if the write has a block that a snapshot keeps and that no acknowledged write has replaced,
and the status names a full disk within a second of the refusal. Planted records show that each condition is needed. All 21 refusals of the first failed run were of such blocks.

**A wrong guess** was that all refusals are. In a later run 94 of 96 were, and two were writes to blocks that the guest had just trimmed, which P35 counts as new.
