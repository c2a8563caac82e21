# 2105: A detach succeeded without its fence

**Found** by an independent test of the CSI driver, by a model. A first detach was unconfirmed. Its retry succeeded at once, and the pod wrote on.

**Cause.** The host was no longer one of the tenant's, so the API said `not_found`, which the driver takes for success. A host that has been removed gets the same answer.

**Fix.** The API gives that answer only once the volume's fence holds. To let the detach through would have told a tenant which hosts exist.

**Test:** `a_host_that_a_tenant_has_lost_is_not_called_missing_until_its_detach_is_confirmed`.
