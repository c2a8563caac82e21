# 0604. N604: a revoked admin could come back in a cluster without volumes

Both ways showed in tests of the manager, and were left of [S2](0132-a-manager-without-its-database.md) and [N540](0540-acknowledged-before-it-was-safe.md).

| how it showed | cause | fix |
|---|---|---|
| `revoke` was confirmed while every server was down, so an old copy could undo it. | It waited only for the servers that were up. | It waits for most of those that have ever been up, apart from the one whose key it is. |
| On an old copy, a revoked admin ran `resume` just after the servers' first reports, and added a server. | A server counted as heard once it had reported, but a report shows only its newest revocation. | In and after a recovery it counts once it has shown all its records. |

**Tests.** `a_revocation_that_no_server_has_is_not_confirmed_in_a_cluster_without_volumes` and `a_revoked_admin_cannot_outrun_the_servers_of_a_cluster_without_volumes` fail without the fixes and pass with them.
`the_only_servers_change_of_key_does_not_wait_for_that_server` passes either way.

**Cost.** Before the first volume, `revoke` and a change of key fail after `--wait` if half of the servers are down.

**Limit.** Such a cluster has no code, and so no f. Two majorities of its servers may share only a liar.
