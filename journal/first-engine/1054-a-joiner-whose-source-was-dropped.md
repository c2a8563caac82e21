# 1054. N1054: a recovery took a joiner whose source was dropped for a member that had joined

It is what was left of [N1048](1048-a-recovery-knew-only-one-joiner.md).

**How it showed.** In a test of the manager. A group has 13 members removed by force while no move ends. Its record has room for 12 sources, so one is dropped, and that source's successor has not caught up. The manager starts on a copy from
before all this. It called a deletion confirmed on the word of three older members and that successor. In a second test, such a successor counted among the m members that a forced `resume` waits for, and a confirmed deletion was undone,
as in [N741](0741-a-joiner-undid-a-confirmed-deletion.md).

**Cause.** The manager told a new member by the source at its position, or by its being the latest member. This one is neither.

**Fix.** A group's record has the new field `settled_epoch`, which is the epoch in which the group was made or its last move ended. The members that took their shards later are new, whatever has become of their sources. A recovery marks those as joiners,
and N741's count leaves them out. That also fixes [N1150](1150-a-joiner-whose-source-is-a-member-again.md).

**Tests.** `nor_does_a_joiner_whose_source_the_record_has_dropped` and `a_joiner_whose_source_the_record_has_dropped_does_not_help_to_undo_a_deletion` fail without the fix and pass with it. The manager's test cluster checks of every record
that it has new members exactly if it has sources.

**Cost.** A group's record has 4 more bytes, in messages, on the servers' disks and in the manager's database. The versions of those formats had already risen since `a51b7dc`, and do not rise again. The waits of N741 and N1048 now apply to these members too.

**What was not chosen.** Without a new field, a recovery could only doubt every member of a full record that has ever replaced another. An old group's volumes could then wait for good after a forced `resume`, and N1150 would remain.
