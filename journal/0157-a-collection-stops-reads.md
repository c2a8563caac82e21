# 0157. H17: a collection stops all reads of a shared volume

**How it showed.** The steward fences a volume's readers and sharers before it closes a generation. Their reads need m members, and its close needs m+f. There were two ways to make it begin a close that could not end.

1. A sharer said that it had used up its generation, while two servers of one group were down. The manager obeyed at once.
2. One server is dead. Another answers the manager's roll calls and no client, and reports garbage.

**Fixed: the first.** A close that a writer asks for now waits until m+f members of every group serve, as a collection always did. The test is
`no_sharer_can_have_the_readers_fenced_while_a_close_is_impossible`, which fails without the fix. It costs nothing, since that close could not have ended sooner.

**Open: the second.** `the_steward_fences_no_sharer_for_a_collection_that_f_liars_could_hold_up` and `stuck_collection.py` are expected to fail.

- To demand that all n members answer the roll call makes both pass. But then one dead server puts collection off for as long as it is away, which the simulator rightly forbids. It was not taken. No rule of
  the manager's can have both, since it cannot tell a liar that will ignore the steward from a correct server.
- The steward could try the servers before the fence moves. A liar would answer that too, and fall silent afterwards.
- The cure is to let readers go on during a close, under a grant with which they return a block only if m members report the same version and nothing pending. That changes the grant, both kinds of read and block
  status, and needs an argument of its own for sources. It has not been tried.

The health is now `unavailable` during such a wait ([0172](0172-ok-while-guests-hang.md)).

The same wait needs no liar if 2f servers go down just after a collection's roll call, or are down when a sharer is detached. The audit's `storms` met the first. `lab/reproducers/close_beside_2f_dead.py` plays the second,
and is expected to fail.
