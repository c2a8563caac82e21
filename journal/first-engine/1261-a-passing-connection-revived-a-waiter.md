# 1261. N1261: a connection that came and went made another one a waiter again

**Fixed.** It was what was left of [N1201](1201-an-arrival-that-has-passed-still-counts.md). It cost a client its connection, and lost no acknowledged write.

**How it showed.** By reading, and then with fake sockets. Two clients had writes in progress, and the first had no byte left for a probe. A new connection's read waited for the second alone. The first then left a reply unanswered for 10 s,
and another connection came and left. The first client's write stayed unwanted, though no request waited for it.

**Cause.** A client knew how many barriers had met it, but not which. The latest claim stood for them all, even after its connection had left.

**Fix.** A client keeps the numbers of those barriers' claims. A barrier counts only if the client has been neither seen nor found to lack a byte since that claim. Nothing changes in what a barrier holds up.

**What it costs.** A lock and an entry in a set for each client that a barrier meets. This fix left [N1265](1265-a-write-that-waited-for-another-client.md).

**Test.** `a_connection_that_comes_and_goes_makes_no_other_one_a_waiter` failed before the fix.

**Attacks.** A random model of five connections with fake sockets checked that a write is unwanted only while a request waits for its client, that a newcomer passes once all other hosts are dead, and that no entry outlives its barrier.
It found only N1265, and then passed 100,000 seeds. Six threads played it on one table, with no deadlock and no leak. The model was not kept.
