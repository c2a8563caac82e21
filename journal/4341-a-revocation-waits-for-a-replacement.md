# 4341: `revoke` of a server failed while one of its groups moved

**Found by** an independent test of the manager's fixes, by a model.

**How it showed.** During a drain, `revoke` of another member failed after its wait, and the key kept its seats. The status did not say why. 0.3.0 dropped the member at once.

**Cause.** 4060 stopped that, since a second leaver is no place to fetch from, and discards its parts if it returns. So the key waited with its server.

**Fix.** The rule of 4340. A revoked server has a key that nobody holds, and is reseated under that at once. It stays a member, so it keeps its parts for a return.

**Not chosen.** Dropping it if all other members are up and whole. That is each one's own word, and says nothing of uncommitted writes.

**A wrong guess.** When the test of 4060 failed, a recovery was blamed for giving a seat an older key. In truth the test took any abandoned seat for a dropped member.

**Cost.** The shard's rebuild still waits for the other replacement, as a dead server's does. The status and `server list` say so, and that `server remove NAME --force` ends the wait.

**Tests.** `a_revoked_key_loses_its_seats_during_a_replacement_and_its_server_only_once_given_up`. The test of 4060 now asserts that a server with an abandoned seat is still a place to fetch from.
