# 0090. A review of digests, full members and the write-back

Somebody who had written none of it read the changes of [0077](0077-the-last-five-seeds-in-a-million.md) to [0084](0084-large-writes.md), looking for
a lost write, a stall, or a crash that a peer can cause. Each defect below has a test that failed before its fix.

## One tenant could block every move in a full group

A member without room for a record stays behind on that block ([0079](0079-takeovers-and-records-on-full-disks.md)), and after a restart it
said "catching up" until it had room. Honest writes do that to at most f members of a group. But a tenant can leave each member out of one
write, and fill all the disks with trims before it commits. After two restarts the manager saw fewer than m members that had caught up, so it
would neither replace a dead server nor use a new one, which is the only cure for a full cluster. Those members also stopped reporting abandoned
writes, and with more than 4,096 such extents their comparisons never ended.

| option | outcome |
|---|---|
| more room for mends than for Prepares | The tenant chooses how many records a member misses, so no margin is enough. |
| the manager counts a full member as caught up | A stale disk can be full too, and helps nobody to catch up. Only the member knows which it is. |
| **a mend that lacks only room is put off** | Chosen. The member says "rebuilding", still reports nothing on those blocks, and tries again at each pass or when it has room. |

That also ends the endless retries that 0079 named as its price. The stories are in `overfilled_members`.

## A reader could fill a stale disk with notes

A stale member noted an extent as trusted when any Prepare, Commit or Vouch for it arrived, before checking the request. Notes count against no
quota and stay in memory, and a thin volume may have two thousand million extents. The note is now made only when the member gives a tag or accepts a
Commit, and that answer waits until the note is durable.

## A server on damaged files said that it was in sync

A store that starts with a gap in its journal, or with a file that is missing or cut short, begins a scrub, which takes hours on a full disk. Its
digests are still those of its peers, so the member said "whole" at once, and `status --wait-ok` told the admin that the fault was over. Before
[0081](0081-a-digest-that-follows-each-commit.md) the first comparison at least read the extents that had changed lately. The member now says "rebuilding" until that
scrub has read everything. To drop the digests instead would have made all n members read all their data. A second restart during the scrub may still forget
the suspicion, and leaves the rest to the background scrub.

## A Vouch for a trim needed no room

A member always commits a version that it holds as a pending one, since its room was set aside when it was stored. But a Vouch for a trim stored it
without asking for room. So a tenant could still grow a full server without end, by trimming at its peers and having it vouch. Such a Vouch now meets the
limit that a Prepare does.

## What held

The first three used temporary probes, which are not kept.

| attack | result |
|---|---|
| a digest that drifts from the records, or a summary that hides a missing piece, checked at every turn of every member. The simulated disk also let writes skip their records, as the real store does | none in 104,000 seeds. A planted drift was found at seed 84 |
| write-backs from the cache and by threads, on dense cells, among stalled transfers, a file system that fills, kills and power cuts | no loss in 9,159 runs of six restarts. A planted bug failed all of the first five |
| every full disk refuses records too | no failure in 25,000 seeds, after the fixes |
| arithmetic and shifts on a peer's values; a collision of digests; the roll call | nothing, by reading alone |

## What is left

- A check makes each member refuse its peers' tags until they have answered it. So while servers reach the clients but not each other, a
  check stops all writes, and a change of manager orders one. In a story they went on 1.2 s after the links came back. To refuse only once m peers
  have answered, and to begin the check's pass then, should avoid that.
- Two concurrent writes of a holder can each take the reserve at different members. The holder then waits 30 s and asks for the steward, as it did
  before there was a reserve. We found this by reading.
