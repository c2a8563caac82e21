# 2349: After Ctrl-C during `dev up --detach`, `dev down` misses a node and `dev up` always fails

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`dev_up_never_works_again_after_ctrl_c.py`

- **Kind:** other promise: P114. **Trigger:** Ctrl-C or a kill while the nodes start. The user must find the process and kill it.
- **Cause:** `crates/dev/src/process.rs:75` starts the node in its own session, and `:77` writes its pid file only afterwards. With `--detach`, `crates/stonework/src/dev.rs:139` sets no handler.
- **Seen:** 3 of 3, each at the first aimed attempt, and at least 3 of 60 signals at random times. Control: 0 of 3 (30 starts).
- **Fix:** let the child write the pid file before `exec`.

**Test.** `lab/reproducers/finds/upgrade/dev_up_never_works_again_after_ctrl_c.py`, which is expected to fail.
