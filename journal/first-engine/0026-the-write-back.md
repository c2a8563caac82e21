# The write-back

**Problem.** A new holder that reads an unsettled block A writes A back, so that a dead holder's write B cannot surface
later. If B surfaces in between, a read-only client sees A, B, A. The simulator met that in 34 of 950,000 seeds, and excused
it. But nobody wrote A twice, so it breaks the promise that reads are linearizable.

The write-back is really a compare-and-set, and those need a promise, as in Paxos. None of the options not chosen was built.

| option | why not, or why |
|---|---|
| finish B instead | its secret may never have been shown, or only to liars |
| void B's tags, as a sweep does | needs all n members |
| refuse all commits of older generations | a half-committed B stalls readers after any takeover, until the heir happens to read it |
| write back, and write B again if it turns out to have surfaced | B, A, B |
| let *any* pending write of a later generation hold readers up | a gateway that dies in its first write to a block would stall readers of the old value |
| a write-back has stamp 0, holding it is a promise, and its secret is shown on a condition | chosen; the rules are in [PROTOCOL.md](../docs/PROTOCOL.md), section 5 |

**What the first design got wrong.** All four were found on paper, before any code.

- *It gave up when f+1 members reported more than A.* A liar can say B to the write-back and A to the next read, and with one
  correct member at B that never ends. Now the holder finishes what is reported, and gives up only once m members are above
  A, so the next read must find something later.
- *It showed the secret if at most f of m+f reports were above A.* That leaves 3f members who may back B, with no slack: one
  disk that is lost between its tag and the secret makes m. Now m+f must report A or lower, which leaves 2f.
- *It took the reports from the answers to Prepare.* Those carry a rank, and two versions can share one. Now a Read follows
  the tags, and counts only from the start in which the tag was given. That is one more round, for write-backs alone.
- *It kept the promise in the swept mark, as the highest version swept.* The next abandoned write would overwrite it, and an
  old or empty disk would relearn a flag but no promise. Now marks are merged (`promise.rs`), and a promise that f+1 peers
  report is taken over. One peer's word is not enough, or a liar could stall readers through every server that restarts.

**What it costs.** A byte in each report. A server looks for promises only in a block that is flagged, in a Fetch, or in a
commit of an older generation. A write-back takes four rounds (Prepare, Read, Commit, and the read again) where it took
two, goes block by block, and comes before a sub-block write too. We have not measured speed. And there is a new stall: if
the holder dies in just this race, a reader cannot tell whether the write-back is open, and waits for the next holder.

**What it gave back.** A holder's reads had shared a local lock, so as not to report a B that a write-back then undid. Now
the write-back gives way to them as to anyone, and reads take no lock. The story of that bug expected A where B had surfaced
before the write-back was prepared. It now plays both orders, and expects B in that one and A in the other.

**The simulator** no longer excuses A, B, A, and a new ambush plays the race, with deaths, sweeps and old disks. It excuses a
stall only if every open call is a non-exclusive read of a block with such a write-back, and the call must then end once a
holder has read the block or somebody has written it.

| runs in which | 40,000 at 4+2 | 20,000 at 8+4 |
|---|---|---|
| a check failed | 0 | 0 |
| a member contested a version | 1,751 | 977 |
| a write-back was given up for another | 735 | 360 |
| a read waited for a holder | 46 | 35 |

| rule taken out | seeds of 5,000 that catch it |
|---|---|
| the condition | 55 |
| contests in the first vote; in later reports; in a Fetch; in a Commit | 19; 24; 25; 28 |
| a later generation contests | 12 |
| writing back before a sub-block write | 25 |
| the holder's exemption | 0, until it was taken out of the first vote too; then 112 of 8,000 |
| relearning promises | 0, until the ambush ordered a check after each old disk; then 5 of 8,000 |

Merging marks is kept by a story, `a_promise_outlasts_its_sweep_under_a_later_write`, which fails without it.

## A source is a holder too

m unflagged reports leave 3f servers that may hold a dead write, one too few to rebuild it. A source makes m. No seed had
found that, but a story does: without the fix its holder reads A and then B. A member whose position has a source now does not
count as unflagged, and a member forgets its pulls when the sources are dropped.

With one source and nobody away, the other n−1 still settle a block. With more than 2f sources nothing does: every inherited
block is written back when it is first read, no block is reported as a hole, and a trim gives every block a version.

**Left as they are.** A move beside a rolled-back disk and f liars, and sources dropped on reports that are a second old.
Asking for a fresh check first would not cure the second: the reports of that check are a second old too.
