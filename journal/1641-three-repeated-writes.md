# Three ways in which a client repeats a write

[Journal 1507](first-engine/1507-attempts-on-eight-fixes.md) left three schedules in which X is written, replaced by Y, and comes back.

## A sharer that uses two connections: closed

It repeats X on a second connection before the gateway has seen the first one end.

| option | verdict |
|---|---|
| Only the newest connection may write | The second copy comes on the newest. Any `nbdinfo` would also cost a busy guest errors. |
| Refuse a match with any other connection's entry | Chosen. It replaces two conditions by one. Whoever writes equal bytes on two connections at once gets an error with no fault, and has been told to use one. |

## `werror=stop`: a new write

QEMU gets EIO for the second copy, stops, and sends a third when it is told to continue. On the wire there are a failed write, which may have had its effect, another host's write, and a write that the client sends after it has had the error. That history is linearizable.
A guest's kernel that retries after the error sends the same bytes.

| option | why not |
|---|---|
| Answer the second copy with success, and write nothing | The gateway cannot tell it from a new write of the same bytes, whose first reply had arrived. That write would be lost in silence. |
| Go on refusing | Every crash of a gateway would stop such a guest for good, and any file system that retries, although nobody had replaced the write. |
| Refuse only if the sectors have changed since | A first copy that was never made and one that was replaced look alike, unless each write first reads its sectors. And the guest would still be stopped for good. |

The test now asserts that QEMU stops with Y in place, and that it can go on. The guide tells sharers to use `werror=report`.

## A client that writes before the greeting, behind a proxy: a breach of NBD

In NBD the server speaks first, and a client sends requests only after the negotiation. This client sends a write and hangs up before its proxy has even connected. The gateway then sees a new connection that negotiates and writes, byte for byte as a new client does
(`lab/reproducers/proxy_shows_the_same_bytes.py` shows the like). To refuse it is to refuse every new client. NBD's negotiation has no nonce that a client must repeat. TLS has, so a gateway that requires TLS is not exposed, unless the proxy ends the TLS.
The test now asserts that this connection is the only one that writes.
