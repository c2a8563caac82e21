# 0741. N741: a joiner helped to undo a confirmed deletion

**How it showed.** In a test of the manager. Four members confirm a deletion, and one of them lies. Another is then replaced by a joiner that has yet to sync the deletion. The manager starts on an old copy, finds the move, and is forced on with
the liar, the joiner and the two members that lack the deletion. It signed the volume anew, which undid the deletion for good. No data had been discarded.

**Cause.** At most m-1 members lack a [confirmed](0540-acknowledged-before-it-was-safe.md) record, but a later move can add one more.

**Fix.** Three rules keep the count.

- A move that the state lacks begins a recovery. So while any member of a group has yet to show its records, the members that have replaced a source do not count among the m that a volume's next record waits for. The others were members when the record was confirmed.
- A joiner counts as joined, and its move can end, only when it has synced the manager's records up to the group's. So at most m-1 members that are not joiners lack a confirmed record, after any number of moves. With at most 2f joiners, all members together include a witness.
- Nothing [refutes](0742-an-unrefuted-deletion.md) a deletion any more, so the absent witnesses are believed whenever they are back.

The same schedule let a revoked admin force the manager on, or be served after a true admin had done so and the manager had restarted. The checks of admins now count as those of volumes do, and so does the hint of a refused `resume`.

**Tests.** `a_joiner_does_not_help_to_undo_a_confirmed_deletion`, `a_joiner_whose_source_stays_away_does_not_help_to_undo_a_confirmed_deletion`, `a_move_does_not_end_before_its_joiner_keeps_what_was_confirmed` and
`a_joiner_does_not_help_a_revoked_admin`. Each failed without its part. The reports of the unit tests' helper `report_in_sync` now say that the records are durable.

**Cost.** After `resume --force`, a volume whose group is in a move may wait until an absent member is back or is replaced. If that is so of most groups, an admin needs `--manager-key`. A move waits for one sync at its joiner.

**The absent witnesses cannot be replaced.** If all 2f+1 correct ones stay away through a forced `resume`, no move begins: that takes m other members that have caught up, and a joiner catches up only from m peers, which include a witness.
So the volume waits. The test is `the_absent_witnesses_of_a_deletion_are_not_replaced`.
