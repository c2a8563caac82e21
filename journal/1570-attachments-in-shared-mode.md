# Readers, standbys and sharers in the manager and the gateway

## The problem

A volume is held by one process or shared, and a handle moves between the two as the manager demands. The manager must derive that demand from its attachments, void the grants of those that end, and close shared logs. Users must keep what the first engine gave to each kind of attachment.

## The options

Only the last of each table was built. None was timed against the others.

| voiding grants | verdict |
|---|---|
| One record for each attachment that ends | Detaching 5,000 sharers would take 5,000 rounds, with the volume fenced throughout. |
| Only the grants that were given out | The manager would have to store each grant, and a restore would forget some. |
| Every attachment that ends, all in one record | Chosen. Within an epoch the record then also tells a restored manager which sharers are still attached. After a recovery, a volume gets a new epoch as soon as its log is shared. |

| a standby's takeover | verdict |
|---|---|
| A petition to open the volume | With a reader attached the volume stays shared, and nobody opens it. |
| A request of its own, which ends the holder's attachment | Chosen. The standby keeps its handle, so its reads go on, and only its changes wait. An admin's `attach` does the same, and the node then sends the request to learn of it. |

| an exclusive writer beside a reader | verdict |
|---|---|
| Treat it as a sharer | `export --live` would make its writes of less than a sector fail, and a crashed gateway's entry could surface over a later write. |
| It patches sectors itself, one change at a time, and has the log closed whenever it opens the volume | Chosen. Guests write whole sectors, so the slow path is rare. |

A sharer's write must be whole sectors even while it is alone, so that no program comes to depend on the mode. Its gateway keeps the first engine's [ledger](first-engine/1500-a-sharers-write-sent-again.md). A discard still empties only whole blocks, since the guide promises that of the other bytes.

A petition for a shared log is answered at once, and not held until there is one. A held call takes one of a runtime's 32 threads, and the holder whose commit it awaits may need the same threads.

## What it costs

- A standby's first read needs the manager. Counting a standby as in use from its client's connection would avoid that, and would slow the guest for the whole migration.
- In practice a QEMU that waits for a migration with a virtio disk reads as soon as it starts. So the volume is shared for the whole migration after all. A standby's use should lapse when it has not read for a few seconds.
- Two live processes with one key do not fence each other while the volume is shared, since they have one grant.
- A shared volume's spare quota is not reclaimed for others, since its log's room was measured against it.
- A restored manager relearns only the attachment of a volume's holder. One that was made after the back-up, to a volume that is now shared, must be made again.
