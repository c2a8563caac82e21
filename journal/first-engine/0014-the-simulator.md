# The simulator

**Problem.** The model had shown one block to be safe with ideal cryptography. The code adds runs, timers, disks, catching up
and membership, some of which had been argued only on paper.

| question | chosen, and why |
|---|---|
| what runs | the real `Member`, `Client` and disk layer, with real seals, tags and wire format. Only the network, the disk and the manager are models |
| the liars | not a real member with some answers changed, which could tell only lies near the truth. They keep no state, know every message ever sent, and draw a temper for each run |
| the faults | each seed turns a few kinds on, so that they are not drowned by the rest; some begin with an ambush ([0015](0015-teeth.md)) |
| curve operations | n² key agreements at each start and a signature check for each record would, by estimate, cost as much as all the rest. `map` has a memory of them that a thread must ask for. A cargo feature would have leaked into the product's build |

A seed at 4+2 costs about 4 to 8 ms of a core, and one at 8+4 four times that.

**The first run** of 10,000 seeds against the untested protocol had 171 failures. The real ones are in
[0020](0020-bugs-found.md). Three checks were wrong, and were changed:

- "No member commits a version that was never opened" is false: a tag also says "I have committed a higher one", so a member that
  lags can be led to any lower version. It now holds for the newest committed version.
- A committed trim needs no piece, and now counts as held.
- The piece that a lost record named stays on the disk until the next start. After rot, only versions above the committed one must be gone.

A fourth came out only at seed 1,038,250. A lying writer chose a stamp below that of a write which had just ended, and a read
that had begun before both returned the lie. Later reads returned the correct write. That is linearizable only if a faulty
client's write may take effect before it was sent, and no promise says otherwise. The check now dates a lie from the oldest call that is open.

**A limit of the design.** A holder's write-back is a write that nobody asked for. A read-only client can see a deposed
host's unacknowledged write, and then the old value again. The history is first checked whole; if it fails, such reads alone are
set aside, and the run is counted. (Since [0026](0026-the-write-back.md) that is fixed, and a violation.) With f liars, a run does not roll a disk back during a move either: the newcomer and the old
disk could catch up from each other.

**A million seeds**, at 88e5cf1: 950,000 at 4+2 and 50,000 at 8+4, in 10 minutes on 16 threads of a busy machine. No wrong
answer, and two stalls at 4+2: both are fixed since, and the million has not been run again. Runs in which:

| | 4+2 | 8+4 |
|---|---|---|
| a writer restamped | 259,454 | 13,602 |
| a read returned a dead host's write; a lying client's | 40,027; 37,946 | 1,709; 1,603 |
| a piece was served with the true hash list | 4,271 | 317 |
| a version was swept | 333,509 | 17,091 |
| a holder wrote a block back | 148,325 | 7,889 |
| … over a write that an onlooker had read | 34 | 1 |
| a crash lost unsynced changes | 64,526 | 4,312 |
| a disk came back old; empty; or rotted | 281,013; 115,613; 104,292 | 14,718; 6,134; 5,577 |
| a member was replaced; by a liar; by a former member | 259,519; 16,081; 56,897 | 13,850; 1,032; 3,113 |
| there were more than f faults; and a call stalled | 293,003; 1,025 | 15,296; 21 |

The next 230,000 seeds at 4+2 found two more bugs in rejoining, and the fourth wrong check. The 80,000 after those fixes were
clean. So failures still come at about one in 100,000 new seeds, most of them around moves.

**Not simulated.** More than one group or volume, surveys of more than a page, resizing and deleting, an attachment on several
threads, and the real store, links and manager.
