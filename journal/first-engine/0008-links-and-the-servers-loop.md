# Links, and the server's loop

**The problem.** Before any code, a prototype had put a lone 1 KiB message over rustls at 5.8 µs and the waking of an
idle core at 30 µs, against about 1 µs for all the cryptography of a fragment. A 4 KiB write is 24 messages. So the
network layer sets the product's number, and it must also hold 5,000 links and strangers who send anything.

## Who seals the records

| option | what it does with each record | outcome |
|---|---|---|
| rustls, buffered | copies it into and out of its own buffers, and allocates for it both ways | measured, below |
| rustls, unbuffered | I expected no copies. Its source (0.23.49) still queues each plaintext as a fresh `Vec` | read, not built |
| rustls for the handshake and the key schedule, as with kernel TLS; records sealed by us with the same `aws-lc-rs` | decrypts from one shared read buffer into the buffer that the frames share; encrypts long tails from the caller's `Bytes` | chosen |

`aws-lc-rs` builds with a C compiler alone, runs its AVX-512 AES-GCM here, and can seal and open out of place. `ring`
was not measured. Kernel TLS was not tried.

Microseconds for each frame, sender and receiver together, on one thread over loopback (`examples/link_cost.rs` in
`crates/net`; the best of seven short runs, on a machine that was doing other work). The links' figure includes the
poll; that of rustls has no poll and does not cut frames.

| bytes × batch | links | rustls | links, glibc's defaults | rustls, glibc's defaults |
|---|---|---|---|---|
| 1,200 × 1 | 3.51 | 3.87 | 3.50 | 3.89 |
| 1,200 × 16 | 0.66 | 0.77 | 0.69 | 0.76 |
| 16,600 × 16 | 5.10 | 7.34 | 5.14 | 15.20 |
| 266,000 × 1 | 76 | 120 | 167 | 243 |
| 266,000 × 4 | 90 | 150 | 170 | 157 |

So our own records gain 10 to 15% on small frames, where the system calls dominate, and 30 to 40% on large ones. The
price is 150 lines of record layer, which the tests run against rustls's own in both roles, with a change of key every
third record. Batching is worth five times more than either: hence the explicit flush.

The surprise was the allocator. With glibc's default thresholds each large frame's buffer goes back to the kernel and
is faulted in again, which doubles the cost and hides the gain. The first two columns have the thresholds raised.

An idle link takes 3.6 KiB of the process's memory (10,000 ends, each after a frame of 70 KB), since its buffers are
shared or freed. A handshake takes 0.33 ms at both ends together, so a turn does at most eight steps of them.

Frames wait unsealed until the socket has room, so a stopped peer costs a bounded queue and no CPU. Sockets are
registered once, edge-triggered, and a short read is taken to have emptied the socket.

## Back-pressure at the server

Counting requests against answers cannot work, because a member may drop a request without a word. A link is charged
instead for each request until the store is durable up to what it had been given at the end of that turn, and for each
answer until the kernel takes it. Both end by themselves. A read is charged for the largest answer that it could have,
since the driver does not know the block size. The charges of a closed link stay in the server's total, or dialling
again would shed them.

The first version had a limit for each link and one for the whole server, past which every link got very little. On
rereading it, one key with 128 links could hold the whole server past its limit, and so slow all its neighbours. A key
now has a limit too, a quarter of the server's.

A link's share of a turn was first counted in bytes, 2 MiB of them. The lab's flooding client showed that bytes are a
poor measure of work: six reads of 256 small blocks fit in that. The share is now 500 µs of measured time for each key,
at one reading of the clock for each request. A neighbour's median latency at depth 1, in ms (fjall on tmpfs, two runs
of each by turns, on a very busy machine):

| | read | write |
|---|---|---|
| no flood | 0.2 | 0.8 |
| flood, share in bytes | 11.2, 11.2 | 36, 34 |
| flood, share in time | 4.6, 4.0 | 15, 14 |

A request is never interrupted, so the flooder still gets a whole one in each turn. Carrying its excess over as a debt
would help further, and was not built.

With a server's descriptors cut to 50 and 300 sockets waiting on its port, it used 0.3% of a core and accepted again
once they left. Idle, a server of eight took 0.05% of a core and 10 MB.

## Fuzzing

`member` and `client` run a whole group in one thread and alter the liars' real messages, because random bytes never
get past a grant or a request number. Their first version found nothing in 76,000 inputs, and neither did its fixed run
find any of three bugs planted to test it (a missing length check, a missing bounds check, unchecked fragments). It
altered whichever of a liar's messages was next in the queue, and advanced the client after each answer, so that a read
had settled before a lie or a spare fragment came. The second delivers in rounds, liars first, often in one batch, and
checks what was stored against the volume's bounds. Its fixed run finds all three, and a fourth in the sweep.
`disk` fails, as it should, when the store's checksum is taken out.

Inputs run under libFuzzer, a few minutes at a time, with assertions and overflow checks and no sanitizer:

| wire | disk_records | control | records | nbd | frames | manager | disk | member | client |
|---|---|---|---|---|---|---|---|---|---|
| 27 M | 17 M | 16 M | 10 M | 6.9 M | 4.0 M | 306,000 | 39,000 | 37,000 | 34,000 |

None failed. The last three manage only about 50 inputs a second, so their search is shallow. The one finding came
from the fixed run of `disk` on the fjall engine, which can refuse to open after damage to a file. It stands: the
target checks the default engine, which is now the log.
