# 0107. L7: over TCP, a departed client's late packet replaced its successor's write

**How it showed.** A client's last write and its FIN were 200 ms late, as after one lost packet. Its successor's write to that block had been acknowledged by then, and was replaced,
in 5 of 5 tries of `reconnect_slow_tcp.py`.

**Cause.** The gateway made a new connection wait for older ones that had hung up or had a backlog. A connection whose last packets are still on their way looks idle.

**Options.** Ending the older connections, or dropping `CAN_MULTI_CONN`, breaks clients with several connections. Making the new connection wait until each older one is probed needs
a message that NBD does not have, since a server may send nothing unasked, and a dead host would hold up its successor.

**Fix.** The burden of proof is on the old connection, at the moment when it has a write, and so is owed a reply (`crates/gateway/src/disconnects.rs`). After another connection's first
request, a connection starts no write until its client has been seen to be there. Over TCP, its host must acknowledge a byte that was sent after that request. A closed socket answers with a
reset instead, and the write is dropped unanswered. If no reply is ready, the first byte of the next one is sent ahead: all replies begin alike. A new connection waits only for writes that
have already begun, and whose client has not been seen since. The rule about backlogs and the limit of 250 ms on a round trip are deleted.

A first version let a new connection wait only for the writes that overlapped its request. No acknowledged write was replaced, but the check of the promises showed that this broke P45: a successor had an answer, and the dead
write appeared later. That form is now used only beside a live connection that has no byte left to probe with.

**Tests.** `lab/reproducers/reconnect_slow_tcp.py` fails without the fix and passes with it. `several_connections.py` has qemu-img and nbdcopy write beside a stream of new connections, and
reads a block from a new connection while a live one's write to it is stalled.

**Cost.** None of it was timed.

- Each request takes one more lock of its attachment, and a write takes three.
- After each new connection, every other TCP connection's next write waits for one round trip, the client's delayed acknowledgement, and up to 10 ms.
- A new connection's first request waits for the other connections' writes in progress, or for their probes, which begin within 100 ms.
- A client with structured replies may get an empty chunk where it got a simple reply. NBD allows both.
- A client that shuts down its sending side with writes still unread, when another connection has arrived since its last write, however long ago, is taken for gone, and those writes are not made or answered.
- Replies have six or seven bytes in common. A connection that uses them all up on one write, because each probe took over a second and another connection arrived in each, is hung up on. One that uses them up while its
  writes are stalled starts no further write until one of its requests has ended.

**Limits.** The proof comes from the TCP peer. A proxy between client and gateway that holds back a hang-up hides it: `reconnect_behind_proxy.py` is expected to fail. The gateway then gets the very bytes that a live client with two
connections would send, whose write must be made, so only refusing such clients could cure it. A successor is a connection that makes its first request after the old one has
closed: a client that sends a write again on a connection that it was already using is [N362](0362-a-write-sent-again-on-another-connection.md).

**Changed tests.** The unit test of the deleted barriers is replaced by four of the new rule. `the_writes_of_a_closed_connection_land_before_those_of_the_next` now waits until the gateway has taken all
128 writes before it hangs up. It asserts that they all land, and a departed client's unread writes may now be dropped. Its assertions are unchanged.
