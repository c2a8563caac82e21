# 1391. N1313: admins that have joined wait for the first volume

**Fixed in part.** It breaks P58.

**How it showed.** The manager starts on a copy that has no groups, and knows only servers that were away during an admin's revocation. It hears all of them, and serves that admin ([N1313](1313-a-copy-without-groups-trusts-most-servers.md)).

**Cause.** Such a manager sees just what a new cluster's sees after a restart. The first attempt therefore refused every admin, and so every new cluster needed the manager's key.

**Fix.** The two kinds of admin differ. One that has joined with a token is known only from the copy. One in `admins` is known from the manager's file, which is no part of a copy, and from which a revoked admin can be taken out. `init` puts the first admin there.
So after a restart without groups, the manager takes no change from an admin that has only joined, and no token that it has made, unless the manager's key vouches for it. Admins in the file wait for the servers as before.

**Tests.** `untold_servers_do_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume` was expected to fail, and passes. The older tests of copies without groups now also have their thief in the file, or the new rule would pass them by itself.

**Cost.** If the manager restarts or another takes the lead before the first volume, an admin that has joined must leave changes to the first admin until that volume exists, or use `resume --force --manager-key FILE`. Its tokens wait as long.
While another admin is vouched for, it cannot read the lists either. The refusal says what to do. `an_admin_that_has_joined_waits_only_between_a_restart_and_the_first_volume` plays it.

**What is left.** Both cases have a test that is expected to fail.

- The revoked admin is still in the file, as in [S2](0132-a-manager-without-its-database.md): `untold_servers_do_not_help_a_revoked_admin_that_is_in_the_managers_file`. Refusing it is the first attempt again.
- The copy knows enough untold servers for a volume, and a true admin creates one: `a_first_volume_on_untold_servers_does_not_help_a_revoked_admin`. A new cluster that has restarted once looks the same, so a cure would shut out its admins for good.
