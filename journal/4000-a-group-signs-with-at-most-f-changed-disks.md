# 4000: A group signs with at most f changed disks

## The problem

A server that misses a mount starts on a blank disk, or on whatever lies beneath the mount. When the true disk is put back, all that the other has acknowledged is gone.
Release 0.3.0 guessed which disks might come back: blank ones, beyond f, in a group that could not rebuild them, for ten minutes. Independent tests found a loss behind each of those four conditions
([2624](2624-new-logs-were-made-on-blank-disks.md), [4001](4001-a-blank-disk-with-parts-passed-for-a-used-one.md) to [4004](4004-a-timer-admitted-blank-disks.md)).

We first wrote a seeded search, `putting_true_disks_back_loses_no_write`. It runs in the manager's simulated world, which has real members and holders, since the simulator's judge allows any stall once logs are lost.
It swaps blank, left-over and old disks in and out, delays first reports, and restarts and restores the manager. On 0.3.0, 27 of its first 40 seeds failed.

## The rule

A write is lost only if more than f of its signers give way. So the manager need not know which disk is the true one. It need only keep a group from having more than f that might not be.

1. A server that is admitted with a changed disk, blank or old, is marked. A group has at most f marked members, and a log gets at most f.
2. A further changed disk is kept out. Its reports are refused, and the manager's standing of the server stays as it was.
3. No server signs a receipt or a vote before its admission.
4. A mark outlasts any change of disk. It ends when the disk has caught up, and all other members of its groups are admitted and have spoken since.
5. Members that are kept out, or that this process has not heard, count as marked when another asks for a place. During a recovery the whole cluster counts as one group.
6. `server accept-disk` is the only other way in. It covers one run, and is not stored.

That deleted the ten minutes, the tests for "stores parts", "intact" and "has data", and the parking of records that had seats on waiting disks. No stored format changed.

## The options

| option | verdict |
|---|---|
| Admit at most f blank disks, and let a waiting server take seats for the tenure before | Tried first. It cured the blank cases. Old disks still lost writes. |
| The same for every change of disk | Tried. The true disk's return was a change too, so the health never became `ok`. And old disks still lost writes. |
| Know the true disk by its tenure, and exempt it | Not built. It needs a stored pointer to the last trusted tenure, and so a format. |
| **Record no tenure for a disk that waits** | Chosen. The true disk of a waiting server is then no change at all, and a marked server has its place whatever disk it brings. |
| End a mark in each group by itself | A server that is marked for one group could then bring an old disk into another, beside a second marked one. |
| Never end a mark without an admin's word | The second ordinary replacement in a group's life would need that word. |

Both trials failed for old disks because the fault was not in the manager. A disk that had ever been admitted signed receipts from its start, so withholding its admission changed nothing.

## What no rule can do

A disk that has been rebuilt in a whole group cannot be told from a true replacement, so it becomes the server's own. If that happens to several servers in turn, their former disks are old ones.
Put back together, all but f of them are kept out, and `status` asks for the disks that they last served with. Nothing is lost while those are kept. The note on a rebuilt disk says so beforehand.

A restored manager judges by its back-up. A copy of a disk that is newer than the back-up's heartbeat passes for sound, and counts as one of the f.

## The cost

- More than f changed disks in a group wait for an admin, even if they could be rebuilt, and even if the change is rot in a journal. So does one beside f members that are down since before the manager's start.
- A disk that is kept out is not rebuilt, and its server is not replaced.
- A server that restarts while no manager runs stores no segments until one does. It already took no part in logs.
- After a change of disk, the health is `ok` only once the other members have reported again.
- Two marked servers in different failure domains get no new shards.

**Tests.** The search, and `changed_disks.rs`, with a mutant for each part of the rule.
