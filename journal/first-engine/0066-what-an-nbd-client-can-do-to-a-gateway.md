# What an NBD client can do to a gateway

A review found five ways for one client to corrupt, stall or exhaust a gateway. Figures are from a machine with a load
average of 40 to 80, so they are rough.

## Departed clients

**Problem.** A new connection waits for a departed client's requests ([0012](0012-the-disk-layer-and-the-gateway.md)), and that rule
was both too weak and too strong. The gateway stops reading at 1,024 requests, and a TCP stream's end queues behind what is
unread, so a client that died with 2,000 writes out seemed alive, and its writes landed on its successor's. And a departed
client's read of a stalled block locked every new connection out of the whole volume.

| option | why not, or why |
|---|---|
| wait for the requests in progress on each connection that is not being read | the review's suggestion, not built: the writes that are still unread, some of them in the dead client's kernel, come after those |
| wait until each such connection has been read to its end | not built: a live client with a deep queue would keep a second connection waiting for ever, and an empty socket refills a round trip later |
| close the old connection | not built: it may be one of a live client's several |
| wait until it is gone with no write left, or has outlived a reply by 250 ms | chosen: a closed socket answers data with a reset |

Only writes are waited for. The test writes over a block whose old write is in progress, one that is next to be read and one
that has not left the client, and fails on the old gateway.

**The cost** showed in another test, which opened a connection, sent it 256 KiB, and then opened the next: four connections
a second. A TCP connection that opens just after a sibling has had a backlog waits up to 250 ms for its first request. A Unix
socket reports a hang-up at once, so it needs none of this.

**Limits.** A TCP client whose host vanishes sends no reset, and is not waited for. A departed client's stalled *write*
still holds up all of the volume's new connections, and not only those that touch its block.

## Memory

**Problem.** A payload was a slice of a 256 KiB buffer, and was charged its length. One-byte writes between refused ones took a
gateway with `memory_bytes` of 2 GiB to 7.3 GiB in 8 s.

Copying only tiny payloads would leave the same attack at a slightly larger size. Charging each for its buffer would count
one buffer 64 times for honest 4 KiB writes. So a payload is copied unless it is half of its buffer, which is the markup that the budget already allowed for.
The attack now peaks at 80 MiB on a volume with a limit, and at 336 MiB without one (2.8 GiB before). Writes of up to 128 KiB pay one more
copy. All of the gateway's copies together, this one included, are 6% of its CPU for 4 KiB writes and 8% for 64 KiB ones.

Reading the code for the same mistake found three more: a short read's reply kept its whole block, a connection kept the largest
buffer of replies that it ever had, and 4,096 idle connections kept up to 1.3 MiB of input each. The first is now copied, the
second is dropped once it is sent, and an attachment's connections after the 16th read 8 KiB at a time. The unit's
`MemoryMax` is for whatever we have still missed.

## Connections

4,096 idle connections kept every guest out. A cap for each attachment would let a few tenants do the same. Now whoever
has most gives way, and clients that have opened nothing count as one. Only waiting for the manager renews a client's 30 s.

## Trims

Under `--iops 100`, a loop of 2 GiB trims took 61% of the gateway's core and 30% of each server's, since each counted as one request.
Charging by length would make `mkfs` on an empty 1 TiB volume take 44 minutes at that limit. So a trim or a block status pays a
request for each group and each extent in use that it looks at, afterwards. The same loop takes 85% and 35% for its first two seconds,
while the burst of trims does real work, and then 3% and 1.4% on average. The price is that a guest's `fstrim` delays
its own next requests: by 5 s for each 2 GiB in use, at that limit.
