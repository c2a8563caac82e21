# A restart retires nothing

## The problem

With [the window of demands](3120-logs-are-retired-a-few-at-a-time.md), a rolling restart still had calls of [430 to 541 ms](3460-a-fleets-faults-after-the-window-and-the-watch.md). Every restart gave a new log to every volume that had the server in its log or in a group, and each such guest paused.
A small fleet made 11.6 commits for each volume in one rolling restart.

No rule of admission needed that. A sound disk already spoke for its old logs. The new log served another purpose: the disk may have gone back too little to be noticed, and the server counts among the f until that cannot matter any more.

## The options

| option | what became of it |
|---|---|
| The holder says that nothing is uncommitted | It loses writes in a model, in three ways. The word may be older than the lost write. A write in flight may have the lost acknowledgement. And the server may have lost a proposal, which no word replaces. Each is now a story, whose mutant takes the members' reports for that word. |
| The second commit after the return ends the exposure, since it follows one that was signed later | Not built. It needs no new field. But a manager on etcd answers before it has stored a record, so its successor may sign again a commit that the holder has long had. A demand would also cost two commits. |
| A reader's barrier | Not built. It is the same idea, but each barrier is news for the holder, and is due at once. |
| **A commit names the return, by the term and a number** | Built. The number is only in memory, so the manager's rows keep their format. An exposure from an earlier term has the number 0. |

## When the commit is demanded

No holder is told of a return, since that would be one call to the manager for each volume and each rack. It learns the number from the answer to its next petition. So a busy volume's second commit ends the exposure unasked.

The first plan was to demand the other commits after a minute, or when an admin waits. A cluster with one volume would then be `degraded` for a minute after each restart, to spare it one commit.
So exposures fall due at ten a second, after a burst of ten, and after a minute at the latest. `can-stop` and `status --wait-ok` make them due at once.

## What else had rested on the new log

- A restarted server is mute in a log until it has had that record's page, and a mute member loses its seat. The manager now judges that only after the last page, and sends such a server its pages without a pause.
- A restored manager forgot the exposure of a record that it adopted. The old seat's number used to make up for that. Now every adopted record is exposed.
- An admin's consent to a salvage lasted as long as its log. It now ends when a quorum is back, or a seat changes.

A shared log with room is still closed after a member's restart, since the announcements were only in memory. It is no longer closed for a server that is only in its group.

## What it gains

24 servers in 12 racks, 60 hosts, 480 volumes, 4+2, stores in memory, 300 calls a second, and one rack restarted every 2 s. These are debug builds on a machine with a load average of about 50, and one run each, so the counts mean more than the times.

| a rolling restart | 52a551d7 | now |
|---|--:|--:|
| commits a second | 232 | 11 |
| for each volume: KiB sent; CPU of the servers, the hosts and the manager, ms | 1,250; 106, 131, 21 | 125; 11, 33, 1 |
| the longest write; read; call to a shared volume, ms | 383; 140; 241 | 35; 23; 15 |

The commits that are put off are not in the second column. They are at most one for each volume. The change of seats plays no part here, since no server stays down for 2 s.

The builds before and after this change then took turns on a machine of 32 cores that ran nothing else. The fleet had 48 servers, 400 hosts, 3,200 volumes and 2,000 calls a second, and one rack restarted every 3 s.

| three runs | before | after |
|---|--:|--:|
| commits a second | 810; 667; 803 | 11; 11; 11 |
| exclusive volumes: the longest call, ms | 410; 561; 444 | 53; 46; 60 |
| their writes' p99 | 105; 91; 82 | 16; 12; 18 |
| shared volumes: the longest call | 207; 225; 171 | 123; 67; 106 |

The target was 250 ms. The second build also has [the change of seats, and the pace of shared closes](3321-a-commit-changes-a-seat.md). Only the last row can owe anything to those.
A minute after the first restart, about 1,000 commits that had been put off fell due together. Exclusive guests' calls then took up to 137 ms, and sharers' up to 208.

**The price:** in a fleet, a restarted server counts among the f for up to a minute, and the health is `degraded` for as long. A rolling restart that does not use `can-stop` can so have several such servers at once. That matters only if their disks have gone back unnoticed.
