# Stamps have a tree of their own, and only the steward's count

## The problem

A close interrupts a sharer's write. If somebody has read it and somebody has overwritten it, writing it again brings an old value back. If the close has missed it, not writing it again loses it. The model gives each block a stamp that only a close changes, and that is valid only if it is older than its page.

## The options

Only the chosen ones were built, apart from retries by sector.

| where the stamps are | verdict |
|---|---|
| In each extent, as in the model | A holder's commit looks nothing up, and would have to in order to keep them. Eight stamps do not fit an extent, and every volume's reserve would grow. |
| As blocks in a hidden part of the volume | Each close would read and rewrite 4 KiB for every scattered sector. |
| The last few closes' stamps only | A writer that is cut off for minutes would get an error. |
| A second tree, by sector, above the blocks' addresses | Chosen. The walk, the census and the cleaner treat its pages like any others. A volume that was never shared has none. |

| which stamps are true | verdict |
|---|---|
| Those older than their page, and every holder keeps them | Two rules, and sole mode carries the tree for ever. |
| Those in the steward's commits. Any other commit discards them, and the record says so | Chosen. A holder exists only when every other writer is detached, and a sharer settles its own entries before it opens the volume. Only a stale process of the same attachment can miss a stamp, and its write fails. |

A stamp is the log and the timestamp, without the writer. Two entries with one timestamp were concurrent, so the one that a close has not kept counts as overwritten by the other.

## What failed

**Retries by sector tear blocks.** The first version wrote again only the sectors whose stamps were lower. Each sector stayed linearizable, but a block could keep parts of two whole-block writes for good: about one shared seed in 170 showed it. An entry that anybody has read leaves no lower stamp on *any* of its sectors. So one lower stamp proves that it has had no effect, and it is repeated whole. That deleted a rule.

**A closer went on after it was deposed.** Its petition for room brought a later generation's record, and it then failed an assertion of the index. The executor swallowed the panic, and the simulator reported a stall. The judge now sees every panic.

**An opening can land after its handle has given it up** and become a sharer, which left the log fenced in 2 of 40,000 seeds. A petition to share from the record's own user now tells the manager that this user is gone. A handle with no requests sent none, which 2 of the next 60,000 seeds showed, and now does.

## Space

No sharer knows what the others write, and nothing is read while a close waits for room. So the commit before a shared log limits that log to what its close can store, and says whether it takes new blocks. A reader of an idle volume gets a log with no room, for one record and no commit. At first the room was asked for by the live data alone. A liar's garbage then left every log without room, and closes followed each other for ever.

A write fails as full only after a close that it has asked for itself. At first any log that was newer than the writer's record would do, and a writer with an old record was refused although a trim had made room.
