# 2441: An attempt to refute "no cure"

Journals [1641](1641-three-repeated-writes.md) and [1902](1902-the-late-copies-that-remain.md) argue that two losses have no cure. A model that had written neither tried to refute them.
The method is to find two runs in which the gateways get the same bytes at the same times, and the promises demand different answers.

## A stopped QEMU with `werror=stop` is migrated

Host A's X takes effect, its reply is lost, and B writes Y. A's copy gets EIO, and A flushes. Then X comes to that place at another gateway.
In one run it is the migrated QEMU's third copy, and P78 forbids writing it. In the other, A's guest has seen the error, and another guest means X anew. P1 forbids a success without writing, and P22 an error.
So no gateway keeps all three promises. That half stands, and it holds for any notes that gateways might share.

But it does not show that the *loss* has no cure, at the price of errors. Of these options, only the last was run:

| option | verdict |
|---|---|
| Tell all gateways of a standing refusal | A copy's data may change, so every sharer's write there must fail, for as long as a saved guest might come back. That is for ever. |
| Never answer the second copy | A QEMU with a request in flight cannot be migrated. But a new write that only looks like a copy would hang for good. |
| Fail each flush while a refusal stands | **It prevents the migration.** Against a mock server, a stopped QEMU 7.2 was migrated if its flush succeeded, and not if that got EIO. But a guest with `werror=report` sends the same flush, and a journalling file system gives up when one fails. So a lost connection would take the file systems of guests that follow the guide, to protect those that do not. It was not adopted. |

## A write that a proxy delivers on a connection of its own

N is acknowledged on one connection. Then a new connection is greeted, negotiates, waits, and writes O to that place.
In one run O comes from a client that left before N. In the other, the first client has died behind its proxy, and O is its successor's. O must be dropped in the first, and written in the second.

| option | why not |
|---|---|
| The older connection wins while it answers | A proxy answers for the dead, so a guest could never reconnect. |
| A nonce in the negotiation | NBD makes a client repeat nothing that the server has said. And a proxy that negotiates would repeat it. |
| A new secret for each connection | QEMU reconnects with the URI that it has. |
| Demand a read first | QEMU's first request after a reconnection is the write that it had in flight. |

That stands. TLS from the client to the gateway cures it, since its handshake has a nonce.

## A new write that gets EIO

After a lost TCP connection, a write comes to the place of an answered one whose cookie was not used again. In one run the proxy has dropped the reply, and in the other it has delivered it. So [2043](2043-errors-after-a-clean-restart.md) and
[2049](2049-a-refusal-renews-itself.md) have no cure where another sharer has written there between the two. For the same reason, [the judges](2232-the-judges-excused-too-many-errors.md) must go on excusing those errors.

Where nobody has, they have one. A read that finds the first copy's data is not enough, since Y may come between that read and the write. The write would have to take a timestamp just above the first copy's, so that any Y stays on top.
That needs the timestamp in the ledger, and members that accept a backdated entry, which liars [abuse](2202-a-slow-read-finds-a-backdated-entry.md). It was not built.
