# A recovering manager's answer passed for a refusal

**Found by** the simulator, in 2 of 10,000 fresh seeds: 1000007301362 and 1000000007302714, at 49088117.

**How it showed.** After several restores in a row, a sharer's write failed as full on empty disks.

**Cause.** The sharer had a later record than the restored manager, with an open log. In the manager's record that log was fenced, so it ignored the petition for room, and answered at once.
The sharer kept its newer record, saw that its quota had not risen, and took that for a refusal. A recovering manager already let petitions for room wait, but only those that it thought valid.

**Fix.** It lets this one wait too.

**Test.** `a_recovering_manager_whose_shared_log_is_fenced_refuses_no_sharer_its_room`.
