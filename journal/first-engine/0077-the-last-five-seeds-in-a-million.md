# The last five seeds in a million

## The problem

About five fresh seeds in a million still failed ([0059](0059-a-simulator-that-finds-lost-blocks.md#two-million-seeds)), none with a
wrong answer. We replayed fourteen of them, and found six causes. Four were defects of the system, and two were defects of the checks.
None of the six loses a write that was acknowledged or read. The seeds below are those of commit 2ed0df5.

## A member that missed a notice (61049483)

Server 3 came back on an old disk and took a new incarnation. It needs only m members to record that, and server 7 did not hear of it.
Every member then passed a check, so the fault counted as over. Meanwhile server 7 had accepted a lying writer's Commit on the old tag
of server 3, so that version had m holders in place of m+f. One more lost disk left it three. Nobody had read the version, and reads
went on returning the older one, but server 7 could never be whole until the block was written.

We had filed this under "faults in quick turn". That was wrong: the operator had waited, and no wait would have been long enough,
since server 7 believes the old tag for as long as it cannot reach server 3.

| option | why not |
|---|---|
| A restarted member is not whole until all n have recorded its notice | One dead or lying member would stop every move |
| Members pass each other's signed notices on | It changes the wire, and a liar could spread a notice from a server's earlier time in the group, which makes a good disk count as stale |
| **A check makes a member refuse each peer's tags until that peer has answered a new Void** | Chosen |

It costs one round trip between members, in which a Commit may be refused and sent again. Checks are rare: `status --wait-ok`, a
server's first report to a manager, and the seating of a source. The story is `missed_notice`.

## A rotted piece that was forgotten (60788, 54014803, 60034143, 68033048)

A member keeps a note that an extent lacks no piece. The store dropped a rotted piece durably and reported it, and the server crashed
before it had withdrawn the note. Nothing ever looked at the extent again.

The contract of `Storage` allowed that, so the contract was the defect. To distrust the notes at every start would mean reading every
record, which is the whole disk. The contract now says that after a crash, either the member's change has survived or the piece is reported
again. The simulated disk does just that much. The real store reports rot in a slot as a lost record, which it finds again. It reports
a piece that its journal has lost at each start, but only until that part of the journal is written back. So a member now takes the
store's reports as it is made, before the store gets a turn. A story and a test of the store show both halves.

## Sharers that collide on a quota (29043664, 39145472, 53100776, 59019302)

Several writes each took the last of the quota at different members, so none had m+f tags. The steward's close freed the quota, all
began again at the same moment, and collided in the same way, thirty times over. A write that a quota has refused now waits for a random
time of up to a second before it starts again in a new generation. The story is `colliding_sharers`.

So rare a failure proves nothing by going away. We therefore forced the smallest quota, six blocks and many writes on every run:

| | failing runs |
|---|--:|
| without the wait | 10 of 20,000 |
| with it | 1 of 40,000, which is the next case |
| with the next case's reserve too | none of 40,000 |

## A lost block that could not be overwritten (57006982, 66044643)

We had taken these for the same stall. But here a block was lost beyond the bound, and abandoned writes had used up the volume's budget.
The holder's write was refused, so it asked for the steward. The steward must read what it rewrites, and waited for the lost block for ever.

To have the steward rewrite the readable blocks of a run first would not help when the garbage lies on the lost block itself. Instead an
exclusive holder may exceed the budget by an eighth, with one request at a time. Its commit retires the garbage below it. A lying holder
can use up the reserve as well. Then the steward is the cure as before, and for a lost block it is a larger `protocol.quota_bytes`.

## Two checks that were wrong

- **A source that was seated again** (63040651). A source had committed a version of the old epoch that no member had. Seated again, it counts
  as stale, reports nothing, and sets that version aside. The check took its disk for a member's from its first answer. It now treats such a
  version as a source's until the server has durably caught up, unless the version has a tag from the new seat's time.
- **The manager seated a server that had just died** (26214266, 55099080), beside another dead one, and the check demanded that writes go on.
  No manager can know of a silent death at once. Asking the heir before each move would shrink the window from 4 s to a round trip, for one
  more state in the planner, and the checks would still have to allow for it. So it is a stated limit. The stall is excused only if the
  server had been dead for at most 4.5 s, only while its group has fewer than m+f correct members, and only until the dead come back.

An earlier correction had also cost more than it should. Runs with f+1 faults may have no spare, but half of them still drew one, and then
never exceeded the bound. They now draw none.

## What the next seeds found: a source that is seated again, and restarts

This one **could lose an acknowledged write within the bound** (seed 530399200 at a8189f9, one of about two million). A source that returns
to its old position counts as stale. It compares each extent with its peers before it takes writes to that extent, but only "the whole
disk is stale" was durable. So a restart before the end of its catching up made it compare the extent again, and set aside a version that it had
committed in its new seat, since fewer than 2f+1 peers had committed it yet. With a liar among the other m+f holders, too few were left.
An old disk counts as a fault until it has caught up, but a returning source does not.

To refuse all writes until the whole disk has been compared would stall them beside f silent members. Instead the member notes durably that
an extent is trusted, before its first write to it, and drops those notes when the disk is no longer stale, or becomes so again. The story is
`a_source_that_is_seated_again_and_restarts_keeps_what_it_has_committed_in_its_new_seat`.

## Seeds since

| code | fresh seeds at 4+2 | at 8+4 | failures |
|---|--:|--:|---|
| with the first six causes closed | 2,060,000 | 33,000 | one: the source that restarts |
| with that fixed too | 530,000 | 9,000 | none |

About a tenth of those at 4+2 change keys or migrate in every run. No answer was wrong in any.
