# A dead joiner kept its seat on nearly full disks

**Found by** repeats of the end-to-end tests: `a_rebuild_that_lacks_room_is_foretold_fills_nobody_and_ends_when_servers_are_added` once gave up waiting for its moves to end.

**How it showed.** The test's last writes sometimes start moves off the fullest servers, and the server that it then killed and removed was the joiner of one.
That move stayed at 0%, although its former member was up and had the shard.

**Cause.** The new rule for giving up a joiner returned the seat only to a former member that had a free part. A server that sheds shards because it is full may have none.

**Fix.** The planner now asks whether the former member's quotas fit into its disk. That change was made for another find.

**Test.** A copy of the test, which is not kept, wrote until a move began and killed its joiner. Of the runs in which a move began, 2 of 5 stalled before the change, and none of 10 after it.
No test plays this on purpose. A former member whose quotas have outgrown its disk still does not get its seat back, and the test would then fail in the same way.

**Cost.** None.
