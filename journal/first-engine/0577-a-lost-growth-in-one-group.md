# 0577. N577: a volume could shrink over data in a group that the manager had not heard

**How it showed.** By reading, and then in a story of one member. No run has played the whole schedule.

1. A volume is grown while the servers are cut off from the manager. Its host writes beyond the old size, and so hands the record to the members of one group.
2. The manager starts on a copy from before. It hears the volume's other groups, but not that one, and signs a record with the old size.
3. The host hands that record to the group, whose members replace the only trace of the growth with it. The write that they acknowledged is then beyond the volume's end (P55).

**Cause.** One group that is up to date lets the manager sign for a volume. It mends a size when it is shown the lost record, but a member kept only the newest.

**Fix.** A member takes no smaller size, not even from the manager. It keeps its record, on its disk, and shows that to the manager. At least m correct members hold the larger record if a write has used it.

A first fix took the smaller size from the manager, and showed the larger once. The growth was then still lost if every member that held it failed to deliver its next report.

The server's next report says that it has had the manager's record, which could confirm a fence that the member has not taken. So that report shows the member's own record, and so does each one until the manager has answered.
The manager then recovers, confirms nothing meanwhile, and is shown all records. After a restart the server is sent every record again.

The other cure is to sign for a volume only when all its groups are up to date. One group that is down would then keep the volume from being opened or detached after every start.

**Tests.** `a_lost_growth_goes_to_the_manager_though_that_has_signed_a_later_record` fails without the fix, and its mutant is `volumes_shrink`. `a_lost_growth_outlasts_a_lost_report_and_a_restart` and
`a_record_that_the_manager_lacks_is_shown_until_a_report_is_answered` fail with the first fix. All pass now.

**Cost.** In this schedule the group serves no later generation until the manager has recovered, which takes the admin's `manager resume`.
