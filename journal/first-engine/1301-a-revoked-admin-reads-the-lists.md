# 1301. N1301: on an old copy, a revoked admin reads the lists until a server reports

**Open.** It breaks P58, and loses no data. The threat model admitted it, but it had no test, and was not among the known issues.

**How it showed.** An admin is revoked, the servers are paused, and the manager starts on a copy from before the revocation. That admin asks for the list of volumes, and gets it.

**Cause.** Until the manager knows the revocations, `check_admin` refuses only the requests that are changes, unless an admin has been vouched for ([S2](0132-a-manager-without-its-database.md)).
By reading, the status and the other lists pass in the same way, and so does the request for a sync check.

**Test.** `a_revoked_admin_lists_no_volumes_on_an_old_copy` is expected to fail.

**The scrub is fixed.** It was the one request that cost the servers lasting work, and now waits as a change does. The test is `a_revoked_admin_orders_no_scrub_on_an_old_copy`.

**Why the rest is not.** Before a server has reported, the true admin on the newest state and the revoked one on an old copy show the manager the same thing. So it serves both or neither, and every start may be one on an old copy.

To refuse every request takes one line, and was tried. Five other tests of the manager then failed. After each start with half of the groups away, `status`, `server list` and `can-stop` would be refused, just when an admin needs to know which servers
are missing. The only way past that is the manager's private key, with `resume --force`, which is the very step that the admin needs the status to decide on. A way to vouch without forcing would still need that key in every such outage,
and for whatever watches the status.

To refuse only the lists would hide little, since the status names the volumes that are affected, and with all servers away those are all. The sync check stays too, since it is how an admin gets a fresh status.

**A second attempt that was not kept.** As in [N1313's fix](1391-admins-that-have-joined-wait-for-the-first-volume.md), the admins in the manager's file were left their lists, and only those that have joined were refused. That takes one line.
But a true admin that has joined was then refused the list of servers after a plain restart with five of six away, and a cluster whose first admin is revoked may have no other kind. A thief in the file still read the lists.
