# 1480. N1480, and attempts to break the fixes of N1456, N1421 and N1460

Somebody who had written none of the three attacked them with a few aimed tests. **None of them was found to have made anything worse.** One older bug was found, which is now [fixed in part](1481-a-change-of-key-that-is-found-in-part.md). What follows describes it as it was found.

## N1480: a server's old key stays a member of some groups

**How it showed.** A server gets a new key, and before that is confirmed the manager starts on an older copy. A liar shows the revocation of the old key, and the new record of one group. No server shows those of the other groups,
so they are signed anew with the old key. The manager then confirms that the old key is retired, though it is still a member of those groups.

**Cause.** It is that of [N1456](1456-a-server-revoked-in-some-of-its-groups.md), whose fix covers only a server that is revoked. One group's record gives the server's entry the new key, and nothing carries it to the others.
The confirmation asks only whether the servers have the revocation, but a member has its rights from the group's record alone.

**What it costs.** Whoever has the old key can act as that one member in those groups, and the server itself cannot. That uses up one of their f faults.

**Tests.** `a_change_of_key_that_is_found_in_one_group_is_not_confirmed_without_the_others` is expected to fail. It fails in the same way without the fix of N1456.
Another new key or a revocation cures it (`a_further_change_of_key_or_a_revocation_reaches_all_those_groups`).

**What became of it.** [1481](1481-a-change-of-key-that-is-found-in-part.md) has a partial fix.

## The attempts

| fix | attempt | result |
|---|---|---|
| N1456 | A server is revoked, and then given a new key. A liar shows the records from in between, before the others, after them, or after the recovery. | The server keeps its new key in all groups (`old_records_do_not_revoke_a_server_that_has_a_new_key`). |
| N1456 | The revocation is made again without end. | Nothing more is signed, also after the records are shown again and the manager restarts (`a_revocation_that_is_found_in_part_is_completed_once`). |
| N1456 | A change of key skips a group that needs a new record. | By reading, it skips only a group in which each of the server's shards has that very key. A new key is in none. Groups with two different old keys all get it, in the test of N1480's cure. |
| N1456 | The new key of a revoked server is found in one group, after the others have been signed anew. | By reading, the server stays revoked, and now loses that group too. That change of key was never confirmed. |
| N1421 | A held request outlasts its caller. | It can: the hold is now up to 8 s, and a caller that knows several managers waits 5 s. By reading, that caller asks again within its 15 s, where it was refused before. The manager drops a held request when its link closes (`a_request_that_such_a_leader_holds_too_long_has_no_effect_and_can_be_repeated`). The real client was not run. |
| N1460 | A lying client sends a stream of refused Commits to a member that has restarted. | The member gets in sync meanwhile (`refused_commits_do_not_keep_a_restarted_member_from_getting_in_sync`). By reading, no Commit is checked before the member has rejoined, and after that the Commits change only whom it asks. No confirmation is taken back. |
