# 0835. A run at 16+4 that has too many messages

**How it showed.** Seed 3001188049 at 16+4 passed the simulator's limit of 3 million events within its first second.

**Cause.** It is no stall: with a limit of 60 million the run ends, and passes every check. Nearly all of its last messages were Fetches between members. Its liars list invented versions. By reading, each member then asks all members
to vouch for each of them, and each of those fetches from all the others. So the messages grow with the cube of the group's width.

**Nothing was changed,** neither the product nor the limit. We did not measure what such liars cost a real cluster at 16+4.
