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

RESULTS

## What the power cuts found

The cuts change each server's `capacity_bytes` between starts. Two of the first three runs hung for good: a server whose limit had fallen refused parts that were within a quota, so the holder could neither pack nor commit.
A quota is a promise on which acknowledged writes already count, so no setting may take it back. A store now keeps what it had allocated, and the manager wins that back as it does for a neighbour's need.

**Wrong guess.** That the simulator and the aimed tests had left little for the real checks to find. In the two hours after they first ran, the real checks and three reviews found more than forty bugs, among them two ways to lose an acknowledged write
([1610](1610-the-promises-on-the-second-engine.md), [1680](1680-review-of-the-protocol.md)). Most of the reviews' findings in the protocol were in rules that were under an hour old.
