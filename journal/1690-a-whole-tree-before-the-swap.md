# 1690. A whole tree before the swap

**The problem.** The second engine replaces the first in one commit, and only after long checks. But those checks were written for the first engine, and many link its crates or speak its wire.
Until now they had reached the new binary only through the environment, which served 120 tests and none of the judges.

| option | verdict |
|---|---|
| Teach each check both engines | Every fault and every metric twice, and all of it deleted again at the swap. |
| Swap on a branch, and adapt the checks there | If a check fails, nothing can be merged. |
| **Make `next/` a whole repository, with its own lab, tasks and documents** | Chosen. The swap deletes the rest and moves that folder up, and its diff then shows every changed check. |

The cost is that CI runs two whole suites until the swap. The swap itself was rehearsed twice in a scratch clone, with the tests run on the result.

**The tests of the upgrade** need the command of release 0.1. A stored binary would be large and unreadable, and a fake would test nothing. So they build it from the git history.

## The first attempt, at 24cdab4e

| condition | result |
|---|---|
| an hour of torture at 4+2 | Held: seed 291221723, 619 rounds, 8.3 million calls, the slowest in 9.3 s. |
| the same at 8+4 | Held: seed 2378513391, 468 rounds, 6.8 million calls, the slowest in 13.4 s. |
| 100 power cuts | Held: 40 plain, and 15 each at 8+4, after errors, with garbling and amid moves. |
| the check of the promises | **Failed,** with no wrong answer. A joiner was called in sync too early, and a read on full disks timed out. |
| a million fresh seeds | **Failed.** The third search, at 1b640482 and after the fixes from the first two, had one stall: seed 5881083578. |
| the main load's CPU | **Missed:** 0.86 and 0.90 of release 0.1's I/Os for a CPU-second. |

Torture had its disks in memory, and the machine's load was 100 to 300. An earlier half hour at 4+2 (a4913192, seed 2190389109) broke no promise but had a call of 122 s, whose logs were not kept.

So the engines were not swapped.

## What the power cuts found

The cuts change each server's `capacity_bytes` between starts. Two of the first three runs hung for good: a server whose limit had fallen refused parts that were within a quota, so the holder could neither pack nor commit.
A quota is a promise on which acknowledged writes already count, so no setting may take it back. A store now keeps what it had allocated, and the manager wins that back as it does for a neighbour's need.

**Wrong guess.** That the simulator and the aimed tests had left little for the real checks to find. The real checks and three reviews found more than forty bugs, among them several ways to lose an acknowledged write
([1610](1610-the-promises-on-the-second-engine.md), [1680](1680-review-of-the-protocol.md)). Most of the reviews' findings in the protocol were in rules that were under an hour old.
