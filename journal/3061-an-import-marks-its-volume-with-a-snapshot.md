# 3061: An import marks its volume with a snapshot

**Problem.** [A killed import left half an image](2821-a-killed-import-leaves-half-an-image-in-an-existing-volume.md) in a volume that looked like any other. So did a killed `import-diff`.

**Decision.** Before its first write, an import takes a snapshot named `unfinished-` and its ephemeral client's name. While a volume has such a snapshot, the manager lets only an import attach it, and takes no other snapshot of it.
A snapshot is in the signed record, so the mark outlasts a restore, and no format changes. A failed import rolls back to it.

With `--overwrite` and an input that needs no undoing, the volume is emptied first, by one entry of the log. The mark then keeps nothing, and the disks need no room for two images. An import that is killed between the two steps leaves an empty volume, unmarked.

| option | why not |
|---|---|
| A flag in the manager's database | A restore would forget it, and it gives nothing to roll back to. |
| One name, `unfinished-import`, for all imports | This was the first design. An import that is paused after its last write, and loses the volume to another, would wake and delete the other's mark. With a name each, an import deletes only its own mark and older ones. |
| The manager rolls back when it detaches a killed import | It would destroy data unasked, and after `--overwrite` would hand out an empty disk. |
| The next import rolls back first | That would undo an admin's own rollback to another snapshot. |

Only the import that holds a volume can take a mark. So no guest has written a marked volume, and a late rollback by an import that has lost the volume can undo only the work of imports. Once a later import has finished, the older mark is gone and that rollback fails.
An import succeeds only when the servers have confirmed the mark's deletion. Otherwise a restore could bring the mark back after a guest has used the volume, and invite a rollback.

**Checked** by killing 90 imports and `import-diff`s of 24 MiB with `--overwrite`, from files and pipes, at random moments. The volume was then refused 35 times, had its old data 50 times and the new 4 times, and was empty once. It never had a part of either.

**Cost.** An import into an existing volume waits for one snapshot and one deletion, and needs one of the 256 pins. An import with `--create` needs no mark, since its volume has no proper name until it is whole.

**Tests.** `nobody_gets_the_half_that_a_killed_import_has_left_in_an_existing_volume`, `an_import_into_an_existing_volume_is_undone_if_interrupted_and_outlasts_a_renaming`, and the script of 2821.
