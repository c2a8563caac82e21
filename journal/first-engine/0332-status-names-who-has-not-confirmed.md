# 0332. N332: `status` blamed a correct server for a liar's silence

**How it showed,** by reading. A liar that withholds its confirmation keeps a peer [unconfirmed](0200-unconfirmed-beside-a-dead-peer.md). `status` named only that peer, so an admin
would have replaced the wrong server, and the next one would have waited too.

**Fix.** A member reports whose confirmations it lacks, and `status` adds "and says that s3 did not". That is the member's word and no accusation, since either of the two may lie.

**Test.** `a_peer_that_withholds_its_confirmation_is_named`, in the manager.

**Cost.** Four more bytes for each group in a heartbeat (`GroupStatus::unconfirmed_by`).
