# 2667: A pending deletion can never be salvaged after a restore

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** After a restore or a move of `data_dir`, `volume salvage` of a volume that awaited its deletion asked for `manager confirm`, which knew no such name.

**Cause.** [2514](2514-a-deletion-never-ends-and-its-name-is-never-free.md) taught the salvage to find such a volume, and not the confirmation.

**Fix.** The confirmation finds it too.

**Cost.** None.

**Tests.** `the_name_of_a_pending_deletion_can_be_confirmed_for_a_salvage`, and `a_pending_deletion_can_never_be_salvaged_after_a_restore.py`.
