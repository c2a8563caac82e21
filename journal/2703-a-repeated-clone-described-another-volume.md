# 2703: A repeated clone described another volume

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** A request found its clone made, and the 200 was lost. The name then went to an empty volume, and the repeat got 200 for that one (P129).

**Cause.** The key of a request that was done already was kept without ids.

**Fix.** It is kept with the same ids as that of a request which has acted, and the repeat passes the same check.

**Cost.** None.

**Test.** `lab/reproducers/finds/api/a_repeated_clone_that_was_done_already_describes_another_volume.py`.
