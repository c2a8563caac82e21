# 4471: A resize hangs a client that is sending

**This bug is open.** No fix was tried.

**Found by** an independent test of the gateway, by a model. After `resize --reconnect`, a client that was sending behind a large read was neither answered nor hung up on, for 200 s in one run. It takes a client that reads no reply while it sends. Only raw clients were tried, and the finder does not expect it of QEMU or libnbd.

**The cause** (only read, and not proved). The gateway discards a closing connection's input only once all its output is sent.

**The proposed fix.** Discard the input whenever a closing connection's output is blocked.

**The test.** `a_resize_hangs_a_client_that_sends_behind_a_large_read.py`, in `lab/reproducers/finds/open/`.
