# 0620. N620: a spared read counted members that had not fenced a detached sharer

**How it showed.** In two stories at 4+2. A sharer's Prepare of B has reached servers 0 to 2 when the sharer is detached. Servers 0 to 3 confirm the fence, so `volume detach` returns, but 0 lies and hides B.
A [spared reader](0157-a-collection-stops-reads.md) then reads A, and servers 0, 3, 4 and 5 pass its check. The Prepare reaches 4 and 5, the sharer commits there, and the close keeps B. The reader sees the block change after the detach.

**Cause.** The check of an early read holds only of members that have fenced the dead writer. A holder's grant shows that, since it is good in one generation alone. A spared grant is good in several. In one story the reader
knew only an earlier sparing record, and nobody told it of the later one. In the other it showed the right record, but 4 and 5 had promised a new manager to take it from nobody else.

**Fix.** `SparedRead` names the generation of the reader's record. A member in a later one refuses with its own record, and the reader starts again under that. A member in an earlier one asks for the record.
So the m members of a check are all in one generation. After a confirmed fence, only 2f members and f liars can be in an earlier one, and 3f < m.

**Tests.** `a_detached_sharers_write_does_not_appear_over_what_a_spared_reader_has_read` and `nor_if_members_leave_the_sparing_record_to_the_manager` fail without the fix and pass with it. The mutants are
`spared_reads_ignore_later_fences` and `spared_reads_need_no_fence`.

**Cost.** The request grows by four bytes. A spared read starts again at each new generation, as a write does.
