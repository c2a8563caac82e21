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

## The cure

A holder now cleans whenever its unpinned parts pass 7/4 of their data, whatever its quota. The busy volume's snapshot then keeps less than twice what has changed, and the story has lost its expected failure.

| first wording | what failed | now |
|---|---|---|
| Any volume may have 16 parts of garbage. | A volume of 4 MiB committed after each 4 MiB, and a slow server that was rebuilding never caught up with those commits. | 32 MiB |
| The data is what the last commit had, and all that was written since. | In a thin volume each overwrite then counts as data, so the rule never applied. | A commit is due once the volume has grown by more than new data could explain. |
| That commit is due at 7/4 too. | A volume that was being filled committed each time that it grew by three quarters. | At twice the data, which filling never reaches. |

Two older faults came to light. A small commit gave up its thread for a turn after each walk and each batch of pages, however short. And a commit that a snapshot waited for began a census without taking a step of it.
The renewal that followed finished that census in place of its own, copied nothing, and paused for a second. So snapshots that came each second could keep 75 parts for 16 of data.

The price is the copies of a volume that has more room than it may use: about half a copy for each block of random overwrites.
