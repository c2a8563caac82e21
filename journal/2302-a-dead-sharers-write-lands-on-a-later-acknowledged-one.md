# 2302: A dead sharer's write lands on a write that began after its death

**Found by** an independent test of suspected losses, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_dead_sharers_write_lands_on_a_later_acknowledged_one.py`. **Lost data.** P78, and P1 if "newer" has its plain meaning. P2 holds, since the dead write never ended. **No server is faulty.**

- **Trigger:** an ordinary fault. A host dies with its entry at three members, of which one answers the survivor late. The survivor reads the old data, overwrites it, and reads its own. 35 s later the block has the dead host's data, on about half of the volumes.
  A cluster file system that fences by power-off and replays a journal does just that.
- **Cause:** `next_time` takes the k-th highest timestamp (`crates/log/src/shared.rs:103-122`), so both entries get the same one, and their digests decide. `claim` guards against exactly this, but only within one attachment (`crates/volume/src/handle.rs:273-286`).
- **Shown:** 4 of 4. **Control** (the dead host is detached first): 0 of 3.
- **Fix:** have the log closed when a writer's host is lost, and say in GUESTS that fencing must include `volume detach`. The (f+1)-th highest timestamp would also cover an entry at k correct members.

**Test.** `lab/reproducers/finds/suspects/a_dead_sharers_write_lands_on_a_later_acknowledged_one.py`, which is expected to fail.
