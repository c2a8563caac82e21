# 2514: A deletion never ends, and its name is never free

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** Four of a log's six servers were lost. `volume delete` stayed pending, and `volume salvage` no longer knew the name (P37).

**Cause.** The deletion's proposal needs three members of the log, and the salvage finds volumes by the name that the deletion has taken away.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/operator/a_volume_that_is_deleted_without_its_log_never_frees_its_name.py`, which is expected to fail.
