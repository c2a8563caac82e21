# 3401: A crew of threads runs a worker's errands

## The problem

[Putting requests in order is a twentieth of a worker's time](3400-what-a-gateways-worker-spends-its-time-on.md). The rest gave a volume one core, and made its guest wait behind its cleaning.

## The options

| option | verdict |
|---|---|
| Threads for the bulk links alone | An earlier probe found no shorter tails, and up to 4% more CPU. The checks, the signatures and the index stay on the worker. |
| A job in the pool for each check | Not built. The kernel and TLS, which are 35 to 50%, stay on the worker, and each byte crosses two cores. |
| One keeper for each worker, with a copy of the holder's background half | The same probe took the worker from 242 to 145 µs for each I/O. But a volume then has two cores and no more, and its reads gain nothing. |
| **Errands: any work that needs no order may run on any thread of a crew** | Built. |

Segments are immutable and check themselves, and a log's members take entries in any order. So a read of a segment, a Put, an Append and a ballot each need only the volume's records.
Each is the same `async` code as before. On another thread it gets a mirror of the session, a driver and links. To a server, a late or cancelled errand looks like delayed messages, which the protocol already allows, so no rule of it has changed.

The fence check stays on the worker, and so does all that sharers send to their log. So do the few Appends that time the members, and those during a change of seats.

## What crosses between threads

| what | how | what goes wrong otherwise |
|---|---|---|
| Records | The first session writes them on a board. A mirror reads it before each errand, and at each change while it has errands. | A Put waits for a replaced member for ever (`mirror_stays_behind`). |
| A server's word that the holder is deposed, or revoked | Mirrors write it on the board. | The holder goes on waiting while no manager runs (`mirror_keeps_news`). |
| A Put's seats | The sender compares the group's revision when the certificate comes back, and repeats the Put if it knows a later one. | A commit could hold a receipt that no longer counts. |
| The generation | Puts, ballots and commits stop when their mirror leaves the generation. | The record can overtake the cancellation, and a commit would be prepared on a later generation's index. |
| The count of parts, and the marks' counters | One account, under a lock, by the newest record that any thread has. | The probe's volumes hung over their quotas. |
| The index's pages | One cache, under a lock. | Every commit would make the next lookups cold. |
| Its lines, and pages that are invalid | **Not shared.** | A keeper that is one commit behind would take a page that the next commit has freed for a liar's, and its blocks for dead. |
| Servers' addresses | One table for the crew, which only workers write. | A mirror with old records would undo a move. |
| Accusations | Each thread reports its own. The signers of recent segments are shared. | |

Two threads can now claim parts at once, so a segment that was sized for the roomiest of several groups may no longer fit when it is claimed. It then waits, and the commit asks for room. The index's segments could always meet that, since they are sized before their pages are read.

## Which thread

A hand-over costs two wake-ups, and each further thread makes all batches smaller. So:

- Background work always goes to a keeper: the worker's own, until that has 4 MiB in progress, and then the next.
- A guest's lone request of up to 1 MiB stays on the worker. So do requests of up to 128 KiB on the network, until the worker has had the equal of 24 small reads in progress within 10 ms.
- Beyond that, small reads are divided among couriers by their servers, so that they share system calls as before. Larger errands fill one courier up to 1 MiB before the next gets any.

The rule counts what is in progress, and does not measure time. So it is deterministic, and the simulator runs it with lower limits.

Threads start on demand, up to twelve. Only one node of a `Runtime` has a crew, so thousands of nodes need no more threads than one.

**A wrong guess.** The crew's memory first came out of the gateway's spare memory, which also sets its numbers of connections and volumes. A gateway with eight workers then took fewer than 4,096 connections, and a test noticed.
A worker with a crew now queues 32 MiB less for slow servers, which pays for most of it.

## Reads beside writes

A connection whose writes have reached a limit is still read for as long as its next request is a read. A read behind a further write [must still wait](1990-the-open-bugs-at-the-swap.md), since that write would have to be kept somewhere.
And a turn with at least 32 KiB of writes sends its reads before it seals those.

## Tests

In the simulator a crew is four more drivers, which in a storm skip a quarter of their turns. With `CREWS=1` every story and seed has them.
Two broken rules passed 1,400 such seeds: separate counts of parts, and errands that outlive their generation. Each has a test in `crates/segment/tests/cluster/crews.rs` instead of a mutant.
