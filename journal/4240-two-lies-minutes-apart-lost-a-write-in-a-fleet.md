# 4240: Two lies minutes apart lost a write in a fleet

**Found by** an independent test of the operator's tools, by a model. [3860](3860-the-promises-of-0-3-0.md) had foreseen it.

**How it showed.** With 12,000 volumes, one server dropped a write while another was silent for 0.3 s. 70 s later a third denied it in a close while a fourth was paused. The guest read the old value for good.

**Cause.** Servers repair only what is committed, and a fleet's manager puts commits off for up to ten minutes. So the first lie still counted.

| option | verdict |
|---|---|
| A commit each minute | Not built. 40,000 volumes make 667 a second, which was all that the manager managed. |
| Put a commit off only if all t members have acknowledged | Not built. A liar acknowledges too, so it outlasts one more lie and not any number. One dead rack would bring the commits back. |
| Only pack each minute | The mutants `recheck_repeats_nothing` and `recheck_ignores_parts` are this. It saves small writes, and loses a trim or a large write. |
| One request for a digest of all that a member has uncommitted | Not built. It is cheaper, but needs a new format, and so would not work beside 0.3.0's servers. |
| **A recheck** | Built. |

**The fix.** In each minute without a commit, the holder packs, appends each earlier notice again, and asks each member for one leaf of each uncommitted part. That gives all of it the quorums of a new write.
If a part is short, or 5 s pass, or there are over 128 notices and parts, it commits at once. It does all of this in every minute, since a server may also drop what it has had for long. Up to 6,000 volumes none of this runs.

**The cost,** by calculation and not measured, for 40,000 volumes at 16+4 on 600 servers. A timer of 315 s has five rechecks.

| each guest writes | parts and notices in an average recheck | for each server and second |
|---|---|---|
| one block for each commit | 1 and 1 | 21 reads of 4 KiB and 13 appends |
| the target's 22 blocks a second | about 12 and 2 | about 250 background reads and 25 appends, beside 500 guests' reads and 18,000 appends |

A slow guest's packs also take up to one more part in each minute. The manager gets no more commits unless a part is short, a recheck is late, or a volume has over 128 items. In a fleet so overloaded that rechecks are late, its commits come each minute again.

**What is left.** Lies within one minute count together, in a cluster of any size. A commit that waits for an absent manager leaves an idle guest's writes unchecked, as it always has.

**Tests.** The stories in `lies_in_turn.rs`, with the mutants `no_recheck`, `recheck_repeats_nothing` and `recheck_ignores_parts`.
