# 0741. N741: a joiner helped to undo a confirmed deletion

**How it showed.** In a test of the manager. Four members confirm a deletion, and one of them lies. Another is then replaced by a joiner that has yet to sync the deletion. The manager starts on an old copy, finds the move, and is forced on with
the liar, the joiner and the two members that lack the deletion. It signed the volume anew, which undid the deletion for good. No data had been discarded.

**Cause.** At most m-1 members lack a [confirmed](0540-acknowledged-before-it-was-safe.md) record, but a later move can add one more.

**Fix.** A move that the state lacks begins a recovery. So while any member of a group has yet to show its records, the members that have replaced a source do not count among the m that a volume's next record waits for.
Nor does a member help to [refute](0700-a-lost-deletion-destroyed-later-writes.md) a deletion that a source in its place has shown. A first fix left out only joiners, and failed once the joiner had caught up.

**Test.** `a_joiner_does_not_help_to_undo_a_confirmed_deletion` fails without the fix and passes with it.

**Cost.** After `resume --force`, a volume whose group is in a move may wait until an absent member is back or is replaced. A lost deletion that a source holds is harder to refute ([N742](0742-an-unrefuted-deletion.md)).

**What is left.** A new member that has caught up still helps to refute a deletion if its source stays away through a forced `resume`. The volume is then back, with its data.
Not to count that member would have more lost deletions obeyed, which destroys data. `a_joiner_whose_source_stays_away_does_not_help_to_undo_a_confirmed_deletion` is expected to fail.

**Not tested.** New members still count where the manager decides whether it has heard of every revocation.
