# 1201. N1201: an arrival that has passed a client still makes its write unwanted

**Open.** It is what is left of [N1144](1144-a-waiter-that-has-left.md), whose fix did not bring it. It costs a client its connection, and loses no acknowledged write.

**How it showed.** With fake sockets. A client's write waited, and the client had no byte left for a probe. So a new connection's read of other bytes was let pass.
The old client then left the next byte unanswered for 10 s. Its write was unwanted, though no request waited. This was not played on real processes.

**Cause.** An arrival keeps its barrier until the old client has been seen, since a later request may overlap the write. The barrier counts as a waiter all that time.

**Test.** `nor_does_one_that_has_passed_a_client_that_could_not_be_probed` is expected to fail.

**Not built.** The waiters could be counted for each request that is held up, and not for each barrier.
