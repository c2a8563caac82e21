# 1312. N1312: the first groups helped a revoked admin

**Fixed.** It broke P58.

**How it showed.** In an attack on [N1311's fix](1311-new-groups-helped-a-revoked-admin.md). A cluster has 13 servers and no volume, and seven of them confirm an admin's revocation. The manager starts on a copy from before that,
and hears only the other six. A true admin forces it on and creates a volume. The revoked admin is then served. No server lied and none was added, so the known issue did not cover this.

**Cause.** A state without groups counts servers, and one with groups counts only those. The six were a minority of the servers, but their groups were all groups. N1311's rule waits only for servers that have shards.

**Fix.** The manager's key makes no exception for the first volume. It waits, like any other admin's change, until most of the servers that have ever reported are heard or removed.

**Tests.** `the_first_groups_do_not_help_a_revoked_admin` fails without the fix. `a_cluster_gets_its_first_volume_once_the_absent_servers_are_removed` plays the way out.

**Cost.** If a cluster's manager restarts before the first volume, and half of the servers or more stay away, `volume create` is refused until some are back or removed with `--force`.

## The attacks that found nothing

| attack | test |
|---|---|
| With new servers beside absent ones, the true admin tries a resize, new keys, drains, and the removal of all absent members but one. It waits for the planner, and does it all again after a restart. The revoked admin is refused throughout. | `no_other_request_makes_groups_that_help_a_revoked_admin` |
| A scrub and a new volume are asked for at once after a restart: before the first volume, with every volume deleted and a server dead, and after a forced recovery without that server. None is refused. | `volumes_and_scrubs_are_not_held_up_by_an_ordinary_restart_or_recovery` |
| A forced manager renews the grant of a revoked reader or sharer, who presents it to real servers that have restarted and have no manager. They refuse the key. | `the_servers_refuse_a_revoked_reader_whose_grant_a_forced_manager_has_renewed`, and its twin for a sharer |
| Servers join one by one, and the manager restarts after each. Up to two are then dead, and one has never reported. The first volume is created at the first try, with the manager's key or without. | `a_new_cluster_gets_its_first_volume_across_restarts_and_beside_dead_servers` |
| The manager restarts before the first server, and is forced on. Servers join, and get their first volume. | `a_manager_that_was_forced_on_before_the_first_server_creates_the_first_volume` |
| Real processes are set up by tokens. The manager and two servers are killed before the first volume. Another server joins, and the volume is created. | `a_new_cluster_needs_no_managers_key_after_a_restart_beside_two_dead_servers` |
