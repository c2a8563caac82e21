# Comparing a full server

**Problem.** A comparison sums up afresh every extent that has changed, which reads its 16 pages. Each of a group's six
members made its own passes, at full speed. On a full server, scattered writes change most extents between any two.

**A scale model.** Six servers with 512 full extents, caches that hold under a third of the index, and a pause of 1 s between
passes, which is about a full server's 98 minutes for each extent. Scattered 4 KiB writes, on one disk and a busy machine.
Three runs of 4 s at 4,000 a second, one after the other, and one flat out.

| | no comparisons | before | after (`5c4eff6`) |
|---|--:|--:|--:|
| p50, ms | 1.8 to 2.1 | 25, 53, then 1,334 | 1.6 to 2.3 |
| p99.9, ms | 4.9 to 5.2 | 56, 227, then 1,811 | 19 to 23 |
| flat out, a second | 18,468 | 1,707 | 12,309 |
| share of each loop spent on comparing and mending | none | 46% | 7% |
| reads a second that a loop waited for, in all | none | 12,000 | none |

So it did break. The model overstates one thing: each extent is written thousands of times as often as on a full server, so
far more of them differ by a write in flight, and are mended.

| option | |
|---|---|
| a digest that is kept up at each commit | unsafe or too dear: [0019](0019-catching-up.md) |
| a digest for each page, in its chapter | would read 2 pages for 16, but changes the disk's format and the digest; not built |
| answering a peer slowly | pages would come far apart, and a liar's quick one would send all 256 extents to be mended; not built |
| **resting between rounds** | chosen: the asker knows whether it is in a hurry, and a round stays quick |
| **going in step** | chosen: one summing serves all six |

- Each block that a server sums up, for itself or for a peer, calls for 3 µs of rest, which is about ten times its cost. A
  routine round waits until the server has rested, for a minute at most. A first pass, a check and a handover never wait.
- A member that is asked for the page that its own pass needs next goes along, and so does one that is halfway to its next pass.
- Pages that were fetched for a summary counted as cold, and were evicted before their use. And a mend began without
  fetching its pages. Both made the loop wait for the disk.

**What it costs.** A pass over a full server on which everything has changed takes four hours, by arithmetic, and longer if
the members fall out of step. A missed write waits that long to be made good. A round of 256 extents is still a burst, which
is what remains in the tail.
