# A sharer's write that is sent again

## The problem

QEMU sends its unanswered writes again when it has reconnected. On a shared volume the first copy of X may have been read, and replaced by another sharer's Y. The second copy then undoes Y, and a reader sees X, Y, X.
A crash of the gateway is one way to get there. A clean restart and a cut TCP connection are others: `lab/reproducers/sharer_writes_twice.py` showed the defect in all three.

NBD does not mark a second copy. QEMU picks any free cookie for it, and queues it behind new requests.

## The options

Only the last was built.

| option | why not |
|---|---|
| Tell users to leave out `reconnect-delay` on shared volumes. | Whoever forgets it loses writes in silence. |
| End the attachment's URI with any unclean end of a connection. | Sound, but every restart of a gateway would take the disk from idle guests too. |
| Refuse the first writes of a new connection. | No count or time covers exactly the second copies, and a new guest would get errors. |
| Read the block, and compare. | If it differs, the write was either replaced or never made. It only spares some errors, and needs a way to tell second copies all the same. |
| Repeat the write with its first timestamp. | That is the only way to give success in place of an error. It needs a durable record for each block, and support in an engine that is leaving. |
| Note each write in a file before it starts, and refuse a match. | Chosen. It stays in the gateway, and costs exclusive volumes nothing. |

## What the choice had to get right

- The first thought was to note only the writes in progress. But a reply that has been sent can be lost, so an entry stays until the client uses its cookie again or says `NBD_CMD_DISC`.
- The old connection may still seem alive, so entries of live connections count, if they are older than the new one's first write.
- The refusal can be lost as well, so it takes the entry over.
- The file is not synced for each write, which would put the host's disk into every write. Its header names the boot, and after a crash of the host remote clients are refused until they have a new attachment.

## What it costs

A write takes a hash of 4 KiB and two writes of 16 bytes to the page cache. A new write that equals a noted one is refused once. In the lab's loads that meets only trims and zeros of hot blocks, and the checkers allow exactly that error.

## Sectors

The gateway used to tell clients of a shared volume that its least request is a block. QEMU hides that from its guest by reading, patching and writing the block, so two guests lost each other's sectors. The gateway now names a least
size of 1, and refuses a write that is not of whole blocks. A client that is not told cannot work around the refusal.
