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
- A guest's lone request of up to 1 MiB stays on the worker. So do requests of up to 128 KiB on the network, until the worker has had the equal of 24 small reads in progress within 10 ms, and is also short of time. It is that from being 80% busy over 25 ms, until it is under 45%.
- Beyond that, small reads are divided among couriers by their servers, so that they share system calls as before. Larger errands fill one courier up to 1 MiB before the next gets any.

The loop tells the driver how long its turns take, so the rule is deterministic. The simulator runs it with lower limits, and its holders are always short of time.

Threads start on demand, up to twelve. With the workers they are at most 32, so that two gateways amid a handover stay within a server's 128 links for one key. Only one node of a `Runtime` has a crew, so thousands of nodes need no more threads than one.

**A wrong guess.** The crew's memory first came out of the gateway's spare memory, which also sets its numbers of connections and volumes. A gateway with eight workers then took fewer than 4,096 connections, and a test noticed.
A worker with a crew now queues 32 MiB less for slow servers, which pays for most of it.

## What it gains

0c0c1f45 took turns with itself plus the crew and the two changes for reads below, on an otherwise idle EPYC VM, in release builds. Every answer was right. The host withheld much CPU in the run marked \*.

    stonework-lab bench --fill 84 --data 4G --duration 2 --rate 5000 --samples 15000 --age 1 --max-age-duration 12 \
        --rows fresh-read,read-4k,lone-write,main,one-guest,one-volume,write-1m

The windows are of one or two seconds, and the data had been overwritten only 0.2 to 0.7 times.

| | before | with the crew |
|---|--:|--:|
| one volume, 1 MiB reads, MB/s | 520; 615; 405 | 1,906; 1,587; 1,545 |
| … 1 MiB writes | 233; 254; 184 | 363; 385; 325 |
| … 4 KiB reads at depth 64, thousands a second | 37; 35; 31 | 46; 54; 58 |
| … for each CPU-second | 14.4; 14.7; 12.3 | 8.7; 9.2; 10.1 |
| … 4 KiB reads at depth 16 | 19.5; 20.8; 16.6 | 18.3; 21.0; 21.8 |
| … 4 KiB writes at depth 64 | 7.8; 7.3; 7.2 | 9.0; 8.9; 10.4 |
| … 32 KiB writes, MB/s | 42; 45; 38 | 50; 40; 56 |
| a lone read's median, µs | 369; 361; 376 | 387; 358; 284 |
| a lone write's | 4,932\*; 650; 579 | 578; 694; 618 |
| 16 volumes, fresh 1 MiB reads, MB/s | 896\*; 2,106; 1,797 | 2,336; 2,392; 2,484 |
| … reads for each CPU-second | 197\*; 288; 258 | 206; 208; 209 |
| … 1 MiB writes, MB/s | 604; 677; 655 | 865; 636; 651 |
| … 4 KiB reads, thousands a second | 12\*; 57; 69 | 68; 62; 68 |
| … for each CPU-second | 4.9\*; 8.7; 9.9 | 7.5; 6.9; 7.5 |
| the main load beside a staller: I/Os for each CPU-second | 1,001\*; 1,047; 1,108 | 1,167; 1,008; 1,039 |
| … reads' median, ms | 10\*; 2.2; 1.9 | 2.1; 1.7; 1.5 |
| … their p99.9, of about 18,000 | 5,742\*; 12; 8.9 | 305; 9.9; 44 |
| … writes' p99.9 | 6,765\*; 33; 16 | 371; 20; 46 |

- **One volume now scales with cores where the worker was its limit:** three times for large reads, and 1.5 times for large writes and small reads. Small reads stay below the roofline of 80,000, since 64 requests that each take 1.1 ms allow no more than 58,000.
- **Its small writes wait for the cleaning, and not for a core.** The whole cluster used under three. On the busy machine of the profile, the worker's long turns fell from 63 a second to 1, and its CPU from about 100 to 40 µs a write.
- **The main load's tails are no shorter,** and its CPU is the same. So the worker's long turns were not what decides the p99.9. We did not trace the run of 305 ms; its ageing had also been half as fast.
- **Couriers cost CPU:** a third more for each small read, in smaller batches and more wake-ups, and a quarter more for large ones.

**A second wrong guess** was that many requests in progress mean a busy worker. Sixteen volumes' small reads paid that third and gained nothing. So the rule now also asks whether the worker is short of time. That came after these runs, and has not been timed on a quiet machine.

**Open: a pause near the end of a first fill.** With `--data 1G --volumes 4 --fill 84` on a busy machine, a few writes wait for 1.1 to 1.4 s, in every run since the crew, and once for 3.7 s. Earlier builds had at most 0.3 s.
We suspected a lost wake-up, but a trace of system calls shows every thread idle until the manager's news brings a new record. So those writes seem to wait for room. Perhaps the volumes now fill less evenly, and the last must wait for what the others were lent. The runs above, with 16 volumes, had no such pause.

**Encryption** is now done by whichever thread carries the bytes. In 1 MiB reads, XTS is 9 to 10% of the couriers' time and 1% of the workers'. Plain and encrypted volumes were not timed side by side.

## Reads beside writes

A connection whose writes have reached a limit is still read for as long as its next request is a read. A read behind a further write [must still wait](1990-the-open-bugs-at-the-swap.md), since that write would have to be kept somewhere.
And a turn with at least 32 KiB of writes sends its reads before it seals those.

## Tests

In the simulator a crew is four more drivers, which in a storm skip a quarter of their turns. With `CREWS=1` every story and seed has them.
Two broken rules passed 1,400 such seeds: separate counts of parts, and errands that outlive their generation. Each has a test in `crates/segment/tests/cluster/crews.rs` instead of a mutant.
