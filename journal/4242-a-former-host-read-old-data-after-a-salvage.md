# 4242: A former host read old data after a salvage

**Found by** an independent test of suspected losses, by a model.

**How it showed.** A host and three members of its log were cut off from the rest. The admin salvaged the volume, and another host wrote. The first host's guest then read the old value.

**Cause.** A read needs 2f+1 members to call the log open, and a salvage may leave that many without the fence.

| option | verdict |
|---|---|
| Every read needs 4f members | Not built. It needs no clock, but costs each read another request. |
| A lease from the manager | Not built. Reads must go on without a manager (P43). |
| Refuse a salvage until the former host has been heard | Not built. A salvage is for the fire that has taken the host too, and the manager cannot tell that from a cut. It would come down to one more word of the admin's. |
| **A lease from 4f members** | Built. |

**The fix.** A read also needs 4f members to have known of no fence within the last 4 s. A closer without more than 2f members waits for 6 s after the others have stored the fence.
A member that has restarted and is not admitted counts for the lease, since it would tell of a fence, so three restarts without a manager stop no reads.

**The cost.** One round to all members, for the first read after each 4 s. That read waits for four answers in place of three. A guest with more than 2f silent members now stops reading, where it could go on from memory or from other servers. The salvage takes 6 s longer.

**No fix exists for 4f or more lost members.** Take a host that reaches 4f members and nothing else. Either the other 2f and the manager are dead, and P19 and P43 demand that it reads. Or they are cut off, an admin has salvaged the volume, and it must not.
It gets the same messages in both cases, for any length of time. The other side in turn cannot tell that cut from the death of the host and those members, where P411 demands the salvage. One of the three promises would have to go.

**Also left.** The reader of a shared log without room needs only 2f+1 answers, and has no lease. A holder's first lease runs from when it gets its record, so an answer of the manager that is delayed past a whole salvage defeats it for 4 s.

**Tests.** `a_former_host_reads_nothing_from_the_three_members_that_a_salvage_has_left_out`, with the mutant `reads_in_isolation`. The same with four members is expected to fail.
`a_salvage_without_three_members_that_seem_dead_outlasts_the_holders_lease` catches `salvages_within_lease`. It checks only the wait, since no simulated server seems dead to one host and answers another.
