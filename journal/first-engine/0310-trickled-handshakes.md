# 0310. N310: a trickle of handshakes from many addresses kept new links out

**How it showed.** Forty addresses begin 20 handshakes each, and send one byte on each every 400 ms. A gateway that dialled then was still
not in after 36 s of simulated time.

**The cause.** [The fix of S8](0138-half-made-handshakes.md) counted only the silence since a handshake's last step. With its 32 steps a peer
could keep a place for 16 s, where it had had 500 ms before. No address was large enough to give way.

**The fix.** All of a handshake's waits for its peer add up. The time for which it waits for the server still does not count.

**The test.** `many_hosts_that_trickle_a_few_handshakes_each_keep_no_gateway_out` fails without the fix.

**The cost.** While the table is full, a correct peer has 500 ms for its whole handshake, and not for each step. A flood from 32 addresses or more that is
faster than the server still fills the backlog.
