# 1054. N1054: a recovery takes a joiner whose source was dropped for a member that has joined

**Open.** It is what is left of [N1048](1048-a-recovery-knew-only-one-joiner.md).

**How it shows.** In a test of the manager. A group has 13 members removed by force while no move ends. Its record has room for 12 sources, so one is dropped, and that source's successor has not caught up. The manager starts on a copy from
before all this. It calls a deletion confirmed on the word of three older members and that successor. The test goes no further. As in N1048, a liar and the members that lack the deletion could then undo it.

**Cause.** A recovery tells a joiner by its source, or by its being the latest member. This one is neither.

**Why it is not fixed.** A recovery could mark every unknown member of a full record. But [N741](0741-a-joiner-undid-a-confirmed-deletion.md)'s count of new members has the same gap, and would have to leave out all that ever replaced another.
Such a group's volumes could then wait for good after a forced `resume`. The cure is a mark in the group's record, which changes the format at every node. Neither was tried.

**What to do.** After a recovery, let such a group get in sync before you rely on a deletion, a `volume detach` or a `revoke`.

**Test.** `nor_does_a_joiner_whose_source_the_record_has_dropped` is expected to fail.
