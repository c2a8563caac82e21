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

[N362](0362-a-write-sent-again-on-another-connection.md) has since extended the rule to a client that sends a write again on a connection that it was already using.

**Still open: behind a proxy of which the gateway is not told.** The proof comes from the gateway's peer. A proxy that holds back a hang-up hides it: `reconnect_behind_proxy.py` is expected to fail.

*No cure keeps a live client with several connections working.* Take two connections A and B that are both open, A through a proxy that passes bytes on unchanged and in order, but as late as it likes.

| | the departed client | the live client | what the gateway sees in both |
|---|---|---|---|
| 1 | sends the write O on A, and closes A. The proxy holds both back | | nothing |
| 2 | writes N to that block on B | the same | N on B |
| 3 | The proxy passes O on | sends O on A, once N is acknowledged | O on A |
| 4 | The proxy takes whatever the gateway sends on A | reads it, and waits for the reply | every byte is acknowledged, and none comes back |
| 5 | reads the block on B, and must get N | does so once O is acknowledged, and must get O | the read on B |

The departed client may make its read at any time, so let it do that just when the live one would. The gateway's inputs and their times are then equal, and so are its acts. If it ever acknowledges O and answers the read, one client gets a wrong answer.
Otherwise it stalls O or the read for good, fails one of them, or hangs up, and it does that to the live client too, with no fault anywhere. `proxy_shows_the_same_bytes.py` plays both runs, and asserts that their records are equal and that the live client is served.

The proof does not depend on the kind of probe, since in step 4 the live client sends nothing, whatever it receives. NBD has no message that a client must answer. Under TLS 1.3, a client owes its answer to a `KeyUpdate` only before its next data. Its next request is no proof
either: a live client may have none, and a departed one may have sent two. To wait some time for the hang-up only moves the limit, and would cost a live client that time for each such write.

*What was tried.* The gateway hung up on a connection whose write overlapped a recent one of a newer connection. A client that reconnects then sends the write again, which is proof from end to end. `reconnect_behind_proxy.py` passed, and so did `several_connections.py tcp` and
the NBD fuzzer, which reconnects. But the live client above and that of `hot_block_on_connections.py tcp` lost their connections, as the proof says that they must, and so would any client that uses several as NBD allows. So that cannot be the default.

*The setting.* Only the admin knows of a proxy. With `behind_proxy = true` the gateway makes no probe, and does not offer several connections. A connection starts no write once another has been opened, and is hung up on if it sends one. A new connection waits for all writes that have begun.
So a write starts only while its connection is the newest, and after those of all older ones have ended. A departed client's connection is never newer than its successor's, if it waited for the reply that opens the volume before it wrote.
`reconnect_behind_proxy.py told` passes, with the schedule that fails by default. So did one run of the check of the promises behind its slow proxy. And `behind_a_proxy_only_the_newest_connection_writes_and_only_after_the_older_ones_writes` plays the rule.
The setting costs such a gateway its clients with several writing connections. Any program that opens a guest's URI makes the guest reconnect, and waits for the guest's writes in progress, even for stalled ones.

*A client that does not wait for that reply.* A proxy can pass its open on late, after its successor's. But NBD begins with the server's greeting, and a client that has read it was greeted before it departed, and so before its successor connected.
So a connection also starts no write if one that was greeted after it has been opened before it. The gateway forgets a volume's connections when it closes the volume, so the same holds for a connection that was greeted before the gateway last closed
any volume, and opens one that was opened since. The rule only refuses more writes. `told hasty greeted`, also with `reattached`, fails without it and passes with it. It costs a client one more reconnection if its negotiation overlaps
another client's, or the closing of a volume.

*No cure exists for a client that reads nothing at all.* `told hasty` plays one, which sends its flags, its open and its write before the greeting, against NBD's rules. It is expected to fail. Let a proxy hold all its bytes, and connect to the gateway only after the
successor's write N is acknowledged. In a second run there is no departed client: the one that wrote N connects again, and writes O. A correct client's flags, open and write are fixed by its URI and its data, and do not depend on anything that the gateway
can vary while NBD's clients still understand it. So the proxy can send the same bytes at the same moments in both runs, each after the gateway's reply. The gateway must make O in the second run, or no client could ever reconnect, and must not in the first. Only a challenge could tell
them apart. TLS from the client to the gateway is one, since such a client cannot write before it has read the gateway's handshake, which follows the greeting.

**Changed tests.** The unit test of the deleted barriers is replaced by four of the new rule. `the_writes_of_a_closed_connection_land_before_those_of_the_next` now waits until the gateway has taken all
128 writes before it hangs up. It asserts that they all land, and a departed client's unread writes may now be dropped. Its assertions are unchanged.
