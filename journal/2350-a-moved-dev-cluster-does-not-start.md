# 2350: A dev cluster that was moved to another disk does not start, and its hint cannot be followed

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_moved_dev_cluster_does_not_start.py`

- **Kind:** other promise: P114. **Trigger:** plain use. `vol0` is detached, as after an import or export, and the directory is copied. `dev up` says to run `manager confirm`, but has just stopped the manager again.
- **Cause:** the attachment at `crates/dev/src/cluster.rs:381` is refused for the doubted name, and `:342` then stops all nodes.
- **Seen:** 3 of 3. Control: 0 of 3.
- **Fix:** let `dev up` confirm its own volume, or leave the nodes running. The same line fails `dev up` after `revoke gateway-0`.

**Test.** `lab/reproducers/finds/upgrade/a_moved_dev_cluster_does_not_start.py`, which is expected to fail.
