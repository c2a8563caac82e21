# 1222. N1222: a rename that was half done

**How it showed.** In two tests of the manager, written to break [1220](1220-a-name-waits-for-its-last-volume.md). That fix let a `rename` succeed at once, while the volume's record still said only that it gives up its last name.

- If the manager was lost before the next record, a host's grant no longer restored the new name.
- A copy from that moment had a name that no record had. When a volume turned up that had been given the name later, the earlier one kept it, even with all servers up. That is a wrong answer.

**Cause.** Every rule about names compares the namings in records, and this name had none.

**Fix.** There is no such moment any more. A `rename` to another name than the volume's last is refused as unconfirmed until the volume has given that up, and the client asks again for 15 s, as it does for a name that is not free.
So every name but `recovered-volume-ID` is in its volume's record. Two rules that had guarded the half-done rename are deleted, with their test.

**Tests.** `a_grant_restores_a_name_that_a_rename_has_just_given` and `a_later_volume_takes_a_name_that_a_rename_had_just_given` fail without the fix. `nor_if_the_older_volume_was_renamed` demands the refusal.
`two_volumes_swap_their_names_beside_a_dead_server` and `a_name_is_used_again_on_stuck_stores_beside_a_dead_server` show that one dead server blocks no name.

**Cost.** Such a `rename` signs three records, and needs 3f+1 members of each of the volume's groups to sync the first. So it fails while their stores are stuck. The volume can be used as `recovered-volume-ID` meanwhile.
After a `rename` that has failed so, no grant restores the last name, but a `rename` to that name needs no confirmation.

**Why no version is raised.** No byte has moved, and only a manager reads a naming. No earlier build has signed one with the revision 0, so this build reads all older data as it was meant.
An earlier build takes a naming that is given up for the first of its name. Any other volume that it knows by that name then outranks it. If it knows none, it may give the name back to that volume, which is N1051 as that build has it anyway.
Its state then has a named volume whose naming is given up. This build signs that name anew, unless a later naming has taken it.

**An attempt to break it** found nothing. An admin who gives a `rename` up blocks neither name, whether or not the servers have synced its first record, and whichever copy the manager then starts on
(`a_rename_that_the_admin_gives_up_blocks_neither_name`). A copy in which the volume still has its last name loses that name (`a_volume_loses_the_name_that_a_lost_manager_had_it_give_up`).
`hostile_schedules` now checks that each name is in its volume's record, and 1,200 further schedules that use names again passed.
