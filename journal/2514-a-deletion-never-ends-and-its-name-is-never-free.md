# 2514: A deletion never ends, and its name is never free

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** Four of a log's six servers were lost. `volume delete` stayed pending, and `volume salvage` no longer knew the name (P37).

**Cause.** The deletion's proposal needs three members of the log, and the salvage found volumes by the name that the deletion had taken away.

**Fix.** The salvage also finds a volume that awaits its deletion. No other can have that name meanwhile.

**Cost.** None.

**Test.** `lab/reproducers/finds/operator/a_volume_that_is_deleted_without_its_log_never_frees_its_name.py`.
