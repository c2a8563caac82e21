# A gateway hands its connections to its successor

## The problem

An independent test, by a model in the part of an operator, timed a clean restart of a gateway at 1.0 s for a guest with `reconnect-delay`, which is QEMU's first pause before it tries again. Without that option, as under libvirt 9.0
and for the kernel's client, the guest got I/O errors, and `status` stayed `ok`. Remote sharers had to be stopped first. Every upgrade needs such a restart on every host. The aim was no reconnection, and a pause under 100 ms.

## Two processes at once

| option | why not |
|---|---|
| systemd's store of descriptors | The old process ends before the new one starts. So the pause has the whole start in it, a successor that fails leaves guests with nobody, and a stop cannot be told from a restart. It needs systemd too. |
| `exec` in place | The same: there is no way back from a program that refuses its configuration. |
| The old process stays as a proxy | The old code runs for as long as a guest does, and the kernel's word on a client, on which the rules for hang-ups rest, is lost. |

So the successor starts beside the gateway, and finds it at a socket in `state_dir`. Under systemd that is `ExecReload`, and the old process names the new one with `MAINPID`. That message is tested against a socket that stands in for systemd, and not against systemd.

## One volume at a time

Each volume needs a release, a claim and an opening, and the manager makes only so many records in a second. Moving all at once would make every guest wait for all. The price is a time with two gateways, in which the old one still accepts every connection.
A client that opens a volume which has moved is answered by the old one, and then passed on. That spared a saved state for NBD's negotiation and for TLS's handshake.

A connection moves with no request in hand. Moving requests too would shorten the pause by a few milliseconds, and would mean repeating writes, which is what sharers cannot bear. The holder commits before the pause, so that the release has little left to do.

The handover never hangs up on a client that is stuck, and has no timeout. The end of the channel then has one meaning, that the other process is ending.

## What must move with a connection

I first listed the socket, the negotiated options and the bytes read ahead. Three more things would each have lost a write or let one through:

- **Claims.** A client may have given a connection up with a write unread in it, and have written the block anew on another. In a fresh table of claims the stale write would be first, and land. So the new table begins with a claim of the whole volume, which conflicts with each connection that had not been seen since the others' claims.
- **Doubts.** A sharer's reply may be unread at the move. Its note stays in the file throughout, so a crash at any step shuts it out as it should, and the successor takes over the slot and the count of bytes.
- **The one writer** of an exclusive attachment, or a second QEMU could take its place.

The successor reads no connection before its claim holds, and says so first. Until that word the old process keeps the sockets, and takes them back if the successor dies.

## TLS

rustls cannot save a session. Kernel TLS would move with the descriptor, but needs a module, and hands changes of key back to the program. rustls gives out its present keys, and a `KeyLog` gets the first secrets, from which the present ones are found.
After a move, 200 lines do TLS 1.3's records. Those of `net` could not serve, since they have one cipher and get their next keys from rustls. A connection that has never moved stays with rustls, and pays one more copy of its input.

## What the tests found

The test kills either process at each message, through a relay on the socket, so the product has no hook for it. It found that a client which came back to the old gateway between the successor's death and its discovery opened a volume that had moved, and waited for ever.
Such connections are now taken back too. A reading found that any failure of the old process but its death would have made both open all volumes. It now tells the successor to end, and waits for that.

## The pause, which is not shown to be under 100 ms

All figures are from a machine of 32 cores with a load of about 100 from other work, with the dev profile and six servers on one disk. None has been taken on a quiet one.

| a guest's longest request, in ms | with no handover | with one |
|---|--:|--:|
| exclusive, one request at a time | 10 | 90 |
| two sharers, the same | 12, 14 | 116, 136 |
| fio, 4 KiB, reads and writes at a depth of 32 | 46 | 107, 84 |
| fio, 4 KiB writes at a depth of 32 | 19 | 92, 88 |
| fio, 1 MiB writes at a depth of 8 | 107 | 179, 168 |

Those are single runs. In `handover.py unix`, beside QEMU, fio and new connections, eight handovers gave the exclusive guest 94 to 513 ms, and the sharers 120 to 304.

The old gateway logs each volume's steps. Draining mostly took under 10 ms, the release 20 to 70, and the claim 10 to 40. The opening follows. So the pause is its durable steps in a row: the release's commit and record, the claim, and the opening's record.
The next things to try are to make the claim and the opening one petition, and to dial the servers before the pause. A sharer also waits for the close of its log, and then for the rest of a pause that doubles from 20 ms, which the new record could end.
