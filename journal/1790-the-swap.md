# 1790. The swap

**The problem.** [The first attempt](1690-a-whole-tree-before-the-swap.md) had failed three checks, and snapshots, clones and the API all change the same files.

| option | verdict |
|---|---|
| Check, swap, and only then build on it | The checks take an hour, and would say nothing of what is built afterwards. |
| **Swap on a branch, check that branch, and merge it only if no check shows a lost write, a wrong answer or a stall** | Chosen. So the commit that swaps, fdf41da2, comes before the fixes that its checks called for. |

## The candidates

| | fdf41da2 | f6d120f3 | c7969a9f, with the new features |
|---|---|---|---|
| the promises ([1770](1770-the-promises-of-snapshots-and-two-candidates.md)) | **a wrong answer** | **reads collapsed under overload** | **an old copy of the manager cut a guest off** |
| fresh seeds | 900,000: one false ENOSPC | 870,000 passed; stopped | a million passed: 600,000 sole, 250,000 shared, 150,000 with clones |
| 100 power cuts | not run | held | held |
| torture at 4+2 and 8+4 | not run | stopped after 43 minutes, with clean histories | an hour each, still running when this was written |
| small writes; small reads, over 1c2f3c5 | 1.9 to 2.5; 3.0 to 3.6 | | 1.8 to 3.2; 2.9 to 3.7 |
| the main load's I/Os for a CPU-second | 0.93, 0.89, 0.93 | | 1.01, 0.92, 0.85 |

8ee35916, just before the last, gave 1.02, 1.02 and 0.91. We took the median of those six, 0.96, for about the same CPU. It does not show that the two are level.

c4c47bc7 adds the CSI driver, one condition in the manager's claims and a counter in the scrub. Only the check of the promises is repeated on it.

## What they found

**A write took effect twice.** A gateway tries a write again for as long as it is refused as full. But a sharer's large write can be refused between two logs, half done, and the next attempt undid what others had written there meanwhile.
The simulator has no gateway, and the audit met it in one run of two.

| option | verdict |
|---|---|
| Fail such a write at once | A passing lack of room would pause a guest. |
| Wait inside the volume | It would need the gateway's patience, and its knowledge of clients that have gone. |
| **The attempts share a record of the bytes that are done** | Chosen. A review then found [three cases that it missed](1780-a-review-of-snapshots-and-clones.md). |

**Reads collapsed.** With 768 large reads on slow links, about 550 got no answer in 40 s. Each was sent again, given up after 5 s, and begun afresh at the end of the same queue.

| option | verdict |
|---|---|
| A window of bytes in flight | Not built. One that is wide enough for fast links lets the first wave collapse, and a stalled group would use it up. |
| A deadline that doubles | Not built. The copies would still fill the queue. |
| **No resend while the server answers earlier requests; no giving up while more than f awaited servers answer at all** | Chosen. All 768 end in 22 s, and f liars cannot hold a read. |

**Wrong guess.** That seed 5881083578 was a stall of the product. The simulator's own reader was waiting for a snapshot that had been deleted.

## Changed checks

[1705](1705-the-last-findings-of-two-reviews.md), [1770](1770-the-promises-of-snapshots-and-two-candidates.md) and [1785](1785-a-review-of-the-api-and-the-operators-commands.md) have the others.

| check | change |
|---|---|
| torture | A connection dates from before its handshake. Both runs of f6d120f3 had counted drops against the product that came 5 and 30 ms after their own kill of the gateway. |
| `reserve_used_up.py volumes` | The manager now refuses attachments past a gateway's limit, so those are standbys. |
| a repeated `node remove` | It exits with 3, for "done already". |
| the benchmark against a failing nbdkit | Each client has its own, since nbdkit aborted when the first hung up. |
| the mutant `never_recounts_pins` | Its story had stopped catching it, for a reason that was not sought. Another story does. |
