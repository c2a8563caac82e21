# 1040. N1040: a restore left a name with the older of two volumes

**How it showed.** On real processes, and in a test of the manager. After a back-up the admin deletes `v`, and makes another `v`, on which a guest runs. The manager is restored, and the gateway calls before the servers. The new volume was
then called `recovered-volume-ID`, though a node held it. If the deletion had not been confirmed, `v` even meant the old volume, with its old data, and the manual told the admin to delete the one that was called `recovered-volume-ID`.

**Cause.** A proof restored a name only if that was free just then.

**Fix.** During a recovery, a volume that the state lacked takes its name from an older volume. The admin must have deleted that one, or the name would not have been free. The older one is called `recovered-volume-ID` until its deletion turns up.
A volume that the state had, or that an earlier recovery has found, takes no name from another, since the admin may have given it with `rename`.

**Tests.** `lab/reproducers/name_used_again.py` and `a_restore_gives_a_name_to_the_last_volume_that_had_it` fail without the fix and pass with it. `an_old_grant_takes_no_name_that_the_admin_has_given_since` has the exception.

**Cost.** None.

**Not covered.** If the deletion was never confirmed, and no node proved the new volume before `resume`, the old one kept the name. That was [N1051](1051-a-name-stays-with-the-older-volume.md), whose fix has replaced this rule.
