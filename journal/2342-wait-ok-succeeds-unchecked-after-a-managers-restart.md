# 2342: `status --wait-ok` succeeds without its check if the manager restarts meanwhile

**Found by** an independent test of the disks, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`wait_ok_succeeds_unchecked_after_a_managers_restart.py`

- **Kind:** other promise, and then a hang.
- **Promises:** P28, P104.
- **Trigger:** ordinary faults. s0 is cut off, and misses a write. While `--wait-ok` waits for it, the manager restarts. The command succeeds although s0 lacks the segment, and without two other servers the holder cannot read it. The window lasts until the holder's next commit.
- **Cause:** the check lives in the manager's memory. `crates/control/src/client.rs:883-901` keeps its number across the restart, and `crates/manager/src/manager.rs:978` never compares that number, which is the term, with its own. The new manager also notes no absence for a server that it has not heard before (line 1056).
- **Shown:** 4 of 4. Control: 0 of 3.
- **Fix:** begin a new check when the number is not the present term. A failover on etcd should have the same hole.

**Test.** `lab/reproducers/finds/disks/wait_ok_succeeds_unchecked_after_a_managers_restart.py`, which is expected to fail.
