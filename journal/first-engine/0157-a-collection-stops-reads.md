# 0157. H17: a collection stops all reads of a shared volume

**How it showed.** The steward fences a volume's readers and sharers before it closes a generation. Their reads need m members, and its close needs m+f. There were three ways to a close that could not end.

1. A sharer said that it had used up its generation, while two servers of one group were down. The manager obeyed at once.
2. One server is dead. Another answers the manager's roll calls and no client, and reports garbage.
3. 2f servers go down just after a collection's roll call, or are down when a sharer is detached.

**The first** is cured in the manager: a close that a writer asks for waits until m+f members of every group serve
(`no_sharer_can_have_the_readers_fenced_while_a_close_is_impossible`).

**The others: reads go on during a close.** The volume's record *spares* the fenced grants of the readers and sharers that stay attached. After 200 ms without a new grant, such a client reads by an early read:
m members must report the version twice more, with nothing pending. Members refuse a spared grant an ordinary Read, so no client reads on without knowing of the fence. [0165](0165-sharers-without-a-manager.md) has the writes.

**That alone gives a wrong answer.** The steward reads A. A liar then commits a dead writer's B everywhere, so that nothing is pending, and the reader returns B. Then the steward's Prepare of A arrives. So the
steward first *claims* the block, by preparing a placeholder at m+f members, and only then reads it.

**Why it is safe.** Once a claim is complete, only f members without it and f liars can report nothing pending, and 2f < m. A member that joins or loses its disk takes a placeholder. So if the check succeeds, every
claim whose rewrite is still to come was incomplete when the check began. The version was complete by then, and the steward reads it or a higher one. A rewrite that is already prepared is pending itself. And the check shows, as for
a holder, that no dead write can appear later, since it counts only members [in the reader's generation](0620-a-spared-read-counted-unfenced-members.md). A holder's close makes no claims, so no grant is spared beside an exclusive attachment, nor afterwards. Each record lists the grants anew from the attachments that the manager
has, so a restored manager spares nobody to whom it would not give a new grant.

**Rejected.** To demand that all n members answer the roll call would put collection off beside one dead server, which the simulator rightly forbids. If the steward tried the servers first, a liar would fall silent afterwards.

**Tests.** `stuck_collection.py` and `close_beside_2f_dead.py` were expected to fail, and now pass at 8+2. At 4+2 they fail again, as [the price of N643](0643-a-former-liars-hidden-piece.md#what-it-costs). The stories are in `spared_grants::`, and the mutants are `steward_claims_nothing` and `spared_grants_read_freely`. For the manager:
`a_fence_spares_only_those_who_stay_and_nobody_once_there_has_been_a_holder`.

**Changed tests.** `the_steward_fences_no_sharer_for_a_collection_that_f_liars_could_hold_up` demanded that the sharer's grant stay at the fence. It now also accepts a spared grant, and `stuck_collection.py` shows that reads go on with that.

**Cost.** The volume's record has a new field, of up to 1 KiB, so the wire, the control protocol, the store and the manager's database (`meta 6`) all change. There is a new request, `SparedRead`. Each of the steward's rewrites takes one more
durable round. A read under a spared grant takes four rounds, and one that meets a write begins again after 3 s. Nothing was timed.

**What is left.**

- A block with an unfinished write, or with a claim, cannot be read until it is rewritten. `a_block_with_an_unfinished_write_is_read_while_the_close_is_stuck` is expected to fail, and 0165 shows why it must. Beside a dead member, a liar that lists blocks and then gives no
  tags can thus hold up as many as the steward rewrites at a time, which is 2 MiB (`a_block_that_only_a_liar_has_listed_is_read_while_the_close_is_stuck`).
- In a group with sources, the check needs more than m members (`a_spared_reader_reads_beside_a_dead_member_and_two_sources`).
- Block status and the search of a trim wait for the close (`a_spared_reader_gets_a_block_status_while_the_close_is_stuck`, `a_spared_sharer_trims_without_the_manager`).
- Readers beside an exclusive attachment wait as before, and so do those beyond the first 128 (`a_reader_beside_a_new_holder_is_spared`, `the_129th_reader_is_spared`).

All those tests are expected to fail.

The health is `unavailable` during a stuck close ([0172](0172-ok-while-guests-hang.md)).
