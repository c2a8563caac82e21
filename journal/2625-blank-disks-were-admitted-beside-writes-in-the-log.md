# 2625: Blank disks were admitted beside writes that were only in the log

**Found by** a model, when the script of [2624](2624-new-logs-were-made-on-blank-disks.md) still failed after that fix.

**How it showed.** Three servers started without their disks just after a new volume's first write. With the true disks back, they never finished rebuilding, and the write could not be read (P1, P67).

**Cause.** Blank disks wait only in a group that has data, and a write in the log did not count. So they were admitted at once, and the holder committed to them.

**Fix.** A volume whose log has room counts as data.

**Cost.** More than f new disks also wait their ten minutes in a group whose only volumes are open and empty.

**What remains.** The script failed in every play before the fix, and once in 39 after it, in the same way. That play was not traced. By reading, two blank disks are admitted if the manager still takes the third server for up.
The holder can then commit to them, and the true disks lack that commit. The blank disks have it, so they should be kept until the health is `ok`.

**Tests.** `no_log_is_made_on_blank_disks_that_wait_for_admission`, and `lab/reproducers/finds/suspects/a_held_volume_never_opens_after_unmounted_disks_are_put_back.py`.
