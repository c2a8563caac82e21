# Closing a generation, in place of settling dead writes lazily

## The problem

A hostile review of 8d42090 found ten defects in the protocol, while 350,000 fresh seeds and the audit had found none. Two lost an
acknowledged write within the fault bound.

| # | what happened | its rule now | test, in `lab/sim/tests/attacks` |
|---|---|---|---|
| 1 | an old disk brought back a swept version, and one liar made everyone follow it and drop the last good one | nothing is swept; a stale disk counts as empty; moving up takes 2f+1; a lone commit is not whole | `old_disk_returns` |
| 2 | a source was seated again too early, and wiped the piece that a version needed | the manager waits ([0065](0065-moves-that-end-and-managed-space.md)); the source sets its pieces aside | `reseated_source` |
| 3 | a liar replayed an old record, and so gave a retired key its vote back | an endpoint keeps the revision that named it | `retired_key` |
| 4 | a version that only a source had committed stalled its block, and the move | a mend that is stuck asks the sources | `commit_at_a_source` |
| 5 | one liar made a writer restamp downwards, which filled its quota | stamps have no limit, and never go down | `filled_quota` |
| 6 | a newcomer took a deposed host's write | no client is served until m peers have passed on the volume's record | `fence_and_moves` |
| 7 | a holder knew that a source had gone, and the members did not | a list names the group's revision | `dropped_sources` |
| 8 | a move, an old disk and f liars gave a stale read | **not cured**; see below | `beyond_the_bound` |
| 9 | one stalled read locked a volume | a new connection waits only for writes | the gateway's tests |
| 10 | a reader waited after a dead write-back | there are no write-backs | `waiting_reader` |

Five had small fixes, which landed first (a3c3235). But most had one cause. A dead holder's write was never settled, only kept in
check for ever, by seven mechanisms: *sweeps* dropped old versions once all n members agreed; *flags* remembered what had been swept;
*write-backs* restated a flagged block when a holder first read it; *promises* and *contests* kept those from undoing what a reader had
seen; *rumours* were flags that a restarted member could not trust; *doubts* were a standby's flags. A limit on stamps came with them.
Each had to survive restarts, old disks and moves, and the defects were in those products.

## The choice

| option | |
|---|---|
| patch each defect | tried for five: 21 lines, of which one was a new heuristic with a timer of a day. 1, 2 and 10 had no small fix |
| close the generation, and have members drop what it left | fails in a model: B is committed at one member, a lying heir says "closed", the others drop B, a liar seconds the one, and all drop A |
| **close the generation by rewriting, and drop nothing** | chosen. Members know nothing of a close but its fence |

The design came with a model of one block, which passed 680,000 runs and caught 30 mutants. [PROTOCOL.md](../docs/PROTOCOL.md) §4 to §6
has the rules. What follows is what the model did not cover.

## Where the design was wrong or silent

**A sharer's write can be lost in a close.** The model's calls end with their generation. Ours do not: when one sharer is detached, the
others get a new grant and go on, as before.

1. The block holds A. A sharer has m+f tags for B, and sends Commit, which is slow.
2. The steward lists the block, reads A, and rewrites it. The rewrite outranks B.
3. The sharer gets its new grant and repeats the Commit. Every member is "at or above B", and says so. **B is acknowledged, and gone.**

Writing B again is wrong too: it may have been committed, read and overwritten by C, and readers would see B, C, B.

| option | |
|---|---|
| fail the write | a guest gets an I/O error whenever another sharer is detached, or garbage is collected |
| have sharers pause before a close | a new round with the manager, and one that is cut off still gets the error |
| keep the stamp in a rewrite | it cannot tell two closes from one |
| **the rewrite records the rank that it repeats** | chosen. The sharer reads the block, and writes again only if that rank is below its own |

The record needs no room. A steward's rewrite changes no data, so it needs no secret, and its secret holds the rank. The price is
that the steward may never give a rewrite up, since anyone could finish it: on full disks it waits.

**A read must not span two grants** for the same reason: "at or above B" from before the fence and after it would add up. All calls start
again with new request ids. And a member refuses to commit a version of a generation that it has not heard of, or one that missed the
fence could give that answer to a fenced reader.

**A liar's list.** One lister is enough to cause a rewrite, so a liar could list 160,000 blocks at every takeover. But the close needs only
m+f answers, and may choose them. It leaves out the longest lists, which is the same as if those servers had been silent.

**Stamps can be used up.** Without the limit, a lying sharer can write the highest stamp, and lock the others out of that block until the
next generation. A sharer that meets it now asks the manager for one.

**A stale disk cannot set 3 TB aside at once.** It refuses each extent until that has been compared. A version that the peers have too
stays where it is, and only the rest is set aside. That takes a note for each piece, because a store may bring a removed piece back after
a crash, and it would then pass for a pending one.

**Who is to blame for a pending version?** My first thought was its age. But a liar can spoil the tags for one member, which then holds
every write of an honest host as pending. So a version is abandoned only after m peers have said that they have not committed it.

**Quotas.** Fixed caps for an account, a generation, a volume and a key are four numbers, and still leave an heir without room. One rule
does better: hold no more than is still free. It is the dynamic threshold of shared-memory switches (Choudhury and Hahne, 1998).

## What was not cured

Defect 8 takes three faults at 4+2: a member is being replaced, another has been rolled back, and a third lies, while a fourth that has the
write is cut off. The newcomer and the old disk then catch up from each other. Asking the source first would pass the reproducer, but only
while the source is up, and the usual reason for a move is that it is not. Refusing to catch up beside a pending version would cure it at
4+2, and stall a newcomer beside one silent liar, which is within the bound. So the documents state it, and a test keeps them true.

The **handover** stays. With lone commits finished it is needed only because the manager does not order a fresh comparison before it drops a
source. That order is for a whole server, and costs a busy one most of its rate ([0052](0052-comparing-a-full-server.md)).

## What else went

Three heuristics had never paid for their lines. *Strips* shortened a listing, which helped only because the throttle charged for its
length ([0023](0023-on-separate-machines.md)); it now charges a flat 24 bytes for each block. Letting idle groups sleep had never been measured
([0032](0032-a-servers-cost-for-each-block.md)), and a server has some two dozen. The busy wait for a fifth answer gained nothing
([0029](0029-reads-at-the-gateway.md)).
