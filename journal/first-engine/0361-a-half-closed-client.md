# 0361. N361: the write of a half-closed TCP client was dropped

**How it showed.** A client opened a volume, sent a write and `NBD_CMD_DISC`, and shut down its sending side. It got no reply, and the write was not made, though no connection had come since its own. The fix of [L7](0107-a-late-packet-of-a-departed-client.md) had caused this.

**Cause.** The reply that opens the volume is a connection's first probe. The gateway looked at its result only at the first request, and by then the hang-up had made it void. So every earlier connection counted as a possible successor.

**Fix.** That probe succeeds once the reply has been acknowledged, whatever has happened since.

**Test.** `lab/reproducers/half_closed.py` fails without the fix and passes with it.

**Cost.** None. A half-closed client beside another connection that has arrived or written since is still taken for gone, and gets no reply.
