# 2845: A long write gives a TCP sharer EIO

**Found by** an independent test of the clients, by a model, on real processes. The fix of [2641](2641-a-killed-sharers-write-outlived-its-wait.md) caused it, and that of [2847](2847-a-dead-sharers-long-write-went-on-behind-a-proxy.md) has widened it.

**How it shows.** On full disks an overwrite of 32 MiB takes a minute. The gateway hangs up after 20 s, and that write and the guest's next ones get EIO (P35). It takes TCP, without `behind_proxy = false`.

**Cause.** It is that of [2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md): a live client that awaits a long write sends nothing, as a dead one's proxy does.

**Open.** To let a write go on while it or an earlier one makes progress is the loss of 2847.

**Test.** `lab/reproducers/finds/writes/a_large_overwrite_gives_a_tcp_sharers_small_writes_eio.py`, which fails. The suite plays the script of 2647 in its place, since this one depends on the machine's speed.
