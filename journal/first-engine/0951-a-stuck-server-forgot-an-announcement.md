# 0951. N951: a stuck server forgot an announcement that it had confirmed

**How it showed.** By reading, and then in a test of the server. A store that is stuck saves only the oldest of its unsynced [announcements and deletions](0742-an-unrefuted-deletion.md). If more volumes were being deleted than the file has room for,
a deletion pushed its announcement out of the file, and was not saved itself. After a power cut the server had neither.

A manager on an old copy could then have said "not in force" without signing anything, and a later one would have obeyed the deletion from a liar. That sequel was not played.

**Cause.** The deletion went to the end of the queue.

**Fix.** It takes its announcement's place, and is no longer than that.

**Test.** `a_saved_announcement_is_dropped_only_for_a_saved_deletion` fails without the fix and passes with it.

**Cost.** None.
