# 0892. N892: servers that lie in turn during one call

**How it showed.** In a story at 4+2. A write is complete at servers 0 to 3, and a read hears 4 and 5, which have missed it. Server 2 reports the old value, restarts, and is in sync. Then server 3 reports the old value, and the read returns it.
No two servers are ever faulty together.

**State: open, and no fix is possible.** `former_liars::two_servers_that_lie_in_turn_during_one_read_do_not_make_it_stale` is expected to fail.

**Proof.** Take two runs of any protocol. In the first, a block holds A, nobody writes, and all servers are correct. A read must end, and return A. In the second, another client has first written B. The reader's messages are then
delivered one at a time. Each server lies just while it answers, by saying what it said in the first run, and loses nothing. At most one server is faulty at any moment. The reader sees the same in both runs, and so returns A, where it must return B.

So no number of rounds and no size of quorum helps, and the bound must count every server that lies at any time during a call. That is all that is proved. Once a former liar is in sync, it does not count against later calls
([N891](0891-an-acknowledgement-that-was-dated-ahead.md)).

A second round could expose the story's first liar by its restart. It would double every read, and the liar need only leave the restart out.

**A second reading** found that the proof holds, with three premises that it does not name.

- The reader learns of the write only from the servers. A protocol that asked a trusted party at every read and write would escape, so "any protocol" means any that serves without the manager. Fresh proofs that servers fetch from each other do not help, since each
  peer can lie in its turn too.
- The read uses no time. If liars needed a known time to take turns, a read could refuse answers that lie further apart. The bound gives no such time.
- The liars still have A's pieces, which the servers dropped while they were correct. They can have them from a lying client, and need none if the block was unwritten.

The proof may need every server to lie in its turn. It does not show that a protocol must fail with just two such liars, as this one does at 4+2. A larger quorum would raise that number, at the price of reads beside dead servers.
