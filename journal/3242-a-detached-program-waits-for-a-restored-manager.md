# 3242: A detached program waits for a restored manager

**Found by** an independent test, by a model. The simulator excuses the calls of a host whose claim was refused. Without that excuse, 6 of 2,000 shared seeds stalled, and none of 2,000 in sole mode.

**How it shows.** A holder is detached and does not hear of it. The volume's epoch of grants then ends, as at the first detach after a restore, and the manager recovers again. Nobody else has opened the volume.
The holder's next call should fail as fenced. It waits until an admin next attaches or detaches the volume. Nothing is lost.

**Cause.** The holder's claim has a proof, which is older than the epoch, so the manager refuses it. Its petition has none. The manager cannot tell that from the petition of a host that has yet to claim, and answers `Unavailable`.

A gateway ends every attachment that its list lacks after the claims, so guests are not affected. The library waits for a petition's verdict, as the simulator's hosts do. We have read that in `client/src/watch.rs`, and have not tried it on real processes.

**Open.** The library could end an attachment whose claim was refused, as the gateway does.

**Test.** `a_detached_holder_whose_claim_is_refused_gets_an_error`, which is expected to fail.
