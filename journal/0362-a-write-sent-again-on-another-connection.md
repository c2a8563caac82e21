# 0362. N362: a write that was sent again on a connection already in use

**How it showed.** A client with two connections closed one, and sent its unanswered write again on the other, as Linux's nbd does after a timeout. It then wrote the block anew. The first copy landed last, whether it had been waiting in the gateway or was still unread.
That was so before the fix of [L7](0107-a-late-packet-of-a-departed-client.md) too.

**Cause.** Only a new connection counted as a successor.

**Fix.** Two rules in `crates/gateway/src/disconnects.rs`. A connection asks the kernel whether its client has hung up before it starts a write that follows another connection's, and drops the write if so. And once a connection is known to have hung up,
its writes in progress hold up every write that overlaps them.

**Tests.** `lab/reproducers/resend_on_another_connection.py`, with `queued` and `unread`, fails without the fix and passes with it. `a_connection_that_was_in_use_already_can_succeed_one_whose_hang_up_is_known` plays both rules.

**Cost.** One system call for each write that follows another connection's, which was not timed. A client with one connection pays nothing. A write that is held up holds up its connection's later requests.

**Still open.** Both rules need the hang-up to have reached the gateway. Over TCP it may be late: `resend_on_another_connection.py late` is expected to fail. The gateway then sees what a live client would show it, and only a probe before every write could tell them
apart, at a round trip each. By reading, the second rule also misses a write if the old connection's worker gets no turn while both newer writes are made.
