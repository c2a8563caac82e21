# 1265. N1265: a write that waited for one client made another's write unwanted

**Fixed.** It was what was left of [N1261](1261-a-passing-connection-revived-a-waiter.md). It cost a client its connection, and lost no acknowledged write.

**How it showed.** By reading, and then with fake sockets. A new write overlapped writes of two clients. The first client's ended, and its host took no reply for 10 s. Its other write was then unwanted, though the new write waited for the second client alone.

**Cause.** A barrier counted at every client that it had met, until a request passed it. That is exact for an arrival, which conflicts with all the writes that an unseen client can have in progress. A write conflicts with only some.

**Fix.** Only an arrival's barrier counts. A waiting write counts at the client that holds it up first, like any request. Nothing changes in what a barrier holds up.

**What it costs.** On full disks, if a write of a connection that has been let in overlaps the writes of several departed clients, those end one client after another. Each takes up to two more attempts, which are half a second apart,
or 16 s if its host is dead and has no byte left for a probe.

**Test.** `a_write_does_not_count_as_a_waiter_once_the_write_that_it_overlaps_has_ended` failed before the fix.
