# The audit

**The problem.** Every check so far was written beside the code that it judges, and shares the lab's client and checker.
[AUDIT.md](../docs/AUDIT.md) has the promises and the latest results. This is what was decided the first time, and what was found.

**The checker.** If every write is unique, a register can be checked by sorting. But zeroing writes one value many times,
and a thin volume treats it specially, so it had to be in the load. Trying every order is too slow once a stall has piled
calls on a hot block. So the search keeps the set of possible states through time, and takes for granted that a write which
nobody reads hides before another. It checks 1.6 million units in 12 s. Brute force vouches for the short cuts.

**Only an outsider's liars would be independent**, and they need the wire format, which is only in the code. The lab's were used.

**Separate machines.** At first only two could be had, and network namespaces with an ext4 that is shut down unflushed stood in
for the rest (fc8d3d3 has that account). A second auditor then did it on 20. What was decided there:

- **Four clusters on the same machines.** With f liars, one more fault allows any stall, so a run amid lies cannot demand
  progress, and a run without them leaves promise 1 half tried. One after the other, two codes with and without liars would take
  four times as long. Side by side, 70 faults took half an hour.
- **The scripts break nothing.** How a machine loses power differs at every site. So the witness is only told what kind of fault
  comes, and knows what must hold under it.
- **It found three things that one machine had not** (7 to 9 below). On loopback a dead manager refuses a
  call at once, and a silent one costs 3 s. No story had given up on one server while another was dead. And no server had shared one core
  with three others during a rebuild.

**The checker was read again, for rules that could not fail.** "No call waits for 30 s" could not, in a phase of 6 s: now no call may
outlast a steady phase. Takeovers excused every error: now only the deposed gateway's. Errors without a quorum, a block that is
half new and half old zeros, an empty history and a misspelt expectation all passed. None does now.

**The repeat**, on 1276b68, was by a third auditor. Twenty machines could not be had, but ten could. Dropping 8+4 would have left out the code
that is advised for a fleet, so the 14 servers shared four machines: the f liars on one, the f victims on another. Servers that
never sync still lost 248 units in a power cut there, so the cuts still bite. No answer was wrong in 1.6 million calls there, nor in 1.3 million on one
machine. Two checks failed.

- **A read stalled with 2f servers away** (finding 10). The repeat added a takeover as its last fault, so a write that was cut short was still
  unread at the final cut. Before, a read of everything had always settled such blocks first. Another such read would make the check pass, and
  hide the limit. So the check stays as it is, and the README states the limit. A cure would have the heir settle those blocks unasked; it is not built.
- **A gateway grew under garbage** (finding 11, and the last of the wrong guesses).

**What found the one real bug.** No scripted story did. It showed in `stonework status` after five minutes of random lies
amid random crashes, which was looked at for another reason: every server accused both gateways
([0020](0020-bugs-found.md)). The stories had asked "is anybody else charged?" only of a lie alone. Now they ask it amid
crashes too, and that failed before the fix. The history was clean throughout, so checking answers alone would have missed it.

**Wrong guesses.**

- Two planted faults passed at first: a copy that was one write old, and an acknowledgement 10 ms early. No read happened to
  see them. They are now up to 20 requests old and 100 ms early. A rare and brief fault can pass this audit too.
- A manager seemed to die silently after a pause. The shell that had started the run had hung up on it.
- The story of etcd first made each fault follow the last at once, and commands that spanned two failovers gave up. It was then
  spaced out until it passed, which hid the defect and mended nothing. It is back to back again. Even so the old code passed it once,
  by luck, so it now also kills six leaders in a row as each begins to lead. There, 6 commands gave up before the fix, and none after.
- The story of lost machines gave up on one of two dead servers, and waited for it. That is finding 8, and PROTOCOL.md says that it must
  wait. On separate machines both are now given up at once, and health must then be `ok`. The first case is the story `two_dead`.
- A gateway seemed to grow by 200 MiB under garbage. It takes the same step without any, and then stays. The story then excused
  every node's first round, which let a single large buffer pass. Next it excused only the first round of the gateway that carries
  the load. In the repeat the step came in a later round, and the story failed. So the causes were tried apart, twice each. The gateway's peak was
  61 MiB with garbage alone, 75 to 79 with the load alone, 265 with the load and whole reads, and 259 to 263 with all three. Each round had ended
  with a whole read. Now four rounds under load come first without it, and excuse nobody. Four with it follow, and there that gateway has only its total bounded.

## The findings

No answer was wrong in any run. [0071](0071-the-second-audit.md) says what that was worth.

1. `server can-stop` said yes just after another member had frozen, since it went by old heartbeats. Fixed in ec69245.
2. If the manager dies just after one sharer of a volume is revoked, the other sharers wait for it on that volume. The
   documents said that attached volumes always go on. They now state this limit.
3. An admin's command that was under way across two failovers in a row could give up after 16 to 20 s. Fixed in 04adbc0.
   The story of six leaders in a row fails before that, and passes after.
4. Import gave a hint that could not be pasted, and a wrong count for a tiny image. Fixed in ec69245.
5. One lying server had both honest gateways charged with `far_stamp` by every server, when two others restarted together.
   OPERATING.md would have had them revoked. Fixed in 255775d.
6. A new cluster is `ok` before all of its servers run, since they hold nothing yet. OPERATING.md now says so.
7. While the machine of a manager that did not lead was silent, every admin's command took 3 s. Fixed in d62e844.
   A takeover of two volumes then took 19.8 s, and 2.2 s in the repeat.
8. With two servers dead at 8+4, `server remove --force --wait` of the first did not end, and did not say why: a server is
   forgotten only once its groups are whole. Since 98d90d1 it names the other, and OPERATING.md says what to do.
9. An honest server was charged with `flooding`, once and by one peer, when its machine stalled for 5 s amid a rebuild. It then
   stays on the list for a day. OPERATING.md says that one such charge may be a race. Pausing servers amid rebuilds
   on one machine did not bring it back, nor did the repeat. **It is open.**
10. With 2f servers cut off at 8+4, one read waited for all of 120 s, though health had been `ok`. It was answered rightly when they
    were back. It covered a write that a takeover had cut short, 5 s before the cut, and that nobody had read since. That is the likely cause: the heir needs m+f
    servers to settle such a block. PROTOCOL.md stated that limit, and the README did not; now it does. On one machine
    it came back after one of five takeovers, and only on such a block. The limit went with [0056](0056-closing-a-generation.md).
11. A gateway grew by 176 MiB amid garbage, where 32 were allowed. The story was wrong: the gateway takes that step when whole volumes
    are read amid the load, with no garbage, and garbage alone adds 2 MiB. The story now judges every node before those reads, with the same
    limits. That passed five runs of five.

## The faults on separate machines

| | faults of the first pass, at 330 calls a second on each cluster; those marked * at 650 |
|---|---|
| power | one server; f; all servers, also with slow disks and with wrong clocks; every machine; the holder's gateway |
| partitions | f servers, also one way; the network in half; the holder from all, from the managers, and one way; a manager from its peers, and from all; all managers |
| pauses | f servers; the holder; the leading manager |
| network and disks | 5% loss, 20% reordered and 10% duplicated everywhere; * 10% loss between gateways and servers; f disks at 20 operations a second; f old disks |
| clocks | from 30 hours behind to 30 ahead, and set right again |
| lost machines | * f destroyed, given up and replaced; * an empty one in a member's place, with a new key |
| a storm | * 41 power cuts, pauses and partitions in 150 s, at random |
