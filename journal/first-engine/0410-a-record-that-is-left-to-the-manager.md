# 0410. N410: an old disk rejoined without the record that its peers had shown it

**How it showed.** In the story of [N322](0322-an-old-disk-forgot-dormant-sources.md), at 4+2 and with one fault at a time. Each old disk has also promised a later manager to take no earlier record from a peer. It has the volume's
record, but not yet the group's. Both members said that they were in sync, and reconstructed the dead write from sources that the close had left out. The block could then read as either value.

**Cause.** The peers' record was [withheld](0113-every-start-is-a-term.md) for the manager, but their responses still let the member rejoin. A server withholds every record while its manager recovers, so the copy need not be a special one.

**Fix.** Until the member has rejoined, a response with a newer record that it has not taken does not count. That was the rule for a volume's record already. A liar can spoil only its own response with it.

**Tests.** `forgotten_record::nor_one_that_may_take_the_record_only_from_the_manager` and `nor_such_a_one_whose_sources_were_dropped` fail without the fix. The mutant is `rejoins_without_the_record`.

**Cost.** A server that starts after it has missed a record of the same epoch, and has made that promise, serves that group only when the manager has sent it the record. If the manager has died, that is the wait of
[N304](0304-a-recovering-manager-that-dies.md). No format changes.
