# 1321. N1321: a flood of NBD connections from the guest's own address, or from very many

**Open.** It breaks P10 and P45, since a guest that has lost its connection does not get back in. It loses no data, and the guest's open connections go on. It is what [N873](0873-a-flood-of-nbd-connections.md) left, and it had no test.

**How it showed.** A guest has the greeting of a gateway that takes 256 connections. Others then connect 640 times, from the guest's own address or each from another, and the guest is hung up on.

**Cause.** Until a client has named its export, only its address or socket tells it from a flood. Where that does not, the oldest connection gives way.

**Tests.** `lab/reproducers/connection_flood.py tcp same` and `tcp wide` are expected to fail.

**Not built.** A random choice of the victim would let a guest in by chance, but would not keep the promise. As it is installed, a gateway has no port, and only those who can open an attachment's own socket can flood it.

**The port of the metrics breaks no promise.** A flood there can keep Prometheus or a browser out. But that port has a thread of its own, and pauses after each connection, and neither a guest nor `stonework status` uses it.
