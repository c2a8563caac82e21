# 2108: A resize hung a sharer that was sending

**Found** by an independent test of the CSI driver and the gateway, by a model. After `volume resize --reconnect`, a sharer that sends several writes before it reads was neither answered nor hung up on.

**Cause.** The fixes of 2043 and 2047 let a session linger until its replies are taken. It read nothing meanwhile, so the client stayed blocked in its next write.

**Fix.** A lingering session throws its input away. The client sends those requests again, as it does unread ones.
A deadline was also proposed, and left out: it would cut off a slow client's replies, and turn a paused sharer's next writes into errors. A client that never reads therefore keeps its connection, as it does without a resize.

**Tests:** `a_session_that_winds_down_does_not_block_a_client_that_sends_before_it_reads`, and `a_resize_hangs_a_sharer_that_is_sending.py`.
