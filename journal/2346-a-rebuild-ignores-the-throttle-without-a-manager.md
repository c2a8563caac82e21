# 2346: A server that starts while no manager runs rebuilds with no throttle

**Found by** an independent test of the disks, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_rebuild_ignores_the_throttle_without_a_manager.py`

- **Kind:** other promise. **Promise:** P70. **Trigger:** ordinary faults.
- **Cause:** `crates/member/src/pace.rs:49` starts with no limit, and only orders set one (`crates/member/src/member.rs:234`).
- **Shown:** 3 of 3, with at least 12 MiB a second at a throttle of 1M. Control: 0 of 3. **Fix:** keep the limit in the standing row.

**Test.** `lab/reproducers/finds/disks/a_rebuild_ignores_the_throttle_without_a_manager.py`, which is expected to fail.
