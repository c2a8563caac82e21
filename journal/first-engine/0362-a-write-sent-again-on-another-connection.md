# 0362. N362: a write that was sent again on a connection already in use

**How it showed.** A client with two connections closed one, and sent its unanswered write again on the other, as Linux's nbd does after a timeout. It then wrote the block anew. The first copy landed last, whether it had been waiting in the gateway, was
still unread, or was still on its way. That was so before the fix of [L7](0107-a-late-packet-of-a-departed-client.md) too.

**Cause.** Only a new connection counted as a successor.

**A first attempt** added two rules for a connection whose hang-up had reached the gateway. That left the write whose end of stream is late, and the write whose worker gets no turn while both newer ones are made. Both rules are deleted.

**Fix.** L7's rule now holds for every write (`crates/gateway/src/disconnects.rs`). A write *claims* its bytes when it is read, and a connection's first request claims the whole volume. Of two overlapping claims of different connections, a write with the
later one starts only once its client has been seen after the earlier one. A write with the earlier one holds up the later, until it has ended or its client has been seen after that later claim. The last 256 claims are remembered, and an older one is
taken to overlap everything.

**Why it is safe.** Let a client close connection C with the write w unanswered, and then send an overlapping write v on another. v's claim is made after the close, so C's client is never seen after it. If w's claim is the later, w never starts. If it is the
earlier, v waits until w has ended. A claim that is withdrawn, after a second without an answer to its probe, belongs to a write that has not started, and is made anew. Claims are ordered under one lock, so no thread has to notice anything in time. No server takes part.

A request that waits no longer holds up its connection's later ones. Otherwise a stalled write would have stopped the reads of every connection that wrote the same block. One probe also serves all the writes that wait.

**Tests.** `lab/reproducers/resend_on_another_connection.py` fails without the fix and passes with it: `queued` and `unread` at 70b0f0b, and `late` also after the first attempt. The unit tests
`a_write_in_progress_holds_up_another_connections_whether_or_not_its_hang_up_is_known` and `a_late_write_starts_only_if_its_client_is_seen_after_the_writes_that_it_overlaps` play the two orders, the second also with forgotten claims. The first fails if a write does not wait for earlier claims, and the second if only arrivals call for a probe.
`hot_block_on_connections.py` has four live connections write one block in turn, with deep queues, and without a quorum.

**Cost.** A client with one connection pays nothing new.

- Over TCP, a write that overlaps another connection's recent one waits for a round trip and the client's delayed acknowledgement. In one run each of `hot_block_on_connections.py tcp`, on a busy machine, a write and a read took 20.3 ms, against 5.4 ms before.
  2,000 writes at once took 0.15 s against 0.14 s. On a Unix socket the figures were 3.2 against 3.1 ms, and 0.21 against 0.18 s.
- So does a TCP connection's first write after 256 of the others', whatever it overlaps.
- While several connections have writes in progress, each new write searches them all, under the attachment's lock.
- An attachment keeps 6 KiB of claims.
- A stalled write uses up its connection's bytes to probe with, if six or seven overlapping writes follow one by one. Later ones wait until it has ended, and so do that connection's own writes that need a probe, unless another request of it ends.

**Changed tests.** The unit tests of `disconnects.rs` follow the new interface. The test of the two deleted rules is replaced by the two above, which need no known hang-up. In `arrivals_during_a_probe_wait_for_its_write_but_not_for_a_dead_host`, the probe's byte
now leaves before the arrival, since a byte that leaves after it is good proof and now counts as such. Its assertions stay, and it has one more.

**Limit.** A proxy hides the hang-up here as it does in L7.
