# 4059: A restore gave up a server that was only down

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two servers got new keys after the back-up, behind 600 other revocations. One was down during the restore. The manager replaced it without keeping it as a source, though it had the only spare columns of acknowledged writes.

**Cause.** The group's record with the new key came before the page of revocations that retired the old one, so the new key was passed over. A server whose key is awaited has the intent of one that an admin has removed, and the planner took that for consent.

**Fix.** The planner drops a member without keeping it as a source only if an admin has given it up (4060).

**Tried, and taken out.** The end of a recovery could also take the newer key from the group's record. That worked, but it covers only a key that a group has got already, and the rule above covers all.

**Cost.** If such a server is gone for good, and its group must end another replacement first, an admin must give it up. The status says so.

**Tests.** `a_server_that_is_only_revoked_keeps_the_last_column_of_a_write`.
