# 0512. The model has confirmations and placeholders, and no excuse for quick turns

In half of its runs the model let the next disk be lost as soon as the last server had caught up, and then excused a version with too few holders. In the other half it waited until
the whole group was healthy. Neither is the bound.

**Now** a lost disk is a fault until every correct peer has confirmed the server's start, as in the product ([0103](0103-two-disk-faults-in-turn.md)). The next fault may follow at once, and
too few holders fail the run. So does a lost disk that never recovers, which now catches `lone_commit_is_in_sync`. A story that loses a disk sooner counts as beyond the bound. Those stories were not judged on their holders before, and still catch their mutants.

The model also has sharers with fast clocks, their floor and retry, and placeholders ([0108](0108-a-dead-sharers-write.md)). A new check demands that a sharer's write outranks each that was
revealed before it began and could still be finished. The mutants `no_confirmations`, `pending_not_reported` and `no_placeholders` have a story each.

**Runs.** No failure in 30,000 random and 30,000 aimed seeds at 4+2, nor in 3,000 random ones at 8+4.

The simulator's excuses for faults in quick succession and for changes of key were looked for, and are gone. Its `Overlap::QuickSuccession` only makes attacks strike sooner.
