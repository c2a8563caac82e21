# How the manager makes a volume's records

## The problem

The first engine's manager signed a record in the turn in which it was asked. Now a record is signed only once 2f+1 members of the volume's log have stored it as a proposal. That may take for ever, and a term may make only one proposal for a revision. An admin's `detach` must still be durable and act once, and a petition must not wait for a timer.

## The options

Only the last of each table was built.

| an admin's change | verdict |
|---|---|
| Hold the request until its record is signed | A lost response or a restart leaves it half done, and its idempotency key has no transaction to share. |
| Store a queue of changes | It needs an order, a bound and rules for merging. |
| Store what is *wanted* beside the record: size, limits, a fence, the deletion | Chosen. The next record closes the gap, and goes before any petition. A command waits up to 2 s for it, and `fence_holds` tells the rest. |

| getting records to servers | verdict |
|---|---|
| A cursor into a stream of changes, as before | It relied on one counter for all revisions, which is gone. |
| Each new link gets every record, and a report that shows an older revision gets the newer one | Chosen. It also covers deletions, former members and the last log's members. |

| terms | verdict |
|---|---|
| A counter in the database | An old copy gives the same term again. |
| The counter, or the wall clock in milliseconds if that is higher | Chosen. A clock that has gone back beside an old copy stalls, since members refuse the lower term. All ids leap with the term. |

## An old copy of the database

An ordinary start trusts the database. Three things tell it otherwise, and each begins a recovery: a report with a newer revision, which the server is asked to show; a member that refuses a proposal with its newer record; and a proposal that no crash explains.

The last was not planned. A test stopped a manager just after it had signed a commit, which no member had yet been shown, and started an old copy. That signed another record under the same revision. So a term's first record of each volume now asks the log, and signs an earlier term's proposal first. Storing each proposal before it is sent would tell a crash from an old copy exactly, but costs every record a second transaction.

The check needs q members, and a record only 2f+1. After half a second without them the manager goes on alone, so the hole remains beside 2f silent members. An old copy that lacks only changes which no server has heard of cannot be told at all.

A restore relearns no name and no right. An attachment lasts if the generation has not moved, or if the newest record names its node as the user. A name is given again only once the deletion of its last volume is a record, so no name is ever in doubt. A manager with an empty database refuses to resume: it knows no server's key, and so hears nothing.

## When a log is retired

A server that was away may lack entries, and segments that no commit has. Nothing rebuilds those. So its return marks each of its volumes' logs as exposed, in the database, and the cluster is not `ok` until each has been retired.

A holder stops reading while it leaves its log. So it is told to only while the commit can succeed, and the steward deposes nobody while no close could end.

## The figures

A commit with no catalog, from the petition to its answer, with six real servers on one shared virtual disk. The machine's load was about 130 on 32 cores, so these are rough.

| volumes at once | where the files are | median | p99 | records a second |
|---|---|--:|--:|--:|
| 1 | the disk | 16 ms | 41 ms | 58 |
| 16 | the disk | 40 ms | 94 ms | 371 |
| 1 | memory | 1.4 ms | 7 ms | 587 |
| 16 | memory | 9 ms | 18 ms | 1,682 |

So the time is in syncs: one at the members, and then four in a row in the embedded database.

## Wrong guesses

- **That the pause between retirements could double for each volume.** A rolling restart then waited 16 s at each server. It now doubles for a server that keeps coming back.
- **That a member would refuse a proposal for a revision that it has.** It took any.
- **That one group is enough for a small volume.** Two of eight servers stayed empty, and a new server had no share to take. The first volumes are now cut into as many groups as before, and later ones get one for each 8 GiB.
