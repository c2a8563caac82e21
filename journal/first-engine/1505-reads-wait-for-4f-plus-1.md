# 1505. Reads wait for 4f+1 reports

**Problem.** The read's half of [N1376](1376-a-false-commit.md): at 4+2 and 8+4, a read that ends at m reports may rest on a false commit, and a later read can then return less. That entry proves that no two-round write lets reads
be both safe and live beside 2f dead servers. A stall is allowed, and a wrong answer is not.

| option | cost |
|---|---|
| A third round for every write. | A round and a sync for each write, and new formats. Not built. |
| Every read waits for 4f+1. | No read at all beside 2f dead servers, and every read asks one more member. |
| **Only a read that may rest on a false commit waits.** | Chosen. |

**The rule.** m reports are enough in two cases. Nothing is below the unwritten version. And an exclusive holder is its generation's only writer, so a version of that generation has had its 4f+1 acknowledgements unless the holder still
lists it as unfinished. That list is in `Timestamps`, which all of a holder's threads share. Every other read takes 4f+1, on the fast and the slow path, counted as for a write. So does a probe that would call a trimmed block a hole.

**Whom a read asks.** With m+f = 4f+1 members asked, one silent server cost a hedge, which `a_silent_server_costs_no_round` caught. So a read that may need 4f+1 asks f more: six at 4+2, and eleven at 8+4. A holder does so only if its last read
needed them, so reads of its own writes send what they did. The cost in time was not measured.

**A wrong guess.** Scans were given the same quorum, and that mutant survived. A member lists an extent that has only trims, so a scan's "empty" means never written. That change was taken out.

**What stalls now.** 33 stories and attacks became expected failures. Most read beside 2f dead or silent members. Twelve have f dead members and f that had no room for the block, which [N1270's fix](1370-what-is-left-of-n1270.md) had cured. Those readers
see just what the first reader of the proof sees, and cannot repair the block without m+f tags. Twelve mutants lost their tests with them, or were masked by the new quorum, and have new ones, mostly at 8+2.

On real processes, `torture`, the power cuts, the hostile search and three other tests ended with reads beside 2f dead servers. Each now also runs with one server more, and its old form is expected to fail. Those reads no longer
show that *every* set of m members has the data, since read repair may mend a member. The healing tests still show it, because they read a holder's own writes.

**Seeds.** Reads ask other members, so six seeds that showed known stalls take another course. N1341, N1470, N1471 and N1472 had no other test. They are not fixed. Seed 5100001604 shows N1130 again.
