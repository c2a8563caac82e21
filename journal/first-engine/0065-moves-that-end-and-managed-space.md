# Moves that end beside a liar, and space that is managed

## Moves

A review found three faults in the manager's moves. All three turn on one rule: **a source may give up its pieces only when
every version that a correct member has committed is held by m correct members without it.**

### A source was seated again too early

A source that takes a seat may start empty, so seating it is as grave as dropping it. The manager asked only that m+f members
other than the leaver had said "whole", once. But their handovers may have counted the leaver, which had committed a version
without its piece. That left three correct holders at 4+2. At 8+4 the count also passed while a staying member was not whole.

Now **every member that stays must be whole, and then pass a comparison that began after that.** Take a version B that a correct
staying member has committed. That member's handover is done, in one of two ways.

- m+f members vouched for B, so m correct ones hold it. If the leaver is one, it becomes a source and keeps its piece.
- m+f members have committed B. Without the leaver and f liars, m-1 of those are correct and stay. Any other member then has
  at most 2f peers below B, which is fewer than the m that a comparison needs. So it moves up to B, and is not whole until it has
  the piece. All n-1-f correct members that stay hold B, and that is at least m.

A version that nobody who stays had committed can reach them later only with tags of this epoch, which prove m correct holders
among the members, or on the word of peers. The argument needs that word to be 2f+1 members', so that it includes a correct one that stays.
It does not need a source to keep its pieces when it takes its own position back, and it holds for any position.

### A dead member kept its seats through `remove --force`

No member could be replaced beside a newcomer that was not whole, and a newcomer may never be.

| option | |
|---|---|
| undo the move: give the source its seat back | safe only if it keeps its pieces, since a staying member is dead. And if a block is really lost, it cannot become whole either |
| replace the newcomer first | needs a second spare server, whose turn ends the same way |
| **allow a second newcomer** | chosen, if the leaver is down *and* removed by force, and m caught-up members remain that are not newcomers |

The dead member casts no votes and serves no pieces as it is, so the group loses nothing. Both leavers stay sources. Each
newcomer catches up from m members that are not newcomers, and any m members of an epoch include a correct one that has acknowledged
any given write. The manager does not do this unasked, since a dead member that comes back is better than a second empty one.

### One liar held up a drain

A source goes when all members say "whole" twice, so a liar need only keep quiet.

| option | |
|---|---|
| drop the source on the word of n-f members | unsafe. The quiet member may be correct, and alone have committed a version that owes a piece to the source |
| make the quiet member start empty in its seat | a wiped disk is a fault, and the real liar may be another member |
| **replace the quiet member, while every source stays** | chosen. It is an ordinary move, and destroys nothing. It costs a rebuild, and needs a spare server |

The hard part is to say when a member has *stalled*.

- A timer that "whole" resets is useless: the liar says it once, and takes it back when asked again. So each member has an **account**
  of the time for which it has held up its group. It is cleared only by a new epoch, or when the group is whole and nobody is to leave.
- Nobody is charged while more than f members lag. So a liar cannot get a correct member charged by making all wait.
- Time spent down is charged too, or the liar could speak once in each grace period. So the limit is the grace plus `stall_seconds`: 20 minutes.
- A correct newcomer may need hours. Each 1% of progress clears its account, up to 120 times in an epoch. **So a liar that feigns progress
  can still take 40 hours over a seat.** An admin who sees that can drain it. The limit doubles with each further source, in case it is too short for everyone.
- Rebalancing would give the liar a new seat at once, since it now has few. So for four hours it takes only a dead member's seat, as a last resort.

A wrong guess: I first took a member that is down to be at 0%. One that came and went then made "progress" each time.

## Space

The manager counted seats and provisioned bytes, and a server at 90% refused overwrites too. These are the review's attacks, on real
processes with a small file system for each server and the log as the store. The machine was busy, so times are rough.

| attack | before | after |
|---|---|---|
| one tenant fills eight disks, and a neighbour overwrites its own blocks | 1,312 of 1,321 writes refused | 0 of 940 |
| two disks of 256 MiB and six of 1 GiB; 2 GiB written | 9 of 16 groups unavailable, with the six at 23% | no refusal; all disks at 51 to 59% |
| eight disks at 78%, and one dies | no warning; the rebuild fills its targets, and 0 of 2,667 writes succeed | warned beforehand; the rebuild stops at 82%, 0 of 11,771 are refused, and it ends when two servers join |
| six empty servers join a full cluster | some disks still full after a minute | `ok` within a minute |

### What the manager believes

| figure | from | why a lie harms only the liar |
|---|---|---|
| the size of a seat | the (f+1)-th largest claim in its group | it is no larger than a correct member's |
| a server's fill | the sum of its seats, over its own claim of capacity | a small claim only costs it seats |
| its share of the seats, the room to rebuild, and the limit on overcommitment | its claim, up to the second largest and four times the median | a large claim needs an accomplice |

- **Not a server's used bytes.** They include garbage, which swings by a factor of two under load, and they say nothing of what one move would carry.
- **Not provisioned bytes.** Volumes are thin, and an empty one looks like a full one.
- So each server walks its extents, a slice for each report, and divides its data among its groups.

The price of the cap is that one large disk among small ones is used like the second largest, until some server passes 90%.

Seats are evened out by capacity, and servers shed seats by fill. These could undo each other, so the first kind of move must leave its target
five points below the line at which the second begins. A liar could still keep data moving, by claiming little and then much. So a server that has lost
seats on its own word gets none back for an hour on a larger claim.

### Getting out of a full cluster

A source frees its room only when all members are whole, and a full member that has missed writes cannot be. There are three ways out, and all are needed.

1. A store keeps back a little room for repairs, which a member spends only in a group that has a source. If it spent that anywhere, one group in which it
   had missed much would take it all.
2. A full member that still lags is replaced in its turn.
3. The new servers' room is kept for the groups that have begun. Without this rule, a model in which no full member can become whole ended with
   six new servers at 83%, eight old ones at 100%, and no move finished.

### Refused writes

With two full members, the four others kept the pieces of every refused write, until the gateway's quota was full and it was accused of hoarding.

| option | |
|---|---|
| the manager ignores such accusations | the quota still fills, and then stops the volume's overwrites |
| a message that withdraws a Prepare | a new rule in the protocol, for a version that tags may still commit |
| **ask the full members first** | chosen. No write succeeds unless all but f of them accept, so it stalls nothing. An overwrite costs one more round while the group is full |

For the wait before ENOSPC, the simplest way was to let the protocol's write keep asking. But it would hold its volume's window and its lock, and keep out
the trims that make room. So the write fails, lets go of both, and is tried afresh twice a second.

### Wrong guesses

- I took the log's live bytes for its data. They leave out the framing of pieces, 6% at 4 KiB, and so the rebuild above still filled five of its
  targets. The tests had passed, since they used 64 KiB blocks. They use 4 KiB now.
- At 64 KiB, a write of 1 MiB fills half a cell of the slot store, and takes a whole one. A test that meant to fill the disks to two thirds asked for 130%.
- A test waited for the estimate of a rebuild to rise after each write. It need not, while the last seconds' writes are a large part of a tiny disk.
- The estimate placed each lost seat on the emptiest server that could take it. With eight servers it then jumped from 85% to 104% on one small
  write, and skipped the early warning in two runs of six. It now passes seats along chains. The real rebuild is still greedy, so in a small
  cluster it can stop one seat sooner than the estimate says; the ten points between the warning and the limit cover that with ten seats or more on a server.
