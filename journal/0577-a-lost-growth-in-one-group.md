# 0577. N577: a volume could shrink over data in a group that the manager had not heard

**How it showed.** By reading, and then in a story of one member. No run has played the whole schedule.

1. A volume is grown while the servers are cut off from the manager. Its host writes beyond the old size, and so hands the record to the members of one group.
2. The manager starts on a copy from before. It hears the volume's other groups, but not that one, and signs a record with the old size.
3. The host hands that record to the group, whose members replace the only trace of the growth with it. The write that they acknowledged is then beyond the volume's end (P55).

**Cause.** One group that is up to date lets the manager sign for a volume. It mends a size when it is shown the lost record, but a member kept only the newest.

**Fix.** A member takes no smaller size from a peer or a client. It keeps its record, on its disk, and shows that to the manager. It does so too when the manager itself sends the smaller size, which it then takes. At least m
correct members hold the larger record if a write has used it.

The other cure is to sign for a volume only when all its groups are up to date. One group that is down would then keep the volume from being opened or detached after every start.

**Test.** `a_lost_growth_goes_to_the_manager_though_that_has_signed_a_later_record` fails without the fix and passes with it. Its mutant is `volumes_shrink`.

**Cost.** In this schedule the group serves no later generation until its members reach the manager, which then recovers.

**Limit.** The growth is still lost if every member that holds it gets the manager's record, and then fails to deliver its next report.
