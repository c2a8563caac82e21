# 2668: A restore drops the groups that a growth had yet to add

**Found by** reading. A deterministic test then showed it.

**How it showed.** A volume grew while its new groups were down, and the manager was restored. The volume kept its new size on its old servers alone, which it could fill. No data was lost.

**Cause.** The size is in the record at once, and the groups only when they are ready. A restore relearns only the record.

**Fix.** `resume` gives groups to each volume that the recovery has found grown, as `resize` does.

**Cost.** None.

**Open.** A volume that the back-up lacks is not known to have grown, and a restart before `resume` forgets the list. The volume's next growth spreads it.
To look at every volume would measure the whole cluster once for each, in one turn of the manager.

**Tests.** `a_restore_spreads_a_volume_whose_growth_was_waiting_for_its_groups`. The two tests `a_restore_spreads_a_grown_volume_…` are expected to fail.
