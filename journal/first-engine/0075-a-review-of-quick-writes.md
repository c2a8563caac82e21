# 0075. A hostile review of quick writes

**The problem.** The [rules](0101-a-quick-write-was-destroyed.md) came from a model of one block, with endless room and no queues. A reviewer who had not
written them read the code, aiming at a failing test. No schedule was found that loses an acknowledged write or gives a stale read. All four
findings are about room and turns, which the model does not have. Each has a story in `lab/sim/tests/stories/quick_writes.rs` that failed first.

| finding | before | the fix |
|---|---|---|
| A full member that restarts pulls every quick version that it had refused | 3 of 3 pieces; a tenant can leave a quota's worth at the others | it pulls only with room, as for any other repair |
| Those pulls pass the volume's budget. Past 160,000 blocks a member lists nothing, and two such members stop every close | 5 versions, with a budget of 4 | they must fit the volume's budget and the server's |
| During the rare wait, each undecided extent kept one of a member's 8 mends for 3 s. The manager replaces the dead server, which ends the wait, only once m members have caught up | 22 s for 64 extents, and a tenant can plant any number | a queued mend takes the place of an optional one: under 5 s |
| An acknowledged write to a new block could not be read once the disks had filled. The closer must write it again, and that was refused as new data | the read never ended | a block with an older generation's quick version counts as holding data. The `slots` store already reckoned so, and `log` did not |

A member without room stays unsure, which is safe. I first thought of charging the pulls to an account, as a Vouch is. But an account gets half of
the budget, so one tenant could then keep a newcomer from catching up. For the third I first meant to drop an optional mend as soon as any other is
queued. That would drop it before the last peer's listing, and leave members unsure after every power cut.

## The simulator's excuses

| change | verdict |
|---|---|
| A stall beside an undecided version is excused | **Too loose.** It counted a version that f+1 *sure* members deny, which is just when a closer must not wait. A closer that wanted f+2 denials passed 4,000 seeds, 38 of them excused. Now 2 of those seeds fail. It also skipped the wait for whole members, which the limit does not cover |
| The same beyond the bound, until the block is written | As the limit says |
| A member that has lost data is faulty until it is sure | As the limit says, but nothing checked that it ever is. The ending now does |
| A quick value counts as opened from its Prepare | **Needless, and removed.** A closer shows its rewrite's secret before anybody reads, so the old check holds as it was |
| A refused write of a quick holder never ends | **Too loose.** It covered whole-block trims, writes begun after quick writes had stopped, and the holder's own view. Those are final again |
| A false close may drop a quick version | Kept. It also forgives one that was never acknowledged, but only for that block, and each holder's view is still judged |

With the tighter checks 48,000 seeds pass at 4+2, and 3,000 at 8+4.

## Tried without success

These were argued from the code, and not run.

- Hiding an acknowledged write under higher ones: the holder counts refused and unfinished writes too, and a liar's version never has m pieces to be pulled from.
- Making a member sure while it lacks one: by the survey's shortcut, a rotten pending piece, a stale disk, a Prepare that crosses a restart, a new epoch or key, or a source that leaves.
  A newcomer that loses its disk beside f liars does count its predecessor's denial, but that is the stated limit on a move beside a lost disk.
- A closer that dies half-way, the steward's origin for a recovered version, runs that are listed in part, patches, probes and scans of extents that are only pending.
- A liar's invented versions: only its first answer names any, four for a block, and f+1 others deny them.
- Readers beside a quick holder, after a restore or across threads. The one way in, a promoted standby that shared the steward's generation, had just been [closed](0067-a-review-of-closing.md).
- Quotas: a deferred Commit leaves before the next Prepare, and is never 15 s old.

**Left.** Optional mends are taken lowest first, so during the rare wait eight undecided extents keep that member from comparing any other for garbage.
Its sure peers still report that. The real stores were not tried with versions that stay pending for days.
