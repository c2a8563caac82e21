# 1153. N1153: a name that was in use again turned to a lost volume

**How it showed.** In a test of the manager. `v` is deleted and made anew, and the manager loses both changes while the new volume's servers are away. The admin attaches `v`, which is the old volume, and a host opens it for writing.
Then those servers come back, and the new volume's host proves its grant. `v` then meant the new volume, with no word from the admin. The next `attach` would have lacked all that was written to `v` since, and a `delete` would have hit the other volume.

**Cause.** The fix of [N1051](1051-a-name-stays-with-the-older-volume.md) gave a name to its last naming however late that turned up, and whatever the admin had done with the name meanwhile.

**Fix.** To attach a volume by its name is to name it again. The first `attach` in a term signs a new naming, which outranks every lost one of a lower term ([N1155](1155-a-lost-naming-of-a-higher-term.md) has the others). The lost volume is then called `recovered-volume-ID`, and its host keeps it.

**Tests.** `a_name_stays_with_the_volume_that_was_attached_by_it_since` fails without the fix and passes with it. `an_attachment_under_no_name_takes_none` has the exception.

**Cost.** At most one more record for each volume and term. It moves no fence.

**Not covered.** The new naming can itself be lost before any server has it, like the attachment. A use of the name that attaches nothing, such as `resize`, does not renew it.
