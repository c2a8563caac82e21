# Who closes a generation, and when garbage is collected

Closing a generation once, at takeover, needs three things outside the protocol: a holder that rewrites while it serves, a
manager that keeps readers out until it has, and somebody to do it when there is no holder. All times are from a machine
with a load of 60 to 100 on 32 cores, on loopback, so they are rough.

## The holder

A guest cannot wait for the whole close, since a liar can make the list long. So a listed block is rewritten on demand.

| a request that meets a listed block | what it does | why |
|---|---|---|
| a write, a trim, a patch | nothing more | it replaces the whole block, which is a rewrite. A patch that would change nothing must now write all the same |
| a read | has it rewritten, and reads again | |
| a probe, a scan | says "may hold data" | that is always true. It must ask whether the block is listed *before* it begins: the rewrite may end first, with other data |

**A rewrite first reads without its lock.** The plain design takes the lock and calls `Rewrite`. But a lost block is cured only
by overwriting it, and that write would wait for the lock for ever. Cancelling the rewrite is unsafe once it may have sent its
write. The extra read costs one round, on listed blocks only.

**Garbage is not "listed".** Sharing one set would have saved thirty lines. But a read waits for a listed block's rewrite, so a
liar's false report, or a full disk, would then have stalled reads that are right without it.

A trim of one extent used to count for 128 KiB of the window, which let one thread have 65,536 trimmed blocks in flight.
Servers now cap pending versions, so it counts for 2 MiB.

## The steward

| option | |
|---|---|
| a process of its own, with a key and a token | one more thing to install, and readers hang if it is forgotten |
| the first reader or sharer closes | it is not trusted to write, and 5,000 sharers would race |
| a thread of the manager that dials it like any node | needs a role, a long poll and an address of its own that works |
| **a thread of the manager, with two channels** | chosen. Its key lasts as long as the lead, and it keeps no state |

The price is that the manager must reach the servers, which it never had to. The steward's accusations are dropped.

**It closes lazily,** when a reader or a sharer is attached or garbage is reported. Closing at every detach would let a later reader
in with only m servers up. But every `attach --force` would then race with it, and after a restore it would depose every host
that had yet to call.

**Reports are level-triggered.** Each answer says whether the manager holds the generation closed, and a holder that knows better
reports again. So a lost answer, a failover and a restore are one case. "Closed" is a fact about one generation, so even an old
back-up's word on it is true. A reader's or sharer's grant at the fence proves it too, so a restore pauses no running guest.

## When a holder is deposed

An open volume does not need the manager, so silence alone means nothing, and a server's word alone may be a lie. It takes
both, from f+1 members, for three minutes in which every group could take writes. That is long because the library calls only
once in 90 s at worst. Leftovers are harmless meanwhile, and bounded. Letting a deposed holder go on by itself in a new generation was
dropped: two of its interrupted writes to one block, sent again, could be seen by a reader in both orders. So the gateway opens the
volume afresh, and its clients reconnect.

A lone report is heeded at once and then at doubling intervals. The pause is kept for each server, or a liar would put off a
correct member's report; and it is kept for an hour after the reports stop, or a liar would reset it by keeping quiet.

## Figures

| | |
|---|--:|
| takeover from a killed, frozen or live gateway, up to the first read | 13 to 59 ms |
| the same beside a server that lists falsely, on 1 GiB | 52 ms; a reader is in after 0.3 to 0.4 s |
| the same with another server down, so that no list can be left out | 113 to 118 ms |
| a migration's first write, with 1 MiB of the old host's writes in flight | 58 to 63 ms |
| a killed gateway's leftovers, with a grace of 2 s | gone after 5.4 s |

| 5,000 sharers, 60 s | calls a second | slowest | pending at one server | one version again after | reads in two rounds |
|---|--:|--:|--:|--:|--:|
| `hot` | 13,397 | 3.5 s | 1,627 | 1.6 s | 99.96% |
| `hot --faults`, with six closes | 19,659 | 6.3 s | 7,526 | 7.6 s | 98.6% |
| the same, repeated at `b011087` with the present store | 23,273 | 4.8 s | 27,892 | 14.4 s | 98.8% |

The bound is 131,072. With faults the run misses the 99% that is asked of the calm one. Presumably that is the reads that meet
a close, since almost none took four rounds or more without one.

A host that hoards trims on eight volumes left 8.4 million versions and 3 GiB on a server, stalled a neighbour for 0.76 s, and
took 20 minutes to drain. Now it leaves 524,288 and 390 MiB, the neighbour's slowest write takes 31 ms, and all are gone within 10 s of `revoke`.

## What we got wrong

- **Each collection got every honest sharer a note,** for writing under a revoked grant. The first run with 5,000 showed it. The manager
  now passes over that charge against a node that is still a sharer. The servers still log it.
- That run also failed for four versions that never went, while it counted the lying server, whose lists and reports hide its own
  garbage. With that server left out of the count, none stayed.
- The test of a siege expected the hoarder to be named within its four seconds. A full quota is now no offence until its versions
  are abandoned, since a liar could otherwise bring it on an honest host. The test now leaves a hoard on a volume that stays.
- **Four disks of six that were unmounted for one start were lost for good.** The empty directories took new incarnations, so the real
  disks came back stale, and none could catch up. An empty disk now waits until m peers have an incarnation, which it needs in order to
  catch up anyway. Disks that go missing one after another, each while m others speak, still turn stale.
