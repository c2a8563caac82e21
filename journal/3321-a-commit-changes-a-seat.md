# A commit changes a seat

## The problem

A log that lost one member was replaced whole. Its guest stopped writing when the commit took its number, and reading when the commit was sent, until the manager had signed. Those were the [287 to 594 ms](3460-a-fleets-faults-after-the-window-and-the-watch.md) of a dead rack, and [a manager's death just then](2215-a-change-of-logs-waits-for-a-manager.md) made the pause last.
But the five other members are a quorum, and they are members whether or not the commit lands.

## The options

| option | what became of it |
|---|---|
| Two logs at once, or a log that is signed ahead | Not built. A closer would have to read both, and a restored manager to ask both. |
| The joiner fetches the entries that it lacks | Not built. Each acknowledged entry has q copies already. |
| **The commit keeps the log, and gives up to f seats to other servers** | Built. [SAFETY](../docs/SAFETY.md#a-restart-and-a-change-of-seats-keep-the-log) has the argument. |

The rules were checked in a model first, for 4,000,000 runs at f = 1 and 400,000 at f = 2. Five loose readings lost writes there, and each lets the word of a non-member count:

| mutant | the reading |
|---|---|
| `counts_leaver`, `leaver_confirms` | A leaver that is well may still be counted. |
| `late_seats` | The holder stops counting it when it sends the commit. |
| `changes_mind` | It counts it again if the demand is taken back. |
| `any_record_ends` | It counts it again once it has any later record. |
| `fills_own_seats` | The manager fills the seats that it wants by now. |

Each is a story beside the real manager. The seeds have the steps `Reseat`, `Slip` and `Turn`, six aimed scripts, and two kinds of run with bare quorums. In the first 3,000 seeds a liar follows a forgiven server 28 times.
The first 2,500 seeds with bare quorums catch `counts_leaver`, `changes_mind`, `any_commit_forgives` and `return_by_server`. They missed `any_record_ends` and `fills_own_seats`, and 4,000 ordinary seeds caught none of the four that were tried.

## What the model does not have

- **The log's term.** It was the oldest seat's, which would let joiners store an overtaken manager's proposal. The newest seat's would let a liar stop volumes by restarting 65,536 times. So a change of seats puts the term into the record. A log that has kept its seats has no such field, and keeps the first version's bytes.
- **Entries in flight.** With one member silent, an entry needs the joiner. Sending it anew after the record would have given one number two entries, since the payload says what was acknowledged by then. So its round keeps the leaver's fragment, and sends it once the joiner is known.
- **A server that comes back at another position** would convict the holder of a late entry for its old one. It now refuses that without an accusation.
- **A lying holder** could name the demand's number and leave its leavers out, and so keep a drained server for ever. That does not meet the demand.
- **The same server may take its own seat,** with its new disk. So six servers bear a wiped one without a pause.

## A member that is only slow

| who decides | what became of it |
|---|---|
| The holder names the member in a commit of its own | Not built. It cannot know whether there is another server, and a slow rack would have all holders commit at once. |
| The manager, from the servers' own reports | Not built. A slow server may lie, and may be slow only for one host. |
| **The manager, from the holder's accusation, and only for that host's logs** | Built. It needs no new message, goes through the window of demands, and lets a lying host move only what it could move anyway. |

Reads already accused slow servers, but a server whose syncs are slow serves reads well. So five appends a second go on listening after their quorum.
Being last is no sign, since some member always is. A member must be 20 ms behind, and three times the quorum's time, in 15 samples in a row. Those numbers are guesses that were not tuned.

Accusations of silence move nothing. After a power cut every host has some to make.

## Shared logs

They have no holder, so a dead member still costs each a close. The steward began 32 at once on its one thread. Now a log that still works waits while four closes are younger than 250 ms. Counted with no clock, at most 4 of 24 volumes are fenced at a time.
The first version woke the waiting logs only when the steward reported its end. But a review ends most closes before that report, so the logs waited for the next tick.

## What it gains, and a miss

The method is that of [3320](3320-a-restart-retires-nothing.md), with 48 servers on a quiet machine. A rack was killed in the same fleet, 6 s after the rolling restart. No read was wrong, and nobody was deposed.

| a dead rack, three runs, ms | before | after |
|---|--:|--:|
| exclusive volumes: the longest write | 365; 393; 297 | 285; 184; 224 |
| the longest read | 188; 118; 136 | 227; 236; 211 |
| writes' p99 | 84; 63; 49 | 125; 114; 119 |
| shared volumes: the longest call | 313; 108; 158 | 238; 342; 352 |
| commits a second, over 15 s | 107; 109; 104 | 189; 191; 189 |

**The target of 250 ms is missed in all three runs,** and all but the longest write got worse. Writes now take no longer than reads, so the pause is gone. The stories show that too: a guest reads and writes while the commit is held and no manager runs.

My guess was that the pause was the whole tail. What is left is probably the hosts' own queue: 100 hosts share each thread here, and the window of demands lets 600 to 800 commits a second through. That was not profiled.

The comparison also favours the first build. It had just committed every volume several times in the rolling restart. The second had a minute of writes to commit, and its timers fell due in the same seconds. A dead rack in a fresh fleet was not timed on the quiet machine.
On a busy one with 480 volumes, one run each, the longest call was 142 ms before and 138 after. The pace of shared closes was not timed by itself, and these figures show no gain from it.

The next thing to try is a smaller window for repairs. It was tuned for guests that pause until their commit is signed, and now only the spare member waits for that.

## The price

The log has no spare member from the commit's number until its record. If another member is silent then, writes wait as they did before, and without a manager they wait for one. A holder that leaves its whole log first asks whether a manager runs, and this one does not.
