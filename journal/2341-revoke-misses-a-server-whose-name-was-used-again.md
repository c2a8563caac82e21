# 2341: After a restore, `revoke s0` succeeds and leaves s0 in every group

**Found by** an independent test of the manager and its restores, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`revoke_misses_a_server_whose_name_was_used_again.py`. **Security, minor.** P86, P104. **Plain use, and the loss of the manager.**

- **Trigger.** After the back-up a dead s0 is removed, and its successor joins under the same name.
- **Cause.** The dead one gets the name back, and the live one becomes `recovered-server-8` (`crates/manager/src/registry/relearning.rs:90`). `resume` does print that, but not that `s0` now means another server.
- **Showed** 3 of 3. Control: 0 of 3. **Fix.** As for volumes: a name that two bear means neither, or the later id.

**Test.** `lab/reproducers/finds/manager/revoke_misses_a_server_whose_name_was_used_again.py`, which is expected to fail.
