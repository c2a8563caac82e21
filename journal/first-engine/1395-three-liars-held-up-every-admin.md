# 1395. N1395: three liars held up every admin, and other attempts on 1390 and 1391

**Fixed.** [The fix of N1311](1390-servers-that-missed-the-first-volume.md) brought it, and it was never released.

**How it showed.** A cluster is restored before its first volume, and then gets one. Three servers, no two of them in one group, each open a link as if they had no records, show none, and fall silent.
After the manager's next plain restart every admin is refused, although no group has more than one faulty member.

**Cause.** In a cluster that has ever recovered, such a link puts a server in the table of unheard servers. The fix took every absent server in that table for one that had missed the first volume.

**Fix.** A server that any group has named does not count. One that has been away since the first volume cannot have been given a shard.

**Test.** `a_liar_in_each_of_three_groups_holds_up_no_admin` fails without the fix.

**Cost.** The fix has none, but some of the cost of 1390 stays. Take a cluster whose last recovery was before its first volume. If three servers that have never held a shard vanish there between opening a link and showing their records,
they count as having missed that volume. After a restart an admin then needs the manager's key until one of them is back or removed, and the refusal names the command.

## Other attempts

- **A revoked admin gets in for a moment.** After a restore, the servers that missed the first volume stop counting with their first reports, which show only their newest revocation. An admin that was revoked earlier is served
  until one of them sends its first page of records, if all but two report before that. Before 1390 it was served all along. To count them until their pages would hold up the admins whenever three servers join at once.
  `servers_that_return_do_not_help_a_revoked_admin_before_they_show_their_records` is expected to fail, as a part of N1311.
- A copy whose only change is that the admin has joined does not pass for a new cluster: `a_revoked_admin_that_has_joined_is_refused_on_a_copy_from_before_the_first_server`.
- An admin that has joined needs no help after the last volume is deleted, nor on a copy from before the first volume once the servers have shown their groups: `an_admin_that_has_joined_needs_no_other_once_there_has_been_a_volume`.
