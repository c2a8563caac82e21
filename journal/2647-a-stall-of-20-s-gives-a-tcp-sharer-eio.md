# 2647: A stall of 20 s gives a TCP sharer EIO

**Found by** an independent test of [2641](2641-a-killed-sharers-write-outlived-its-wait.md), by a model. That fix caused it.

**How it shows.** Two servers are paused for 25 s while a sharer's write waits. The gateway hangs up, and the guest's next writes to its last places fail (P22). It takes TCP, without `behind_proxy = false`.

**Cause.** A proxy answers for a host that has died, so only a new connection shows that a client lives. A lost TCP connection costs the errors of [2043](2043-errors-after-a-clean-restart.md).

**Open.** The gateway gets the same bytes from a live client that waits, and from a proxy whose client has died. The write must go on in the first case, and must not in the second.
To apply the rule only with `behind_proxy = true` would spare these errors, and let a dead guest undo a survivor's write behind any proxy that nobody has declared. The error was preferred to the loss.

**Test.** `lab/reproducers/finds/writes/a_pause_of_two_servers_gives_a_tcp_sharer_eio.py`, which is expected to fail.
