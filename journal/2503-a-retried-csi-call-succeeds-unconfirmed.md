# 2503: A retried CSI call succeeds unconfirmed

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** With the servers down, the first retry of a creation, a clone or an expansion succeeded. A restore then undid it (P55, P126).

**Cause.** The driver took a `GET` for proof, which also shows changes that only the manager has.

**Fix.** A call that finds its work done asks for the change all the same, and that response waits for the servers. A tenant's repeated creation is compared with the volume's limits, since the tenant's may have changed meanwhile.

**Cost.** Such a retry counts among the tenant's changes. A clone whose source is gone is confirmed only as far as its size.

**Test.** `lab/reproducers/finds/api/a_retried_csi_call_succeeds_unconfirmed_and_a_restore_undoes_it.py`.
