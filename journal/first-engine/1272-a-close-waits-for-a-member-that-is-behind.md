# 1272. N1272: beside f silent members, a close waits for a member that is behind

**This is open.** No answer is wrong. It is a price of [the survey](1110-a-half-committed-write-outlasts-two-moves.md#the-fix).

**How it showed.** On real processes. One server is killed, paused or emptied, and misses the writes that fill a volume. Two seconds after it is back, f others are killed, and the gateway restarts. The table has the seconds until the
first write ends, on a machine with two to four times as much load as cores.

| case | without surveys | with them |
|---|---|---|
| 4+2, 2 GiB, killed | 0.8 | 4 to 8 |
| 4+2, 2 GiB, emptied | 1 | 4 |
| 4+2, 1 GiB, paused | 1 | 11 |
| 8+4, 1 GiB, killed | 0.4 | 4 to 7 |
| the same, with all nodes on two cores | 0.7 | 12 to 14 |

The first read ended within 5 s in each run, as an early read. If no other server is killed, the first write ends after 0.4 s at 4+2 and 1.2 s at 8+4.

**Cause.** Only m members have those versions. A survey lists 4,096 of them, and for the rest it waits until the member has adopted them. That time grows with what the member has missed of the volume, and all of that is read from
its peers' disks. For a terabyte it would be from half an hour to three hours, by these figures. f liars that deny what they hold have the same effect as the dead servers.

**Tests.** `a_volume_is_opened_beside_a_dead_member_and_one_that_is_far_behind` is expected to fail. Its member's rebuild throttle lets nothing through. `that_volume_is_opened_without_surveys` passes.

**What was tried.** [N1275](1275-a-waiting-survey-floods-its-peers.md) has made the wait shorter. A higher limit would not end it, since a list holds at most 160,000 blocks, and each must be rewritten.
A holder could be let write whole blocks before it has the lists. That needs a new argument, and was not tried.
