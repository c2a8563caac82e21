# 2344: A guest that was moved as UPGRADING says gets I/O errors when its gateway restarts

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_moved_guest_loses_its_disk_when_the_gateway_restarts.py`

- **Kind:** other promise: P22 and P45, after P97. **Trigger:** plain use. Move a guest with the printed QMP commands, and later restart the gateway, as every package update asks.
- **Cause:** `docs/UPGRADING.md:63`. The `blockdev-add` has no `reconnect-delay`, so the guest silently loses the one that it was started with. GUESTS says always to set it.
  For the same reason a gateway's restart during the mirror fails the job.
- **Seen:** 4 of 4. Control (not moved): 0 of 4.
- **Fix:** add `"reconnect-delay": 86400`, also in `Qemu::add_volume` of `crates/stonework/tests/upgrade.rs`. The script reads the commands from the page.
  Lines 58 and 64 also show only TCP, which an installed gateway does not have.

**Test.** `lab/reproducers/finds/upgrade/a_moved_guest_loses_its_disk_when_the_gateway_restarts.py`, which is expected to fail.
