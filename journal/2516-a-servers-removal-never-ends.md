# 2516: A server's removal never ends

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** With no fault, `server remove` still waited after 100 s for a gateway that had only a standby (P27).

**Cause.** `nodes_with_old_records` wants the revision of the holder's commit, and an unused standby hears nothing of a commit.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/operator/server_remove_never_ends_beside_a_standby.py`, which is expected to fail.
