# 2824: A restore just after a change of key takes the guests' disks

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it shows.** A gateway changes its key, and the manager is lost before the gateway's next contact. The restore removes the node and detaches its volumes, though the back-up has them (P85).
No data is lost. The gateway must join again, and its guests need new URIs.

**Cause.** The gateway's proofs name its old key, so it claims nothing. The manager relearns the old key's revocation, which does not name the new one, and `resume` removes a node whose key is revoked.

**Open.** No fix has been tried. Nothing signed ties the new key to the node, and to believe its word would let any key take the attachments. A cure has `join` return such a proof, which changes the control protocol.
Until then, make a back-up after a change of key.

**Test.** `lab/reproducers/finds/operator/a_restore_just_after_a_change_of_key_takes_the_guests_disks.py`, which is expected to fail.
