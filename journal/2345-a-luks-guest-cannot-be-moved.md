# 2345: A guest on GUESTS' LUKS set-up cannot be moved while it runs

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_luks_guest_cannot_be_moved.py`

- **Kind:** other promise: P97. **Trigger:** plain use. From the guest's disk, the mirror fails with "different sizes". From the NBD node under it, QEMU 7.2 says "Need a root block node".
- **Cause:** `docs/UPGRADING.md:60` assumes a raw guest. By reasoning, and not tried: an operator who answers the error by matching the size gets a copy in plain text.
- **Seen:** 3 of 3. Control (raw): 0 of 3.
- **Fix:** say to format the new volume with LUKS, and to mirror onto a `luks` node above it. The script has today's steps built in, and must then follow.

**Test.** `lab/reproducers/finds/upgrade/a_luks_guest_cannot_be_moved.py`, which is expected to fail.
