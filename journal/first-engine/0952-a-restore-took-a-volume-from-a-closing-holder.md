# 0952. N952: a restore took a volume from a holder whose close was unfinished

**How it showed.** On real processes. A gateway restarts while half of the servers are away, and the manager is then restored from a back-up that lacks the attachment. The gateway dropped the volume, and its guest's URI was gone.
No data was lost, and there were never two holders.

**Cause.** A restored manager asks for the proofs of the attachments that a watch names, and a watch names only those that are ready.

**Fix.** Before a gateway drops a live attachment that its watch has not named, it offers the proof. The manager judges that as it does any other.

**Test.** `lab/reproducers/restore_before_a_close.py` fails without the fix and passes with it.

**Cost.** One more request, when a volume is detached before it is ready.
