# 3041: Plain TCP needs the admin's word

**Problem.** Behind a proxy, only the newest connection may write. But a proxy can open the newest connection for a client that left long ago, and deliver its write on top of a later one ([1902](1902-the-late-copies-that-remain.md)).
A rule against requests that arrive with the negotiation caught some of those, and `reconnect_behind_proxy.py told hasty paced` and `split` got past it.

| option | outcome |
|---|---|
| Let plain TCP only read | Safe, but an upgraded gateway would start and then fail every guest's write. |
| Let `join --listen` write `behind_proxy = false` | Built first, and dropped. The loss would have stayed the default. |
| **Refuse to start without TLS or `behind_proxy = false`** | Chosen. Only a live client completes a handshake, so the rule about early requests is deleted. `join` needs `--no-proxy`, and says so before it uses up the token. |

`behind_proxy = true` needs TLS on Unix sockets too, since the same replay works there. A proxy that ends TLS is itself the client, and no gateway can check what it replays.
