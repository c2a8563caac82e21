# 0985. N985: a guest's waiting reads made each turn of its worker take seconds

**How it showed.** By hand, over TCP, with [N980](0980-a-flood-of-small-writes.md) fixed. Four connections had 4,000 stalled writes, and no byte left for [a probe](0107-a-late-packet-of-a-departed-client.md). Two hundred new ones then sent reads of the last
write's byte. Another volume's flushes took 1.4 to 3 s each on a very busy machine.

**Cause.** Every 10 ms, each waiting read searched all the earlier writes again for one that it overlaps.

**Fix.** A request goes on from the write that last held it up (`crates/gateway/src/disconnects.rs`). A write that has let it pass cannot hold it up later, since what is known of a client only grows.

**Test.** `a_waiting_request_goes_on_from_the_write_that_holds_it_up_and_clears_none_for_others` plays the rule. No test asserts the time. In the case above, the first flush then took 0.26 s, and the others under 7 ms.

**Cost.** Eight bytes for each waiting request.
