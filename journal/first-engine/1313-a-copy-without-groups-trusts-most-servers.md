# 1313. N1313: a copy without groups trusts most of its servers

**Open,** and since [fixed in part](1391-admins-that-have-joined-wait-for-the-first-volume.md). It breaks P58.

**How it showed.** Beside [N1312](1312-the-first-groups-helped-a-revoked-admin.md). A copy is made when the cluster has two servers. Six more join, and confirm an admin's revocation while the first two are away. The manager starts on the copy, and hears
only those two. It serves the revoked admin, though nobody has forced it on.

**Cause.** A state without groups trusts its list of admins once it has heard most of the servers that it knows, and all but two. Those need not include one that has confirmed the revocation.
Since [N1314](1314-most-servers-hid-a-revocation.md), that takes a copy which knows fewer than three correct servers that have it. So the copy is from before they joined, or the revocation is from before the first volume, in a cluster of five servers or fewer or with several liars.

**Test.** `untold_servers_do_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume` is expected to fail.

**The attempt.** No count of servers will do, since the test's manager has heard all that it knows, and sees just what a new cluster's would. So the attempt was to serve only an admin that the manager's key has vouched for, after every
restart before the first volume. That takes two lines. The revoked admin is then refused, here and in what is left of [N1311](1311-new-groups-helped-a-revoked-admin.md), at least until that volume exists.

But 15 other tests of the manager then fail, since an admin can no longer create the first volume after a plain restart. Every installation whose manager restarts or loses the lead before its first volume would need the manager's private key.
The change was not kept, and the end-to-end tests were not run with it. It is the fix to try next, with those tests vouching for their admins. [N1314](1314-most-servers-hid-a-revocation.md) has the milder forms that were weighed.
