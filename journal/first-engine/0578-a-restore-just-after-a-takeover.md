# 0578. N578: a guest lost its disk in a restore just after its live migration

**How it showed.** A standby takes its volume over, and the manager is lost before the gateway's long poll has returned. The recovering manager refuses the gateway's proof, and the gateway closes the volume under its guest (P55).

**Cause.** The gateway proved the attachment with the grant of its last poll, which was the standby's and is fenced. The holder's grant had come on another thread.

**Fix.** It uses the grant with which it serves, as the library does.

**Test.** `lab/reproducers/restore_after_takeover.py` fails without the fix and passes with it.

**Cost.** None.
