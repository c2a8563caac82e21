# 3063: A deleted volume's data is billed to its clones

**Problem.** An independent test, by a model, had a tenant clone its volume and delete the original. It kept 32 MiB, and every figure to bill by was 0. A volume's usage came from its own record alone, and a deleted volume is in no list. Only the tenant's quota and `df` counted it.

| option | outcome |
|---|---|
| Add it to the deleted volume's tenant | Those who bill by volume or by the metrics would still miss it. And a tenant would pay for ever for a clone that an admin has given to another. |
| Add all of it to each clone | A hundred clones would pay for a hundred copies. |
| Divide it among all clones | The sums would be exact. But a tenant's bill would change when another tenant makes a clone, which shows that. |
| **Divide it among each tenant's clones** | Chosen. Within one tenant the sums are exact. Two tenants each pay for what they would keep alone. |

It counts as `snapshot_bytes`, as it already did in `df`, so no script needs a new field. The servers count only what all of a volume's pins keep together. So a tenant that needs several pins pays the sum of their parts, but no more than that count.

The manager keeps a count of clones for each ancestor, tenant and pin, so that a list of thousands of clones does not take quadratic time.

**Test.** `what_a_deleted_volume_keeps_is_billed_to_the_clones_of_each_tenant`.
