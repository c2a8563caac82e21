# 2047: SIGTERM cut off the last replies

**Found** by an independent test of NBD clients, by a model. A busy TCP client got one reply of five, and then a reset.

**Cause.** Linux discards unsent output when a socket is closed with input unread.

**Fix.** A session that winds down closes once the client's host has acknowledged everything. To wait for the client's hang-up would make every stop beside an idle QEMU take 5 s.

**Cost.** A client that takes no replies makes the stop last those 5 s.

**Test:** `a_session_that_winds_down_delivers_its_replies_though_the_client_sends_more`.
