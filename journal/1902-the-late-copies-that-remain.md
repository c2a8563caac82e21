# 1902: The late copies that remain

Journal 1800 took two bugs off the list, and its checks were weaker than those that they replaced. This sorts the cases again.

| case | verdict |
|---|---|
| QEMU merges the third copy with its neighbours. | Cured. A standing refusal also forbids a write that contains it, by the fingerprint of that range. If the range lies in a later part of a long write, the write is refused unseen. |
| The stopped QEMU says that it is leaving, and is restored on the same host. | A standing refusal now outlasts its connection, so that copy is refused too. A restarted guest that writes the same bytes there gets one error. |
| The stopped guest must go on. | Open. Only an error is right for both clients that can send those bytes. |
| The QEMU is migrated. | Open. Another gateway has no entry. |
| The QEMU has `cache=unsafe`. | A wrong guess: its third copy is refused as well. Only a client that sends no flush gets its copy written, which is a plain retry. |
| A proxy negotiates by itself, or pauses between a blind client's negotiation and its write. | Open. The gateway sees what any new client sends. |

Each open case has its strict assertion as an expected failure, and is in BUGS.md. The old assertion of progress could not fail, since the IDE disk of a stopped guest is not busy. It now asks QEMU whether the write has succeeded.
An independent attempt to cure them is in [journal 2441](2441-an-attempt-to-refute-no-cure.md).
For each of the two losses it gives two runs in which the gateways get the same bytes, and the promises demand different answers. An error in place of the loss would have to hit every such run:
each flush after a refusal for the migration, which was tried against a mock, and each new connection's write for the proxy.

## Temporary snapshots

The manager deleted a temporary snapshot when it removed its client. A recovery can lose that deletion, or the client (journal 1780).
The rule is now about the state: a temporary snapshot whose client is not registered is deleted, which is checked when a client goes and when a volume has been recovered.
So nobody else may give a snapshot such a name. A flag in the pin would have spared that, at the price of a change to the record's format.
