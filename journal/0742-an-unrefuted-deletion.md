# 0742. N742: a lost deletion that is not refuted destroys later writes

This is what is left of [N700](0700-a-lost-deletion-destroyed-later-writes.md). It is partly open: the data is no longer discarded, but it cannot be read.

**How it showed.** In tests of the manager. `volume delete --force` is lost with its manager, and fails with "not in force". The holder stays open. The servers later discarded the volume (P55) if:

- the liar hands the deletion to two members that have yet to hear the new manager, and the admin runs a plain `resume`; or
- the liar alone shows it while two members are down, and the admin runs `resume --force`, against the warning of a plain `resume`.

**Cause.** Fewer than m members show that they lack the deletion, so it may have been confirmed, and is obeyed.

**Fix.** A deletion from before the last recovery is *in doubt*. It is obeyed, but the manager neither signs it anew nor lets the servers discard the data. `status` has a note, and `volume delete recovered-volume-ID` repeats the deletion.
The old name does not do that, since a live volume may have taken it. The rule only withholds a record, and is read from the revisions, so no format changes.
A deletion that m+f members show is no exception: a liar can hand it to every member that has not heard the new manager.

**Tests.** `a_lost_deletion_that_too_few_members_lack_destroys_nothing` and `a_lost_deletion_that_a_forced_resume_leaves_unrefuted_destroys_nothing` fail without the fix and pass with it.
`the_data_of_a_deletion_in_doubt_is_kept_until_the_admin_deletes_it_again` covers a restart, a reused name and the second deletion. `hostile_schedules` passes 1,200 seeds in each of its three modes.

**Tests that changed.** In mode 99 of `hostile_schedules`, seeds 7, 171, 350 and 379 failed with "a volume was undeleted". Each undid a deletion whose data was kept, as N700 does on purpose if that was never confirmed.
The mode now has the rule of mode 227, and that mode's checks that nothing confirmed or written is undone. The four seeds pass those.
Of 400 seeds of mode 99, 8 fail if every deletion counts as refuted. None fails if one member confirms a change.

**Cost.**
- A volume that was deleted, but not yet discarded, when a recovery began holds its space until the admin deletes it again, even if the deletion was confirmed. A `volume delete` that waits through a recovery fails, and says so.
- Until then a later record of another lost manager can bring back a volume whose deletion was never confirmed.

**What is left.**
- The holder loses the volume, and no command brings it back. `a_lost_deletion_does_not_take_a_volume_from_its_holder` is expected to fail.
- By reading: the lost manager itself, or a start on its database that begins no recovery, has no doubt. It discards the data if m+f members take its deletion.

**An attempt that failed.** A deletion that was found was obeyed only if m+f members of each group showed it. Otherwise the volume stayed listed, with its record held back, until the deletion was refuted or repeated.
That cured the second case: the holder opened the volume once the two members were back. But the manager cannot tell either case from a confirmed deletion that a liar denies, so confirmed deletions were left pending too:

- `a_deletion_that_only_an_absent_server_has_heard_of_is_not_undone` and `a_joiner_does_not_help_to_undo_a_confirmed_deletion` failed.
- One move then refuted a confirmed deletion, and the volume could be attached. The new member had never been sent the volume's record.
- `hostile_schedules` undid a confirmed record in 1 of 300 seeds of mode 227.

**Fixes left to try.**

- A command that brings back a volume in doubt. It must first rule out that any member has been sent a discarding record, or ever will be.
- Sign every attached volume anew in every term. That outranks the deletion in the second case, and has every host fetch its records after each change of leader.
- In the first case no server has heard the new manager, so it must not say "not in force" before it has outranked the deletion. The outcome is unknown until then.
