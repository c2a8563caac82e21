# 4092: A tenant passed its quota through the back-ups' snapshots

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** A token attached each `for-backup-` snapshot, and so kept ten times its quota. A clone of one passed the quota too.

**The cause.** Those snapshots count against no quota, but only taking one was forbidden.

**The fix.** A tenant cannot take, attach, clone, roll back to or delete a snapshot of a back-up, an export or an import, nor detach the copy that reads it. It may still end an attachment that it had made before.

**The cost.** An admin must clean up after a failed import into a tenant's volume.

**The test.** `a_tenant_can_do_nothing_with_a_back_ups_snapshot`.
