# 1780: A review of snapshots and clones

The aim was a failing test where two rules meet. No schedule lost an acknowledged write, changed a snapshot, freed what a clone inherits, or gave a wrong difference. The findings are on full disks and after restores.

## Findings

| what a user saw | cause | fix |
|---|---|---|
| A write or trim that waits for room takes effect twice. | A holder noted progress only for a refusal. A second attempt has several parts, and those that succeeded were made again by the third. | Every answer notes it. |
| The same, after a deposition. | Each interrupted request got the refusals of all the repeated ones, even for blocks that it had written long before. | A share of a ticket knows its blocks. That replaces the holder's test for an overlap. |
| The same, after a deposition for a snapshot. | The close kept the unacknowledged write, and the pin took it. Its repetition was then refused as a new block. | Nobody can tell whether it took effect, so it gets ENOSPC without the wait. |
| ENOSPC for an overwrite of blocks that no snapshot has. | A trim of a part of a kept block stores the block anew, and was charged nothing. With whole large blocks, a sharer's does too. | Such an edge needs room like a write. The trim's whole blocks still go. |
| After a rollback on full disks, 3,000 overwrites took 3,000 commits. | A trimmed volume gave its reserves away, and the rollback could not get them back. | The least quota covers a rollback to the largest snapshot. A rollback no longer raises it. |
| A rollback or a `snap rm` is confirmed, and has not happened. | A recovery drops what was wanted of a volume, but kept the idempotency keys by which clients ask. | It disowns those keys. Refusing such requests until the log is checked would not cover a recovery that begins later. |
| An old copy says that a snapshot which it lacks is deleted already. | It had not asked the log. | It is unconfirmed until then. |
| The manager panics. | On an old copy, a rollback and then a deletion explained a lost manager's proposal to drop the pin. | A wanted rollback explains no such proposal, so a recovery begins. |
| A sharer that an old copy lacks goes on writing after a rollback. | Only detaches and takeovers voided the grants of earlier terms. | So does a rollback. |
| After `resume --force`, no deleted snapshot of any volume frees its space, and the health is ok. | Servers that keep the record of a lost clone never agreed with the manager. | The manager remembers such a record for the term, and keeps just the pins that it names. |
| ENOSPC although another volume has been trimmed. | A shared log was closed only after 30 s (space came after 33 s on real processes), and a gateway waits for 20. | A sharer has the log closed a second after trims for which a holder would commit. |

## What was suspected, and held

- **"With a pin, any change may be refused."** The search of full clusters now accepts a refusal only for a hole or for a block that a snapshot may have. Seeds 3,000,000 to 3,000,059 passed before pinned parts were renewed, and 3,000,100 to 3,000,129 since.
  Behind one snapshot of a volume that fills the disks, 300 scattered trims went through, held or shared, fresh or aged. Trims of kept blocks still fail once many snapshots have each pinned a page of the index.
- **A shared close asks for room before it cleans.** It gave no false refusal there, nor in schedules that overwrite a sharer's own blocks beside a snapshot.
- **Flattening past shadowed pages, and differences across rollbacks.** 79 of 80 random families with fragmented indexes of up to 16 GiB, large trims, resizes, sharers, large blocks, full disks, dead and emptied servers and restarts of the manager agreed with a model, and so did each difference between neighbouring snapshots. All space came back. The other ended at a refusal on disks that were not full, probably the open bug below. That search is too slow to keep.
- **By reading only:** the steward's freeing of litter never reaches a pin, since it begins above the record's mark. It also asks an ancestor's groups, which costs a second. Shrunken servers, renames and the grants of snapshots' readers gave no idea for a schedule.
- **A slow test.** Filling 48 MiB disks took a minute because a development cluster with two gateways shares its first volume. The logs are then so small that each 200 KB needs a close. The idle volume beside it has no part in that.

## Left as it is

- A sharer's refusal does not wait until other volumes have given spare space back. A gateway tries again, but a program that uses the library sees it. It is an open bug, with a test.
- By reading, a recovery can drop the deletion of a temporary snapshot, which then stays in `snap ls`.
