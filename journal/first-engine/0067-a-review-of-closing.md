# A hostile review of closing a generation

## The problem

[0056](0056-closing-a-generation.md) replaced much of the protocol, and its model had one block and no moves. Somebody who had written
none of it read the code, looking for one failing test within the fault bound. The first five findings came from reading; the simulator's
seeds had passed. The question that paid was always the same: *who can cause the thing that this rule trusts?*

| # | what happened | it takes | now | test |
|---|---|---|---|---|
| 1 | an acknowledged write could no longer be read | one liar, and a restart | fixed | `replayed_notice` |
| 2 | the steward and a holder got one generation | `volume attach` of a standby, beside a reader | fixed | `a_standby_that_the_admin_promotes_…` |
| 3 | readers saw B, C, B | a sharer, a close and full disks | fixed | `resumed_on_full_disks` |
| 4 | a block changed under its holder | a half-committed write, a move, a second move or a lost disk, and a liar | fixed for moves; with a lost disk it is faults in quick turn | `unlisted_commit` |
| 5 | an heir can never write | a lying holder, and later a silent member | fixed: the heir asks for the steward | `hoard_at_one_server` |
| 6 | a correct server was accused of forgetting | a restart under writes | fixed | `a_server_is_not_blamed_for_a_write_…` |

## Those that are fixed

**1. A liar made a good disk stale.** One peer's proof of a later incarnation was enough, since the proof is the server's own signature.
But a server that leaves a group and comes back, which a rebalance prefers, counts from one again. A liar keeps a notice from the first
time, and shows it at any later restart. The server sets aside whatever 2f+1 peers do not second, so one liar was as good as two.

| option | |
|---|---|
| sign the seat's epoch into a notice | cures this, but not a number that two aborted starts gave to the liar alone, before a wipe |
| **believe only f+1 peers** | chosen. m peers recorded the missed start, and m of n−1 answer, so m−3f+1 correct ones show it. That is at least f+1 at every code offered |

**2. Two closers in one generation.** When an admin made a standby the holder, its grant was made only when it next called. Until then the
volume seemed to have no holder, so a waiting reader brought the steward. The standby was then given the steward's generation, and the
steward's report let readers in during the holder's close. The grant is now made with the promotion.

**3. Half a write, repeated whole.** Two changes were each right alone. A sharer writes again the blocks that a close has undone; and a
gateway repeats a write that full disks refused, because "it was never revealed". But the other blocks of a resumed write were. A resumed
write now waits for room, as any write does whose secret has been shown.

**6. Blamed for what it was never given.** The test of false lists failed in 4 of 22 runs on a loaded machine. A server that has just
restarted misses the writes made before the gateway has dialled it again, and refuses those that come before it knows the fence. It lacks
them until its next comparison, and sixteen reads of one made it a suspect. We first guessed at the link alone, which left 1 failure in 40.
A client now excuses any version whose timestamp is from before the link came back or the server last refused: 0 in 80. A liar can use
that to go unnamed, but it could already, by claiming a pending version.

## The two that needed a decision

**4. A close does not list a commit.** Its argument says that a committed B has m correct holders, so that one of them lists it or 2f+1
members have committed it. That counts every holder as a member that still has its piece. A source casts no vote, and a wiped disk has
caught up on A. So at 4+2: member 1 has committed B and is cut off from its peers; a holder leaves, and then a second leaves or loses its
disk; the closer misses one member and one source, and a liar lists nothing. It reads A. Member 1 comes back and finishes B.

No acknowledged write is lost, and reads stay linearizable, since B was in flight. By the same count 8+4 needs no source, only two earlier
lost disks; we did not play that. At 8+2 and 16+4 it takes several sources.

| option | |
|---|---|
| hear all members and sources together but f | cures both stories. But after two dead servers, or one and a slow member, no volume could be opened until the rebuild has ended |
| servers list their undecided commits | they do not know which those are, without a third round |
| a newcomer remembers what its peers had pending | these are the flags and rumours that 0056 deleted |
| compare with the peers before listing | a full cure, but a takeover would sum up every extent that was changed lately |
| **all but f together, once there are more than f sources** | chosen. The first newcomer catches up on A only if at most 2f, its predecessor included, have committed B. With the f unheard that is fewer than m; and up to f sources add only f−1. One rebuild beside one more dead server still lets volumes open |

What is left needs a lost disk and a liar before the group has been whole again, which is the older limit on faults in quick turn.

**5. Quotas halve.** "Nobody holds more than is free" leaves an heir room only once. A lying holder opens its volume ten or twenty times,
and has the whole budget. If it hoards at one server only, the report is never confirmed, so the manager just asks the heir to collect,
and the heir has no room to. That costs nothing until another member falls silent. No quota can cure it: a bound on the total, room for
every generation, and no dropping do not go together. The steward has no quota, and one server's word must not bring it, or a liar could
depose any holder. So the heir's own word does: a write that has waited 30 s for nothing but a quota asks for a new generation, as a sharer does that
has run out of timestamps.

The same holds for a server's budget and a dozen lying hosts. The threat model said that the steward would collect those. It does so only
for a volume that has no holder, or is near its own cap at f+1 members.

## Suspicions that proved false

- A pull that is in flight across both lists: whoever served it held the version before, and lists it.
- An unheard member that still pulls from dropped sources: it and the liar are only two holders.
- A sharer's write across several closes, or across a steward that dies: origins pass from rewrite to rewrite.
- The steward's close and its collection rewriting one block twice: both make the very same version.
- A lying client forging an origin: stamp 0 is refused at Prepare, and nothing else brings in data.
- A liar that raises its incarnation in every list, to keep a closer asking: only a new server causes a round.
- A read, patch, trim, probe or scan of a listed block, on any thread: each looks at the list before it begins, or under its lock.
- A standby's other threads reading on under the old grant: that is fenced at m+f members before the holder writes.
- Honest sharers blamed as deposed at every collection: that is a note, and makes no suspect.
- A restored manager giving a holder a generation that was another's: it forgets an attachment whose grant is not at the fence.

## The tests that 0056 replaced

They were compared with the originals, one by one.

- `a_hoarder_fills_only_its_own_quota` had its limit raised from 10,000 bytes to 11,000, since an account could pass its quota by half a
  request. The limit is back, and the member keeps it. Our first fix refused for ever a request that is larger than a small quota, which
  the seeds found at once; an account's first request is now exempt.
- Three stories had lost cases that still apply, and have them back: a writer whose tags are of two ages, a lone commit that is finished
  without the manager's order, and a holder that hears of a source's going at each moment of a read.
- `reseated_source` claimed that a version survives even if the manager does not wait. That is so only once 2f+1 members have committed
  it. With fewer the block stalls, so a test now shows that those members are not whole, which is what the manager waits for.
- `dropped_sources` no longer reaches its rule, since the close is over before the liar speaks. A story in `takeover` does, and a mutant shows that.
- A standby is promised less than before: it may read A, and then B after its takeover. PROTOCOL.md says so.
- The old disk's attack now runs on real processes too, as `old_disk` among the tests of lies.
