# The promises of 0.3.0, and what a fleet's timer does to one

## The problem

[The list of promises](../docs/PROMISES.md) may be reworded only by a decision that the changelog names. A model that wrote none of the product compared it with the list of 0.2.0, the changelog and the documents.

## What had been reworded

| promises | for what | decided | in the changelog |
|---|---|---|---|
| P14, P19, P42, P43 | The mode follows the attachment, and shared writes announce themselves. | yes | by number |
| P22, P45, P79, P196 | A sharer with a write in doubt is shut out. | yes | by number |
| P80, P197 | No plain TCP behind a proxy. | yes | by number |
| P71, P118, P151 | A trim never fails, so a snapshot may. | yes | by number |
| P37, P153 | The trash. | yes | by number |
| P108 | Ceph's format 2 is imported. | yes | by number, since this review |
| P178 | [A fleet's timer of commits](3641-a-fleets-timer-of-commits.md). | as part of the fleet's design, and not as a cost to a promise | by number, since this review |

P1 to P5 are as they were. P144 was not reworded, though a snapshot may now take longer than ten seconds under overload. It stands, and the list says that its check asks for less.

P72 had gained two sentences that are new promises. They are now P300 and P301, and P72 has its old words. P302 to P316 are promises of the documents that the list lacked.

## P301 is false in a large fleet

It said: *a guest that has kept its rate for a quarter of an hour outlasts ten minutes without a manager.*

A holder asks for free room only with a commit. It asks for twice what it has written, where a write counts for less as it ages, with a memory of 600 s. After t seconds at one rate, that room lasts 1200 (1 − e^(−t/600)) seconds **from the commit.**
The next commit comes with the timer, or once half of the room is used. If the manager dies just before it, that much is gone already. By calculation, for the worst moment:

| volumes | the longest timer | what is left after a quarter of an hour | when ten minutes are reached | what is left in the long run |
|--:|--:|--:|--:|--:|
| up to 6,000 | 60 s | 840 s | after 9 minutes | 1,140 s |
| 20,000 | 200 s | 630 s | after 15 minutes | 1,000 s |
| 40,000 | 400 s | 360 s | after 25 minutes | 800 s |
| 60,000 and more | 600 s | 360 s | barely, at last | 600 s |

The promise's test has 40 volumes, and so the timer of a minute. We told its simulated manager to count more volumes, and stopped it after 900, 1,000, 1,100 and 1,800 s. Five guests wrote 16 to 64 KiB a second.

| volumes counted | guests that waited within ten minutes |
|--:|---|
| 40 | none of 20 |
| 20,000 | none of 20 |
| 40,000 | two of the five at 900 s, after 540 and 574 s. None of the 15 later ones |

Our first try found nothing at any count. Its guests wrote every 5 s, and a small volume that has changed much commits after an idle second, so the timer probably never ran out.

| option | what became of it |
|---|---|
| Ask for (2 + 2 × timer / 600) times the sum | Not built. At 40,000 volumes that would leave 730 s after a quarter of an hour, and lend two thirds more. |
| **Say where the promise ends** | Done. The promise is new in this release, and no data is at stake: such a guest waits for the manager, as P43 allows. |

The longer timer also touches the bound of P1. A server that has lied or lost data counts as faulty until each of its logs has a commit that began afterwards. After a restart the manager demands that commit. After a lie nobody does,
so in a fleet two servers of one log that lie up to ten minutes apart count as two faults at once. [SCALE](../docs/SCALE.md#how-often-volumes-commit) says so.
