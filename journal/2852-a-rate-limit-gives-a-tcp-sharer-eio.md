# 2852: A rate limit gives a TCP sharer EIO

**Found by** an independent test of the fix of [2848](2848-a-dead-sharers-write-waited-behind-its-old-connection.md), by a model, on real processes. That fix caused it.

**How it shows.** A live guest zeroes 80 MiB under a rate limit, over TCP with the default settings. The gateway hangs up, and the guest's next writes get EIO (P51).

**Cause.** A connection holds at most 64 MiB, which includes the writes whose replies are throttled. The next request waits for those, and starts over 20 s after its client's last input. A dead client's must not start then ([2849](2849-old-input-counted-as-a-sign-of-life.md)).

**Open.** Any input now keeps the guest connected, even unread input. A cure would be to give back a write's room when it is made, and not when it is answered, so that no request waits for the limit. It was not built. The error was preferred to the loss.

**Test.** `lab/reproducers/finds/writes/a_rate_limit_gives_eio_to_a_live_tcp_sharer_that_zeroes.py`, which fails. The suite plays the script of [2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md) in its place.
