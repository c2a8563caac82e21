# 2304: A name means an older volume

**Found by** an independent test of suspected losses, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_name_means_an_older_volume_after_two_rollbacks.py`. **Wrong answer,** by name; each volume keeps its own data. **No server is faulty.**

- **Trigger:** two rollbacks to different snapshots, whose managers hear no server in common. `attach v` succeeds, and the guest reads the older volume. The documents admit it.
- **Cause:** a snapshot passes for a restart (`crates/manager/src/origin.rs`). **Shown:** 4 of 4. **Control** (copies, which are noticed): 0 of 3.

**Test.** `lab/reproducers/finds/suspects/a_name_means_an_older_volume_after_two_rollbacks.py`, which is expected to fail.
