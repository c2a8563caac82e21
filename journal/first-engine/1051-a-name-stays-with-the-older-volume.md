# 1051. N1051: after a restore, a name stayed with a volume that the admin had deleted

[1220](1220-a-name-waits-for-its-last-volume.md) has since fixed what this entry calls open, by the attempt at its end. This bug is what was left of [N1040](1040-a-restore-gave-a-name-to-the-older-volume.md).

**How it showed.** After a back-up the admin deletes `v`, which too few servers confirm, and makes another `v`. The manager is restored, and no host proves the new volume before `resume`. `v` then meant the old volume, with its old data.
The new one was whole, and was called `recovered-volume-ID`. A host that was given `v` got the old data.

**Cause.** Only a grant carried a volume's name.

**Fix.** A volume's signed record has a *naming*: a hash of the last name that the admin gave it, and the revision at which that was. `rename` signs a new one. A name means a volume only while that volume's record has the last naming of it that the manager knows.
So when a record with a later naming turns up, from a server or from a host, and before or after `resume`, the older volume is called `recovered-volume-ID`. That holds even if the newer volume is deleted, or its groups are unknown.
The name then means nothing until a grant proves it for the newer volume, or the admin gives it with `rename`. This one rule replaces N1040's, which went by ids and by when a volume was found.

**Tests.** These fail without the fix and pass with it:

- `a_restore_gives_a_name_to_its_last_volume_though_the_host_calls_late`;
- `a_name_that_was_used_again_never_returns_to_the_older_volume`;
- `a_record_that_comes_late_takes_a_name_only_from_an_earlier_volume`;
- `a_name_does_not_return_to_the_volume_that_had_it_before_a_rename`;
- `hostile_schedules`, in its new mode `REUSES_NAMES`.

`a_volume_is_renamed_only_when_its_record_may_be_signed` has the new wait. `name_used_again.py late` relied on the bug to get two volumes of one name to a gateway. It now demands that `v` means nothing, and then gives that name to the old volume with `rename`.

**Cost.** A volume's record has 16 more bytes, in messages, on the servers' disks and in the manager's database. The versions of those formats had already risen since `a51b7dc`, and do not rise again. A volume can no longer be renamed during a recovery,
or while too few of its servers have reported. A volume that is in use loses its name if a later naming turns up late, though its hosts keep it. That is not so once the admin has attached it again ([N1153](1153-a-name-turned-to-a-lost-volume.md)).

**What was left.** While nobody has shown the manager a record of the new volume, the manager cannot know of it, as of any other change. That is so if no server had heard of the volume, if `resume` was forced without its servers, or if the back-up knows none of them and they are away.
The name means the old volume until such a record is shown, as it does after any deletion that was never confirmed.
`a_name_does_not_mean_the_older_volume_while_the_newer_ones_servers_are_away` was expected to fail.

A record has only its volume's last naming. So if the admin has since given the newer volume another name, a second restore can leave the first name with the older volume. No other volume has that name then.

**An attempt: keep a name taken until its deletion is confirmed.** It was built, and at first left out. `create` and a volume's `rename` called `has_unconfirmed_deletion` for the name, and refused with
"too few servers have confirmed the deletion of the last volume named v" and the hint "bring them back, or choose another name". That is about ten lines.

- It does end the wrong answer of the expected failure. The second `create` is refused while the old servers are away, and works once they have confirmed. After a start on the old copy, `v` then does not mean the old volume.
- It binds only a manager that knows of the deletion. One that was forced on from a copy without the old volume made a second `v` all the same.
- A volume whose servers are gone blocks its name for good. All six were removed with `--force`, and the name was still refused ten minutes later.
- MANAGER says that `volume delete` frees the name at once. That would be false, even for `delete --wait 0` and `create` on a healthy cluster. No promise in PROMISES says so.
- 16 of the manager's tests fail, with the expected failure among them, since each uses a name again before its deletion is confirmed. Ten are in `deletions::`, three in `late_requests::`, two in `grants::` and one in `recovery::`.
  Some could wait for the confirmation. Others are about that very state, such as `a_deletion_is_not_confirmed_while_an_older_volume_of_that_name_can_come_back` and
  `a_deleted_volume_is_fenced_even_at_a_server_that_was_away_and_its_id_is_not_reused`, and would have to demand less or play another story. So would `name_used_again.py late`, by reading.
  `hostile_schedules` and the tests of other crates were not run with it.

It was left out for the last reason. Whoever takes it up must replace those tests with ones as strict, and should give the admin a way to free the name of a volume that is lost.
