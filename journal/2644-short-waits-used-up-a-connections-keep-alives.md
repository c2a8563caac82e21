# 2644: Short waits used up a connection's keep-alives

**Found by** a review, by a model ([1990](1990-the-open-bugs-at-the-swap.md)).

**How it showed.** A TCP client was cut off while its write waited for room. Ten other clients in turn waited briefly for that write, and its connection ended.

**Cause.** Each wait asks for a keep-alive, and Linux ends a connection after nine unanswered ones.

**Fix.** Each such request also sets the connection's limit to nine more than have gone unanswered. Linux allows 127, which take longer than the cut that any connection survives.
To ask for fewer would have left a later waiter unable to tell whether the host has come back.

**Cost.** For such a connection, nine takes the place of the host's `tcp_keepalive_probes`.

**Test.** `a_client_with_no_byte_left_outlives_ten_short_waits_in_one_cut`. It counted the requests at a fake socket, and now shows that a real one survives eleven.
