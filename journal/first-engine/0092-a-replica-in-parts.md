# A member's replica in parts

## The problem

`GroupReplica` had its `impl` reopened in ten files, and `Member` in two. Rejoining, anti-entropy, resync and
reconstruction each had a struct, but their logic was in methods of the replica, which could touch every field of all the
others. So the order of the steps after a restart was written down nowhere, and no step could be tested without a
simulated cluster. A Prepare's finished check travelled through a field of the shared context.

## The options

| option | verdict |
|---|---|
| one file with the whole `impl` | 3,000 lines, and every field still in reach of every rule |
| each part returns a list of messages and changes, and touches nothing | a resync reads each block's record after changing it, and what it does next depends on whether a commit repair could begin. It would need a copy of both |
| **each part owns its state, is lent what it reads, and returns what happened** | chosen |

The others were weighed on paper, and only the last was built.

## The choice

`Rejoin`, `AntiEntropy`, `Resyncs`, `Reconstructions`, `CommitRepairs`, `Handover` and `CatchUp` each have their `impl`
in one file. They share `Membership`, which addresses the peers. The replica's fields are private. It routes responses and
ticks, and passes one part's result to the next; the header of `replica.rs` follows a restart and a replacement through
them. `Admission` owns the groups' records and the grants, and `serve.rs` works through the replica's methods. No files in
`member/` import each other in a circle.

Two compromises remain. A resync is lent `CatchUp`, `Handover` and `CommitRepairs` to change, for the reason in the table.
And the parts that read the store or send requests still take the whole `MemberContext`. Its queues and the rebuild
throttle are private now, but its version table is not. So the unit tests cover all of `Rejoin`'s decisions but only the
pure rules of the other parts, and the simulator covers the rest as before.

## That nothing changed

The digests of the simulator's traces are the same before and after, for 1,500 seeds at 4+2 and 40 at 8+4.

To keep them so, a tick of the reconstructions has two steps. The first ends those that have timed out, so that the replica
can respond to their Vouches, and only the second retransmits for the others.
