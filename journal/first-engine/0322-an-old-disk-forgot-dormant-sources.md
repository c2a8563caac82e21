# 0322. N322: an old disk forgot that sources were dormant, and brought a dead write back

**How it showed.** In a story at 4+2, with one fault at a time. Three dormant sources and one member hold a dead write B, and a close has missed it, as it may. Two members are restored in turn from
copies that were taken before the sources became dormant, and neither hears the manager. A lying client's Vouch has each of them reconstruct B. With one liar, B then has m holders among the members.

**Cause.** A close leaves out the sources that are dormant or dropped in a record that m+f members have. That record has the same epoch as the one before, so no peer refuses a member that has forgotten it.
A member that starts learned its fences from m peers, but not its group's record.

**Fix.** A peer's response to `AnnounceIncarnation` carries its record of the group. A member serves no Vouch until m peers have responded, and a correct one of those has the record that the close went by.

**Test.** `forgotten_record::a_member_that_has_forgotten_that_sources_are_dormant_brings_no_dead_write_back` failed before the fix. The mutant is `no_relearned_sources`. `nor_one_that_has_forgotten_that_they_were_dropped` plays the same with dropped sources.

**Cost.** The format of `IncarnationRecorded` changes, and each is longer by one record.

A server that may take the record only from the manager is the subject of [0410](0410-a-record-that-is-left-to-the-manager.md).
