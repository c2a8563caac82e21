# 1051. N1051: after a restore, a name can stay with a volume that the admin had deleted

**Open.** It is what is left of [N1040](1040-a-restore-gave-a-name-to-the-older-volume.md).

**How it shows.** After a back-up the admin deletes `v`, which too few servers confirm, and makes another `v`. The manager is restored, and no host proves the new volume before `resume`. `v` then means the old volume, with its old data.
The new one is whole, its host keeps it, and it is called `recovered-volume-ID`. A host that is given `v` gets the old data.

**Cause.** Only a grant carries a volume's name.

**Why it is not fixed.** A proof that comes after `resume` could take the name, but the admin may by then have attached the old volume by that name, or have given it the name with `rename`. Nor would that help a volume that nobody holds.
The cure is a name in each volume's signed record, which changes the format at every node. That was not tried.

**What to do.** `resume` lists the volumes that have lost their names. Look at those before you attach anything ([the manual](../docs/MANAGER.md#restoring)).

**Test.** `a_restore_gives_a_name_to_its_last_volume_though_the_host_calls_late` is expected to fail.
