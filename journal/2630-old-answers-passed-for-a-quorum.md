# 2630: Old answers passed for a quorum

**Found by** an independent test of the fix of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md), by a model, on real processes. That fix caused it.

**How it showed.** A change of logs was due beside two dead servers. Later a third died and one of the two came back, and the guest's reads stopped (P19).

**Cause.** The round that waits for quorums added up its answers for ever.

**Fix.** A round that has taken over half a second is repeated. The next may take five seconds, and that doubles, so slow servers still pass.

**Cost.** One more round after an outage, and on slow disks.

**Test.** `lab/reproducers/finds/suspects/old_answers_pass_for_a_quorum_and_a_guests_reads_stop.py`, also with `opening`.
