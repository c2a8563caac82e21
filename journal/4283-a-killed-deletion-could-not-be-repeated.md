# 4283: A killed deletion of one volume's back-ups could not be repeated

**Who found it.** An independent test of the back-ups' fixes, by a model.

**How it showed.** The repeat of `backup delete db=17` deleted nothing and exited with 0, and the pieces stayed.

**The cause.** It looked for the volume among the back-ups, and one whose manifest a deletion has removed is none.

**The fix.** If no back-up has that id, it takes the attempts whose sealed copy of the manifest has it.

**The cost.** None. A pruning still does not finish such a deletion, since a mark may be that of one which was given up (4080).

**The test.** `a_killed_deletion_of_one_volumes_back_ups_can_be_repeated`.
