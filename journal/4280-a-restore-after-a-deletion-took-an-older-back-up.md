# 4280: A restore after a deletion or a renaming took an older back-up

**Who found it.** An independent test of the back-ups' fixes, by a model.

**How it showed.** The bucket had lost the newest back-up. Once the volume was in the trash or renamed, `restore` gave the one before, and exited with 0.

**The cause.** It looked for the manager's notes by the volume's name, and only among the live volumes.

**The fix.** It looks by the id in the manifest. The manager shows a trashed volume's notes for `NAME=ID`, which needs no new message. A renamed volume's notes are passed over if the bucket shows that back-up under the new name.

**The cost.** The snapshots of a trashed volume cannot be listed, so notes about another bucket, or about deleted back-ups of another name, now cause a refusal. `--number` gets past it.
The manager still has one note for each volume. After a purge, or a back-up under the new name, nothing tells of a lost one under the old name. The service makes that back-up within a minute of a renaming. Closing this needs a note for each name, which is a new kind of row, and was not tried.

**The test.** `a_bucket_of_release_0_3_restores_and_a_bare_name_picks_no_namesake`. `a_lost_back_up_is_noticed_after_one_under_a_new_name` is expected to fail.
