# 1800: Late copies of writes and requests

Journals 1641, 1705 and 1785 left these open. In each, something that was sent long ago acts as if it were new.

## QEMU with `werror=stop`

The gateway refuses the second copy of X. QEMU stops, and sends a third when it is continued. On the wire that is a failed write and a new one, which is linearizable. The guest, however, has sent one write, and others see X, Y, X.

Two clients can send these same bytes: that QEMU, and a guest that has seen the error and means X anew. To write is wrong for the first, and to acknowledge without writing is wrong for the second. Only an error is right for both.
So no gateway can be safe and also let every such guest go on. A durable stamp of the first copy would not change that: it spares the error only where nobody has replaced X.

| option | verdict |
|---|---|
| Refuse once | The write is undone in silence. |
| Refuse for good | A guest could never again write those bytes there. |
| Refuse until the client reads those bytes, or writes others | A program that just retries never gets through. |
| The same, but only after a flush | Chosen. QEMU flushes its disks whenever it stops a guest, and a plain retry has no flush. |

The price is that such a QEMU must be restarted, even if nobody had replaced its write. A `system_reset` did not get its IDE disk going again, and the cause was not looked for.
A third copy is not recognised if QEMU merges it with a neighbour, has been migrated, or has `cache=unsafe`.

## A client that writes before the greeting

Behind a proxy that connects late, its negotiation and its write come in one piece. A conforming client's request never comes before the reply that opens the volume. So a connection with such an early request does not write.

The old test had the proxy negotiate by itself, await the reply, and only then pass the write on. That is a new client in each byte and in its timing, and NBD has no nonce to echo. To refuse it is to refuse everybody.
That history is also linearizable: the write was never answered, and takes effect once. The schedule stays, as `paced`, and THREAT-MODEL.md states the bound.

## The API

| gap | fix | other options |
|---|---|---|
| A forgotten key gave a revoked secret again. | The hashes of ended tokens are kept, and never issued again. A restore may lose them, but it also ends the token from which the secret was derived. | A random secret would have to be stored for the retry. |
| A late copy of a refused request acted. | A refusal that depends on the volumes spends the key, and later copies get the same code. It counts against the rate, since it costs a row. | A retry after `in_use` could keep its key only if it could be told from a late copy. Refusals in memory would not last through a failover. |
| Two copies of a clone deleted each other's snapshot. | They take turns, by token and name. Only the leader serves the API, so a lock in memory does. | A snapshot for each copy could not be cleared away by the retry. |
| The 200 for a clone that exists spent no key. | The manager gives that answer, and no longer the handler. | |

`forbidden` and `invalid` spend no key. A renaming is still known only for 32,768 changes, which affects only the answer to a removal of a name that is gone.

## A sharer that an old copy of the state lacks

The epoch of grants now also turns at a term's first detach of a volume's last known sharer. No known sharer is left to be held up by that.
A wrong guess was that a correct host would write on without this. In both schedules that were tried, the close stopped it. But its grant stayed valid for any later shared log.

## Accusations

A client sent each once, so a single lie went unreported if that call failed. It now keeps the certain ones until a manager has them. The others mean something only if they recur, and a new manager could not excuse old ones.
