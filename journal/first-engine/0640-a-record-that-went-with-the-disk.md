# 0640. N640: an early read counted a member that had lost its record with its disk

**How it showed.** In the story of [N550](0550-an-early-read-and-a-withheld-record.md), at 4+2 and with one fault at a time. Member 4 takes the holder's record, in which the source is dropped, and answers `Authorized`. It is rolled back
before any peer has that record, may now take it only from the manager, and is soon in sync again. Then it confirms the read twice. The holder returns A, a liar has member 4 rebuild B with the source's piece, and the next read returns B.

**Cause.** The check tied a member's two reports to one incarnation, but not the `Authorized` that came before them.

**Fix.** The check asks for a report, then shows the records, and then asks again. The common moment follows the last `Authorized`. Two reports in one incarnation thus show that the member had the records at that moment, and the second
shows that it did not hold B then. If it is rolled back later, it hears a correct one of the other counted members when it rejoins ([N410](0410-a-record-that-is-left-to-the-manager.md)).

**Test.** `forgotten_record::nor_one_that_has_lost_that_record_with_its_disk` failed before the fix, with the wrong answer. The mutant is `records_outlive_disks`.

**Cost.** None that was seen. An early read has the same four rounds, and no format changes.
