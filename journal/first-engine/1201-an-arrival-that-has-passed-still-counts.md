# 1201. N1201: an arrival that has passed a client still makes its write unwanted

**Fixed.** It was what was left of [N1144](1144-a-waiter-that-has-left.md), whose fix did not bring it. It cost a client its connection, and lost no acknowledged write.

**How it showed.** With fake sockets. A client's write waited, and the client had no byte left for a probe. So a new connection's read of other bytes was let pass.
The old client then left the next byte unanswered for 10 s. Its write was unwanted, though no request waited. This was not played on real processes.

**Cause.** An arrival keeps its barrier until the old client has been seen, since a later request may overlap the write. The barrier counted as a waiter all that time.

**Fix.** A request that is held up counts at the client of the first write that holds it up. A barrier counts only until a request has passed it, and not at a client that could not be probed. Nothing changes in what a barrier holds up.

An arrival's barrier still counts, because it may wait for many departed clients. If only the first were counted, their writes would end one client after another, each at its next refusal.

**What it costs.** Eight bytes for each waiting request. If a request overlaps the writes of several dead hosts' connections, none of which has a byte left for a probe, those end one connection after another.
This fix left [N1261](1261-a-passing-connection-revived-a-waiter.md).

**Tests.** `nor_does_one_that_has_passed_a_client_that_could_not_be_probed` and `a_request_makes_the_writes_of_all_that_hold_it_up_unwanted_and_of_no_other` failed before the fix.
