# 0600. N600: a fence could fall in a group that the manager had not heard

**How it showed.** In a story of one group. The manager's part is by reading, and is that of [N577](0577-a-lost-growth-in-one-group.md).

1. A fence reaches only one of a volume's groups. A [spared](0165-sharers-without-a-manager.md) sharer writes there in the new generation, which needs no close.
2. The manager starts on a copy from before. It hears the other groups, and signs a record that moves no fence, such as one with a new limit.
3. The group takes that record, since its revision is higher. Another sharer's write of the block is in the old generation, and never ended.

**Cause.** The manager mends the fences when it is shown the lost record, but a member kept that only if it had the larger size.

**Fix.** A member takes no lower fence either. These are exactly the records that the manager merges, so it ends up signing one that the member takes. No record of one history lowers a fence.

**Test.** `a_spared_write_hides_no_later_one_though_the_manager_has_lost_the_fence` fails without the fix and passes with it. Its mutant is `fences_fall`.

**Cost.** A member that holds such a lost fence takes the manager's next records only after `manager resume`.
