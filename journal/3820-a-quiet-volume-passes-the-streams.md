# A quiet volume passes the streams

## The problem

Beside sixteen streams of 1 MiB reads, a quiet volume's p99 was 40 to 69 ms for reads, against a target of 5. [An earlier trace](3563-a-read-goes-round-a-paused-server-at-once.md#a-quiet-volume) found two queues.

- The streams keep 32 MiB in flight. A server gives each host 8 MiB of reads and the device all of those at once, so nothing took turns.
- An aged megabyte lies in many segments. Each one's errand counted as small, and so ran on the worker, and on the links, that the quiet volume uses.

## The options

| option | verdict |
|---|---|
| A bound on the host | It cannot know how many disks it reads from, nor what other hosts ask of them. |
| A narrower window in the server's backlog, by volume | A request holds its place there until it is answered, whatever it waits for. A narrow window would let a few such requests stop a host's reads. |
| Large reads take the lane of guests' Puts | They would take turns with the cleaner, and queue behind large writes. |
| **A lane of its own at the device, for the reads of a volume that has 32 KiB in progress** | Built. Only transfers hold its 512 KiB, and every transfer ends. |
| **A read's segments share one errand, up to 1 MiB** | Built. The rules for couriers then see the read's true size, and it is handed over once. |

**Test.** `a_quiet_volumes_read_passes_most_of_a_stream`. Neither rule has a mutant, since the simulator has no time for a transfer.
