# 4125: A near reader starves a distant one

**This bug is open.**

**Found by** an independent test that recorded clients' requests, by a model.

**How it showed.** A guest wrote steadily, and a reader near it caused four commits a second. A reader 400 ms away got no answer for a block that nobody wrote, until the others stopped.

**The cause.** A follower's search of the index begins again at each commit, and takes at least two round trips: one for the catalog, and one for the top page.

**Why the obvious fix is not enough.** The finder proposed to let the search end in the commit in which it began. But each commit replaces the top page, and members free the old one as soon as they have the record. That page is gone before the second round trip arrives.
Keeping cached pages across commits does not help either, since the top page is new each time. This was read in the code, and not tried.

**What would cure it.** Either members keep the index of a followed volume's last commits for some seconds, which takes space that no quota has. Or the holder leaves more time between the commits for barriers while a reader says that it is starving, which needs a new petition and does not slow the holder's own commits.
[2891](2891-a-near-sharer-starves-a-distant-one.md) needs much the same.

**The test.** The story `a_distant_reader_reads_although_each_of_its_round_trips_lasts_for_a_commit` is expected to fail.
