# One rule says who may be refused room

## The problem

Several open bugs ended in ENOSPC, and each had been looked at alone. A trim failed after some snapshots ([2333](2333-a-trim-gets-enospc-after-snapshots-on-full-disks.md)). A grown volume failed beside empty
servers after a manager's restart ([2883](2883-a-grown-volume-gets-enospc-beside-empty-servers-after-a-restart.md)). Small disks were full before 80% ([1990](1990-the-open-bugs-at-the-swap.md)).

## The rule

> A volume's charge follows from its signed record alone. Only an act that raises a charge may be refused, and only if the charges would not fit. All other quota is a loan.

| bug | what follows |
|---|---|
| 2333 | A snapshot freezes the index and the garbage, so it raises the charge. It is refused, and the trim after it, which raises nothing, is not. |
| 2883 | What is a loan can be read from the records, so a starting manager needs nothing that its predecessor had in memory. |
| 1990 | The charge has a fixed part of 23 parts, which is 6 MiB at 4+2. That is no cure: the promise now names it. |

## When a snapshot is judged

| option | verdict |
|---|---|
| Only when it is asked for | The commit that it freezes comes later, and a neighbour may take the room meanwhile. |
| Only in that commit | At the edge every snapshot would be accepted and then vanish, with no clear error. |
| The pin waits for room | The holder would commit in a loop, and be deposed for not naming it. |
| Both | Chosen. The request allows for the next commit's index, a pack, and what the members store. The commit's check calls off the rare one that is left. |

**A snapshot may take the cleaner's reserve** of 16 parts. A trim needs none, and a snapshot leaves nothing to clean. With the whole charge as the limit, even the first snapshot of a small, full volume would often be refused.

## What is left

- A trim of a *part* of a block that a snapshot keeps writes that block anew, so it raises the charge and may be refused.
- A clone gets its quota when it is opened. On disks that are full by then, it has no room for its own index, and its trims fail.
- If a snapshot's room is still on loan to others when it is taken, a third volume's new blocks can take that room first.

## Two observations, reproduced

Eight volumes of 64 MiB took random 64 KiB writes, on disks that were 30% full. Each had a quota of 152 MiB, and copied 0.17 blocks for each that it wrote.

**Quotas of only 15% above the data.** With an empty volume of 768 MiB beside them, five got 78 MiB, the first kept 514, and they copied 1.6. While all volumes would fit if they were written in full, the manager set that much aside for each, and shared only the rest.
With an empty volume of 1 GiB they no longer fitted, another formula applied, and the quotas were 152 again. So a *larger* empty volume did less harm.

**Quotas that halve after restarts.** The same empty volume was created later. The fair share fell to 78, so the manager told all holders to clean, and they came down from 125 MiB to 70. But a quota fell only with a new log,
which waited for the end of the cleaning, and a busy guest never let that end. So the quotas stayed at 152, unusable. A gateway's restart brought the new logs, and they fell to 80 at once. A manager's restart changed nothing.
