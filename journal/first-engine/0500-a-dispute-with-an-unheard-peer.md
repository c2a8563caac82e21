# 0500. N500: a restarted member disputed the tags of a peer that it could not reach

**How it showed.** Member 0 restarts, and cannot reach member 1. Then another member dies. A sharer reaches all five that are left, and its write waited for as long as that link was cut.

**Cause.** A response with tags names the incarnations that its sender knows ([0401](0401-a-write-revealed-on-a-withdrawn-tag.md)). For a peer that it had not heard since its start, a member named the highest of all, since its disk may have forgotten a notice.

**Fix.** It names the later of the notice on its disk and the start that its other peers have passed on.

**Why that is enough.** The dispute matters only if that peer has caught up in a later incarnation. It then asked m members for listings, so at least m − 1 besides this one know of that start. This member has heard m of those n − 2 in rejoining. So
m − 2f + 1 of them know it, and without f liars that leaves f+1: two at 4+2, and three at 8+4. If this member lost its disk before that peer had caught up, both are among the f faults. Reports and acknowledgements are as they were.

**Holders now heed disputes too.** A standby's floor must reach a holder's revealed write ([0126](0126-a-standby-and-a-dead-holder.md)), as a sharer's must reach another's. With two disks lost in turn during one first round, it might not have.

**Tests.** `a_restarted_member_does_not_dispute_the_tag_of_a_peer_that_it_cannot_reach` fails with the old rule, which is the mutant `unheard_peers_are_disputed`. `nor_if_the_other_givers_have_forgotten_the_notice` catches `tags_ignore_learned_starts`.
`nor_does_a_holder_reveal_one_on_a_withdrawn_tag` is the holder's. The body of `no_write_is_revealed_on_a_tag_that_has_been_withdrawn` is now shared with those two, and is the same for it.

**Cost.** A holder whose only m+f tags are in dispute waits for a retransmission. No format changes.

**What is left.** With 2f members down as well, a read still waits for that link. So does a write, if the peer has changed its key since its last known start.
