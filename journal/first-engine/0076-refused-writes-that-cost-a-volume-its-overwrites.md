# Refused writes that cost a volume its overwrites

**The problem.** With the slots, the test in which a guest has 1,200 writes refused and then overwrites its data failed in two ways. The overwrite
got ENOSPC; or it stalled, the servers that had room called the gateway a hoarder, and the steward deposed it. It was first seen on a change that
spares a write its read of the disk, so that change was suspected and [left out](0062-a-journal-and-fixed-slots.md). It was innocent: the test failed without it too.

**The cause** was three rules, each right alone.

1. A client collects a refused write by rewriting its blocks. They are unwritten, so that is a trim.
2. The [review of the store](0068-a-hostile-review-of-the-store.md) made trims of unwritten blocks count towards *overdrawing*, which has a volume's overwrites refused. It
   had concluded that only a faulty client sends such trims.
3. A Prepare goes to the full members first, so that the others do not keep what is refused. Trims were exempt, since they had never been refused.

So the honest gateway overdrew itself, and its refused trims then stayed pending at the other servers until its quota was full. A line printed at
each mark showed that a trim had caused it.

## What changed

One mark had stood for three kinds of growth. Each now has only the consequence that stops it, and two need no mark; [STORE](../docs/STORE.md#space) has the table.
Trims go to the full members first, like any write.

For abandoned overwrites a volume is judged by its own parked pieces, so an honest one is no longer blamed for a neighbour's.

| limit on a volume's parked pieces | |
|---|---|
| what is still free, as in the members' quotas | one hog left nothing of 1.1 MiB. Half of the free space can be pending when the limit is reached, and parked pieces also lengthen the catalog |
| a quarter of what is free | on a disk of 32 MiB that is less than one slow write |
| **that, but at least one long write** | chosen. The same hog leaves 300 KiB |

A volume over that limit could never have got under it, since only an overwrite retires an abandoned one. So the steward may overwrite what a server holds, whatever the limit says.

**A refused write still left a record at every server,** since it was collected whether or not anybody had kept it. On a full disk those
records used up the margin that a takeover needs for its own trims. The write now waits a moment for all whom it asked, and is collected only if one did not refuse.

## A takeover that stalled

Letting the steward through was not enough, as [the audit](0071-the-second-audit.md) showed: nothing called it. An heir's rewrites were refused as `Full`, and it
tried them again for ever. Excusing the heir would let a holder that opens in a loop overfill a disk. So such an overwrite is now refused as over a quota, and a
holder that waits 30 s for a quota already asks for the steward.

A test on real processes then stalled all the same. The gateway opened its volume again 22 ms after it was deposed, and so fenced the steward for which it had asked, every
30 s. The simulator's story and the manager's test had both let the steward finish first. Now such a holder waits for the steward, for up to 30 s.

That ends the stall, but not well. The audit's seed, which had stalled in its fifth round, ran for 36 and then met the same state. The steward came after 31 s, and the
heir's calls in flight failed, as they do whenever a holder is deposed. The audit rightly counts that as a failure. What remains is to let a holder's calls outlive
a close for which it has asked, or to excuse an heir's rewrite of a block that has only one pending version.

## A rebuild that filled its targets

That test failed once under load, and we could not make it fail again. Reading found one way in which it can. A server divides its data among its seats
by counting blocks, and counted records that had yet to be written back, with or without their pieces. A member that begins to rebuild has all of a seat's records at
once. So for some seconds the new seat seemed to be there already, the others seemed smaller, and the server seemed to have room for one more. Now only pieces count.

## Writes that read nothing

The table keeps each extent's highest rank, and a Prepare or a Commit above it is served as if its blocks were unwritten. The plan was to count only what had been
written back, so that commits out of order need no read either. But a record that a damaged journal has lost could then be above that rank, and a late commit would
replace it unnoticed. So the rank rises at each commit. A full disk still reads first, since it would otherwise take an overwrite of a missed piece for a new block.

## Left as it is

**A full server that its groups write past still grows,** by a page for each new cell: a ninth of the data at 4 KiB. Refusing the Commit is safe, but the next comparison would set the same
record, and a member that may not follow its peers is a new state of the protocol. A record has its own digest, so it cannot go into the table either.

**Whole cells still go to disk twice.** We counted on the fake disk, in search of something cheaper than the design in 0062. Overwriting 151 MB of cells in writes of 1 MiB wrote
about 405 MB, with one sync of the journal for each write. By the layouts, the cells are 151 MB of that, their pieces 143 and the entries 19. The rest matches the journal's growth after an idle
spell, to 96 MiB. So a steady load writes about 2.07 times its cells, and only that design can lower it by much.
