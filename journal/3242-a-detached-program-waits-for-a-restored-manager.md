# 3242: A detached program waits for a restored manager

**Found by** an independent test, by a model. The simulator excused the calls of a host whose claim was refused. Without that excuse, 6 of 2,000 shared seeds stalled, and none of 2,000 in sole mode.

**How it shows.** A holder is detached and does not hear of it. The volume's epoch of grants then ends, as at the first detach after a restore, and the manager recovers again. Nobody else has opened the volume.
The holder's next call should fail as fenced. It waits until an admin next attaches or detaches the volume. Nothing is lost.

**Cause.** The holder's claim has a proof, which is older than the epoch, so the manager refuses it. Its petition has none. The manager cannot tell that from the petition of a host that has yet to claim, and answers `Unavailable`.

A gateway ends every attachment that its list lacks after the claims, so guests are not affected. The library waited for a petition's verdict, as the simulator's hosts did. We have read that in `client/src/watch.rs`, and have not tried it on real processes.

**Fixed.** The library ends an attachment that it knew before a watch, and that the watch's list lacks. The watch has claimed it by then, so the manager has refused it. The gateway has the same rule.
The simulator's hosts still ignore a refused claim for as long as only servers are in their way, which keeps the fences under test. They end once the manager defers one of their petitions, and the excuse is gone.

**Test.** `a_detached_holder_whose_claim_is_refused_gets_an_error`. On real processes, every test that detaches a program's volume takes the new path, but none plays the two recoveries.
