# 1311. N1311: new groups helped a revoked admin

**Fixed, but for a copy from before the first volume.** It breaks P58. Most of what this entry leaves open was [fixed later](1390-servers-that-missed-the-first-volume.md).

**How it showed.** By reading, beside [the search's failures](1310-the-search-with-a-careless-admin.md). The manager starts on a copy from before an admin was revoked, while all servers are away. A true admin forces it on with the
manager's key, adds servers, and creates a volume. The revoked admin is then served, although only the one that was vouched for should be until the absent servers report.

**Cause.** The manager trusts its list of admins once it has heard [more than half of the groups](0132-a-manager-without-its-database.md). The new volume's groups counted, though their members had never heard of the revocation.

**Fix.** While members are unheard after a recovery, the manager creates no volume until it has heard one group, which then has shown every confirmed revocation. If the unheard members are gone for good, the admin says so with `server remove --force`.
More than f members of each group are then lost, and with them the revocations that the copy lacks.

**Tests.** `new_groups_do_not_help_a_revoked_admin` and `a_cluster_goes_on_with_new_servers_once_the_absent_ones_are_removed` fail without the fix.

**Cost.** After `resume --force`, with fewer than m members of every group heard, `volume create` is refused until one group is back or every unheard member is being removed.

**What is left.** A state without groups counts servers, so the same happens if the true admin creates the first volume while most servers are heard and none of them shows the revocation, as when it has added more than are away.
Fewer could once get the first groups, which was [N1312](1312-the-first-groups-helped-a-revoked-admin.md), and new servers once sufficed without a volume, which was [N1314](1314-most-servers-hid-a-revocation.md).
`a_first_volume_on_new_servers_does_not_help_a_revoked_admin` is expected to fail. No fix was built. The database would have to tell the servers that were added in doubt from the others, across restarts and further recoveries.
