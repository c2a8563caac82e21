# 0550. N550: an early read counted members that had not taken its record

**How it showed.** In a story at 4+2, with one liar and no other fault. A dead write B is held by a source, two members and the liar. The manager drops the source, and a new holder has that record. The members
do not, and have promised a later manager to take no earlier record from a client. The holder cannot reach the two, and its [early read](0162-reads-with-2f-servers-down.md) returns A. The liar then has B
rebuilt with the source's piece, and the holder's next read returns B.

**Cause.** The check takes `Authorized` to mean that a member has stored the group's record, and so uses no other source. But a member that [withholds](0113-every-start-is-a-term.md) the record for the manager
answered `Authorized` too. A close was not affected, since its requests name the revision.

**Fix.** Such a member answers `TryAgain`. It still remembers the grant, and serves the client's other requests as before.

**Test.** `forgotten_record::an_early_read_counts_no_member_that_has_not_taken_its_record` failed before the fix. The mutant is `authorizes_without_the_record`.

**Cost.** An early read waits until the manager has sent the members that record, as the close already did ([N304](0304-a-recovering-manager-that-dies.md)). No format changes.
