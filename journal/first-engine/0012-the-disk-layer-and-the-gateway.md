# The disk layer and the gateway

**Problem.** The protocol has whole blocks and no order between them. A guest has sectors, several connections, and a
`mkfs` that trims everything. One connection must reach gigabytes a second, and a small request must not pay for that.

All figures are from one 32-core machine that was busy with other work (load average 40 to 120), at 4+2. They rank
options; they are not the product's speed.

**Locks.** A sub-block write reads, modifies and writes, and so does settling; neither may span another write to its block.

| option | why not, or why |
|---|---|
| one thread owns each volume, and needs no lock | not built: one volume could never use more than a core |
| each block belongs to one thread | not built: most small requests would be handed over, and waking an idle core costs 30 µs |
| a lock for each block | not built: 256 locks for a 1 MiB write, to be taken in order |
| a claim on a run, in a queue for each extent | chosen: one claim for each task, granted whole and in order, so no deadlock and no starving. Whole-block writes share. So did reads, for a while ([0026](0026-the-write-back.md)) |

Patches that queue for one block on one thread share one read and one write. Sequential 512 B writes at depth 32 ran at
11,900 a second, next to 6,800 for random 4 KiB writes over four connections a few seconds earlier.

**Large requests.** With every request kept on its connection's thread, 1 MiB reads over one connection stopped at
844 MB/s with that thread 97% busy, while four connections got 2,580. So a request of 256 KiB or more goes to the least
busy worker, unless it comes alone. Alternate runs, in MB/s (64 KiB blocks, depth 16, tmpfs):

| | kept at home | spread |
|---|---|---|
| reads, one connection | 285, 600, 451 | 818, 2,065, 714 |
| writes, one connection | 240 | 342 |
| reads, four connections | 1,179 | 2,014 |

Spreading won every pair, but the runs differ threefold, and the threshold is a guess.

**A closed connection's writes.** They cannot be called back, since they hold locks and may be half done. But a client that
reconnects sends them again and then goes on, and the old copies can land last. That is linearizable, and still corrupts a
guest. So a new connection takes no request until those of the volume's departed clients have ended. With that rule taken
out, the test sees an old write on top of a new one. The rule needs the gateway to see the old connection close.

**Takeover**, from the forced attach to the first 512 KiB read at the new gateway, with eight writers in mid-write at the
old one: 25 ms if that was killed, 20 ms if frozen, 35 and 37 ms if running. Nothing on that path waits for a timer: the
gateway holds a watch open at the manager, and the fence is one round.

**Thin.** Trimming an empty 16 TiB volume over NBD, in 8,192 requests at depth 1, took 1.8 s and left the disks at the
size they had. `nbdinfo --map` of it took 1.1 s.

**Many identities.** 1,000 on one thread, each with six links, took 196 MB and 7,011 descriptors. They hold no connection
to the manager: a pass is renewed when a server says that it is revoked, and otherwise about once a minute.

**What failed.** We took rules out to see whether the tests would notice. Locks, settling and the bound on memory were
caught at once. Two were not:
- Without the wait for the fence, every takeover test still passed, presumably because the new holder's first read shows
  its grant anyway and the manager tells the servers too. A test now gives the holder enough servers to read and too few
  to fence.
- The test of a closed connection passed twice without its rule. It now uses writes too small to be spread, and a new
  connection on each worker, so that the new write cannot simply queue behind the old ones.

**Limits.** `memory_bytes` can be passed by one request (32 MiB at most) for each connection. NBD cannot tell a connected
client of a new size. A read that must settle a block waits while the disks are full.
