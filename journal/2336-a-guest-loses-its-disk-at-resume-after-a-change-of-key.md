# 2336: A guest loses its disk at `resume`, after its gateway's key was changed

**Found by** an independent test of the manager and its restores, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_guest_loses_its_disk_at_resume_after_a_change_of_key.py`. **Other promise, as in 4.** P85. **Ordinary fault.**

- **Trigger.** After the back-up the gateway gets a new key and one more attachment. It reaches the restored manager before any server's heartbeat does.
- **Cause.** The claim of the new attachment registers the key as `recovered-node-…` (`crates/manager/src/claims.rs:141-144`). The old attachment stays in the index of the old name, also if it is claimed, since `set_attachment`
  unindexes only the new entry's node (`crates/manager/src/registry/attachments.rs:276-287`). `resume` removes the old name, and so detaches it (`crates/manager/src/recovery.rs:321-327`).
- **Showed** 3 of 3 with the servers 3 s late; 0 of 9 with the order left to chance. Control: 0 of 3.
- **Fix.** Put such a claim off until the revocations are known, and unindex the old entry's node.

**Test.** `lab/reproducers/finds/manager/a_guest_loses_its_disk_at_resume_after_a_change_of_key.py`, which is expected to fail.
