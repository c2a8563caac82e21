# 0303. N303: a revived volume took the name of its successor

**How it showed.** A manager that no server hears deletes `v` and creates another `v`. A second manager, on an older copy, grows the first `v`. When the first manager is back and has recovered, the name
leads to the old volume, and the new one is out of reach of every command.

**Cause.** A relearned record kept the name of the state's entry, also if that entry was deleted and the name had gone to another volume.

**Fix.** Such a volume is called `recovered-volume-ID`.

**Test.** `a_volume_that_another_history_has_kept_does_not_take_the_name_of_its_successor`, which failed without the fix.

**Cost.** None.
