# 0106. L6: a departed client's write replaced its successor's

**How it showed.** A client sent a write and closed its socket. Only then did its successor connect and write the same block, which was acknowledged. The block then held
the old write. No fault was needed: with one busy neighbour, `reconnect_race.py` saw it in 5 of 109 tries on a Unix socket, and in 5 of 318 over TCP.

**Cause.** A new connection waited only for connections whose own workers had already noticed a hang-up. A worker in a long turn had not, and its write got the later timestamp.

**Fix.** It is that of [L7](0107-a-late-packet-of-a-departed-client.md), which needs no worker to notice anything in time. Every write is recorded in a table of the attachment before
it starts. Either the successor finds that record and waits, or the old connection finds that another has arrived, asks the kernel whether its own client has hung up, and drops the write.

**Tests.** `lab/reproducers/reconnect_race.py`, on both kinds of socket, fails without the fix and passes with it. The unit tests in `disconnects.rs` play both orders.

**Cost.** See L7.
