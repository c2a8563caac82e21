# A second review of full disks

## The problem

On full disks only new blocks may be refused, whatever other tenants and f servers do. Somebody who had written none of it looked for schedules that break this. The tests are in the manager's `neighbours.rs`.

## What was found and fixed

| finding | cause | cure |
|---|---|---|
| With no fault, a full volume stopped for good. | A write queued behind a trim of its blocks counted as an overwrite, and the trim's room went to new blocks as well. | It counts as new, without being refused. |
| So did one whose invalid blocks were overwritten. | They take no space, and did not count as holes. | They do. |
| One server kept the thirteenth volume from opening. | It claimed 512 KiB of rows, the least that is believed. | A log of the least size may pass an undersized server's claim. |
| One host kept all others from opening volumes. | Its logs grew into all the room, and it never left them. | No log grows into the last quarter. |
| Any host could take the closers' reserve, and a correct closer kept it. | Whoever has a fenced log could borrow. | Only the steward does, and it relieves a closer that gets nothing. |
| Overwrites waited behind new blocks that waited for room. | A new log judged the queue as a whole. | Those writes stand aside. The first version let them go ahead of a deposed holder's repeated writes, which another reader caught. |
| A deaf holder kept others' new blocks waiting for 180 s. | It had the whole grace period. | It gets 30 s, and nobody waits for a volume that has given nothing for 120 s. |
| A correct holder's writes failed as fenced, in seed 7 of the search. | It was to share its volume, but first waited for writes that waited for a deaf host's space, and was deposed. | A holder that is to share is answered at once. |

## The options that were not built

| option | verdict |
|---|---|
| Send a refused piece through admission again | A repeated write shares its ticket with others, so a block could take effect twice. |
| Give up on a deaf holder early, and refuse | It turns a delay into ENOSPC on disks that have room. |
| Let the steward overdraw a disk | It takes the reserves that correct holders count on. |
| Have the sweep win the reserve back from a shared volume | It got 8 of 12 parts, since the shared log counts on the rest. |
| Ignore an undersized server's rows altogether | A correct small server's journal would fill, and it could not help a close. |

## What is open

**Litter is freed only by the commit that needs its room.** If the log holds more than the closers' reserve, a full cluster cannot close it. The cure is for the closer to have the members free what no notice names before it packs, which changes the protocol.

**A liar that claims half a disk** cannot be told from a smaller server.

**A sharer allocates single blocks, and a holder whole units,** so a holder's overwrite of a sharer's block can need room.

## The search

| seeds | result |
|---|---|
| 46 fresh ones at 4+2 | nothing |
| 44 with hosts that litter, 18 of them at 8+4 | 3 closes waited, with the whole reserve borrowed. That is 2 to 6 parts on those disks. |

Twelve littered volumes were closed at once in a full cluster. The journal's growth with no capacity set was only read: it is bounded by a multiple of the live rows, and spare chunks are punched.
