# 2422: A manager on a snapshot obeys a revoked admin

**Found by** the tests of entry [1660](1660-what-a-copy-of-the-manager-may-trust.md), when the manager is not told that its state is a copy.

**How it showed.** The manager's disk or etcd was rolled back. A revoked admin added a server and listed the volumes, until a server reported. A removed admin and a revoked token stayed good even then.

**Cause.** A snapshot has the same bytes as a disk after a power cut. Only a witness outside it can tell the two apart, and the manager waited for none.

| option | verdict |
|---|---|
| A counter in memory that outlasts the process, as under /run | A rollback usually comes with a reboot, and a new leader on etcd has no such counter. |
| Doubt every start as a copy | Each restart would void all tokens and names. A cluster without a volume would need the manager's key after each. |
| After every start, admins wait for m members of most groups, even for `status` | The operator would be blind just when the servers are away. |
| The same, but the health and the servers' states are told | Chosen, and the only one built (`probation.rs`). |

Each report shows the server's newest revocation, so that is enough to begin a recovery. The removal of an admin and the revocation of a token now sign a revocation too, of a key that nobody has.

**Cost.** If the manager starts while most groups have fewer than m members up, other commands and the API are refused until they are back, or until `manager resume --manager-key` vouches for the admin.

**Open.** The seven tests of 1660 run on a snapshot again, as expected failures in `manager_snapshots.rs`.

- In three, the revoked admin is told the health. They end there, so what follows is not shown. By reading, a second start after a first volume on new servers would obey it.
- In three, the snapshot is from before the first volume, and every server that it knows has missed the revocation. It hears just what a restarted manager would hear, so no rule can refuse the one and obey the other.
- In one, another manager has given a name to a new volume, on servers that are away. The same holds there, unless every restart waited for every server.

**Tests.** `a_revoked_admin_lists_no_volumes_on_a_snapshot`, `a_snapshot_obeys_no_admin_that_was_only_removed` and `after_a_restart_an_admin_needs_the_servers_or_the_managers_key`.
