# 2625: Blank disks were admitted beside writes that were only in the log

**Found by** a model, when the script of [2624](2624-new-logs-were-made-on-blank-disks.md) still failed after that fix.

**How it showed.** Three servers started without their disks just after a new volume's first write. With the true disks back, they never finished rebuilding, and the write could not be read (P1, P67).

**Cause.** Blank disks wait only in a group that has data, and a write in the log did not count. So they were admitted at once, and the holder committed to them.

**Fix.** A volume whose log has room counts as data.

**Cost.** More than f new disks also wait their ten minutes in a group whose only volumes are open and empty.

**A second cause.** The script still failed once in 39 plays, and that play was not traced. Two blank disks were admitted if the manager still took the third server for up, and the holder could then commit to them.
A deterministic test shows that, and so did real processes with the third server paused. So the members that could rebuild a blank disk now count only if they have spoken since it came. That keeps a second blank disk waiting for one more round of reports.

The script passed 80 plays even before this second fix, so it cannot show that the cause was this one. It stays marked as a race of [2624](2624-new-logs-were-made-on-blank-disks.md).

**Tests.** `no_log_is_made_on_blank_disks_that_wait_for_admission`, `a_server_whose_death_is_unnoticed_lets_no_further_blank_disk_in`, and `lab/reproducers/finds/suspects/a_held_volume_never_opens_after_unmounted_disks_are_put_back.py`.
