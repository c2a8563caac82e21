# 4162: A lying reader took the holder's disk

**Found by** an independent test with a lying host, by a model.

**How it showed.** A host with a read-only attachment sent two petitions. The holder's gateway closed the volume, and refused new connections as if it had been detached.

**The cause.** A record ends a process by listing its claim's id, which was the lower half of an incarnation that the process chooses. `ClaimAndOpen` puts that incarnation into the record, where every reader sees it. The reader claimed its own attachment with it, and then replaced that claim, so the record listed the holder's id.

**The fix.** A process now derives the lower half from its key and the upper half, and sets four bits that say so. The manager takes a claim with those bits only from the key that it belongs to. A liar would need about 2^60 hashes to match another's id.
A gateway of 0.3.0 draws all bits at random. One in eight of its claims has those bits by chance and is not taken, and its loop draws again. To protect such a holder, the manager also refuses the id of the writer's claim, and that of the record's user. That check can go with format 11.

| option | why not |
|---|---|
| An id that is a hash of the attachment and the incarnation, as the tester proposed | Gateways of 0.3.0 look for the old id, so it would have to wait for the switch |
| Only refusing the ids of other attachments' claims | A restored manager does not know the claim, and the record loses it when the holder opens the volume again. The first test plays that |
| An opening with an incarnation of its own, which keeps the claim secret | It needs a new field, and leaves the claims public that were made under an old manager |

**The cost.** One hash for each claim, and no format. A holder of 0.3.0 is still exposed under a manager that was restored from before its claim, if it has opened the volume again since.

**The tests.** `no_reader_ends_a_holder_whose_claim_the_manager_has_forgotten` and `no_reader_ends_a_holder_of_the_last_release`, each with a mutant.
