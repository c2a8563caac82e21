# 4083: A failed rival took the winner's place

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** Of two back-ups at once, the slow one failed but left its manifest. A restore of that number then failed, or gave the loser's older data.

**The cause.** Nothing in the bucket said which had won, and a restore took the higher random id.

**The fix.** The winner writes a confirmation (4080), and the loser is neither listed nor counted. Among twins of 0.3.0, the whole one wins, and then the later snapshot.

**The cost.** A loser's manifest and pieces may stay until its number expires. Whole twins of 0.3.0 from one second still cannot be told apart.

**The test.** `a_rival_that_has_failed_takes_no_place`.
