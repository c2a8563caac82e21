# 2516: A server's removal never ends

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** With no fault, `server remove` still waited after 100 s for a gateway that had only a standby (P27).

**Cause.** `nodes_with_old_records` wants the revision of the holder's commit, and an unused standby hears nothing of a commit.

**Fix.** Each of a volume's records is news to its standbys, as it is to the readers of its snapshots.

**Cost.** A standby's gateway sends one watch and one petition for each commit of the holder.

**Test.** `lab/reproducers/finds/operator/server_remove_never_ends_beside_a_standby.py`.
