# The renaming and the readers

## The problem

The code and the documents used words of the project's own where the field has usual ones, so a newcomer had to learn a
vocabulary before the protocol. New names had to leave the behaviour as it was. And only somebody new to the project
could tell whether the result was readable.

## The renaming

A replayable script renamed the whole tree in one step (commits 37474cd to 95a9841). The simulator gave the same digest
before and after, on 3,000 seeds at 4+2 and 100 at 8+4.

- The script's first run broke the format of a token, through the word `visitor`. The new fixtures caught that.
- "Seat" became "shard", since "slot" belongs to the store.
- Configuration keys kept their old words.
- The [glossary](../docs/glossary.md)'s column of the papers' words was written from memory, and is approximate.

## The readers

Two readers who had never seen the project explained the protocol from its documents.

**The first** got the quorums right, but had 14 findings, all of them true (commits 5aef23d and 1b4aba1). Mending them
showed that the detection of stale disks needs m ≥ 4f. It also found two ways in which a stale disk goes unnoticed, which
are now among [the limits](../docs/PROTOCOL.md#8-limits).

**The second** had a write and a restart from an old disk right. The first step of a takeover came out wrong, because the
documents showed the generation rising once, and `attach --force` makes it rise twice. One condition of a replacement was
missing. That reader also found the following, which is now mended.

- "In sync" had three definitions, "faulty" two and "settled" three, and "tick" had none.
- The documents did not say that 2f+1 peers must report exactly the same version, or how a new group starts. The header
  of `write.rs` left out quick writes, although they are the default.
- Comments said that a stale disk counts as empty, and hid that the read fence moves with the write fence. Two comments
  on sources seemed to conflict, and two worked examples could not be followed.
- Two private names gave "vouch" and "closer" second meanings.

**A third reader** had the quorums and the steps of all four right, and found their code. Five details were missed or guessed, such as when the grace
of a dead server starts again, and each now has its sentence.

## Speed before and after

The last commit before the renaming (`c7fa4d4`) and one after all the splits (`c81dc0f`) took turns, five times on each of three 8-core VMs, with cached data and one server
stuttering. Each cell is the new median over the old one, in I/Os per CPU-second. Single runs of one build differed by a third or more.

| | first VM | second | third |
|---|--:|--:|--:|
| the main load at 5,000 a second | 1.05 | 0.98 | 0.95 |
| 4 KiB writes | 1.08 | 1.01 | 0.91 |
| 4 KiB reads | 0.90 | 0.94 | 1.03 |
| 1 MiB writes | 1.01 | 0.99 | 0.97 |

An earlier series on the first VM, while its speed was changing, gave 0.99, 0.84, 0.90 and 0.89. So there is no difference beyond the noise, although small reads may have lost a few percent to
the client's extra lookups ([0093](0093-the-disks-in-parts.md)).
