# 0163. H23: reads failed with EIO during a live migration

**How it showed.** `eio_in_takeover.py` migrates a volume back and forth under load. Without the fix, 32 reads failed in its 150th migration.

**Cause.** One worker had taken the volume over and listed blocks. Another still had the grant to read, admitted a queued read, found its block listed, and tried to rewrite it with that grant.

**Fix.** A thread that is still a standby ignores the close. Its plain read waits, since a group that has given its list has fenced the grant, and starts again when the thread catches up.

**Tests.** `a_thread_that_has_yet_to_hear_of_its_takeover_rewrites_nothing` plays the race without chance. It and `lab/reproducers/eio_in_takeover.py` fail without the fix and pass with it.

**Cost.** None.
