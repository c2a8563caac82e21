# 2647: A stall of 20 s gives a TCP sharer EIO

**Found by** an independent test of [2641](2641-a-killed-sharers-write-outlived-its-wait.md), by a model. That fix caused it.

**How it shows.** Two servers are paused for 25 s while a sharer's write waits. The gateway hangs up, and the guest's next writes to its last places fail (P22). It takes TCP, without `behind_proxy = false`.

**Cause.** A proxy answers for a host that has died, so only a new connection shows that a client lives. A lost TCP connection costs the errors of [2043](2043-errors-after-a-clean-restart.md).

**Narrowed.** The 20 s now count from the client's last input ([2847](2847-a-dead-sharers-long-write-went-on-behind-a-proxy.md)), so a guest that still sends any request is not hung up on.

**Open: no fix keeps both promises.** The gateway gets the same bytes from a live client that waits, and from a proxy whose client has died. The write must go on in the first case, and must not in the second.
An NBD client reacts only to a reply or to a hang-up. A reply must be an error, since the write is not made. After a hang-up, a new write looks like a copy ([2441](2441-an-attempt-to-refute-no-cure.md)). The error was preferred to the loss.

| option | why not |
|---|---|
| Apply the rule only with `behind_proxy = true` | A dead guest undoes a survivor's write behind any proxy that nobody has declared. |
| Make the write if nobody has written there meanwhile | A survivor's read leaves no trace, and its write may wait through the same stall. |
| Take a prompt reconnection as proof that the earlier replies arrived | A proxy may drop replies, and yet pass the hang-up on. |
| Take a cookie's reuse as proof of all earlier replies too | It would spare some of the errors, but not those of the last replies. It was not built. |

**Test.** `lab/reproducers/finds/writes/a_pause_of_two_servers_gives_a_tcp_sharer_eio.py`, which is expected to fail.
