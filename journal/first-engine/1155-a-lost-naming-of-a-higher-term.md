# 1155. N1155: a name in use turned to a lost volume of a higher term

[1220](1220-a-name-waits-for-its-last-volume.md) has since fixed the rest, by refusing the name. This bug is what was left of [N1153](1153-a-name-turned-to-a-lost-volume.md).

**How it showed.** In a test of the manager. A manager is forced on without the servers of `v`, which puts it 64 terms ahead. The admin deletes `v` and makes another. The manager then starts on an older copy, beside the old volume's servers
and without the new one's. The admin attaches `v`, which is the old volume, and a host opens it for writing. When the other servers are back and the new volume's host has proved its grant, `v` means the new volume, with no word from the admin.

**Cause.** The naming that an attachment signs outranks only those of lower terms. A start on an old copy need not be in a higher term than the manager that was lost.

**Fix.** The manager remembers the namings that it has signed since it started. No grant gives such a name to a volume that another manager has named. The higher naming still takes the name from the volume in use, since it may really be the later one.
So the name means nothing until the admin gives it with `rename`. Both hosts keep their volumes.

**Test.** `a_name_in_use_does_not_turn_to_a_lost_volume_of_a_higher_term` fails without the fix and passes with it.

**Cost.** 16 bytes of memory for each naming, until the next start. If a manager that was replaced still runs and gets its servers back, a name that it had given, and that its successor has used again, needs a `rename`.

**What was left.** A restart forgets which namings were the manager's own. `a_name_in_use_does_not_turn_to_a_lost_volume_after_a_restart` was expected to fail. Both volumes are whole, and the lost record begins a recovery, so nothing is attached before `resume`.

To store those namings would not tell the cases apart: a back-up has them too, and after its restore the higher naming is the later one. The manager could refuse the name in both cases. A volume that a guest holds would then lose its name in
[N1040](1040-a-restore-gave-a-name-to-the-older-volume.md)'s case, which that fix's tests forbid. That was not built at first.
