# 2510: A tenant's changes get 429

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** A creation was repeated without its key while the servers paused for 3 s. That used up the tenant's 300 changes (P163, P168).

**Cause.** `route` holds the request and judges it anew every 5 ms. Its key is unspent, so `Rights::permit` charges it each time.

**Fix.** A request that was held is not charged again.

**Cost.** None.

**Test.** `lab/reproducers/finds/api/one_repeated_creation_uses_up_a_tenants_changes.py`.
