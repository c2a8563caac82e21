# A report looks only at changed volumes

## The problem

A report already [sent only the changes](1920-reports-of-changes-and-reviews-in-turn.md). But to find them, the server worked out every volume's status, walked them again for its metrics, and copied and compared the whole list.
Five times a second it also added up all its quotas. That led the profile of a calm fleet.

## The options

- **Compare on the heartbeat's thread.** It frees the loop, and spends the same CPU.
- **Look at a few volumes in turn.** News of damage or of a record would be late by a whole round.
- **Mark a volume wherever its status can change,** and keep the sums by differences. This was built. The metrics add up the kept statuses only when they are scraped.

The risk of marks is a missing one, which would leave the manager with a false picture and no error. So the parts are written and freed through one type that marks. And in a debug build, the whole report that simulations use
asserts that every kept status equals a fresh one. All stories, seeds and tests of the manager's decisions so check the marks.

An admission and a disk that comes into doubt still mark all volumes. A shared log with entries is looked at in each report, since those fall due with time alone.

## What it gains

Counted: a server with 100 quiet volumes looks at none, and at fewer than 20 in all for one volume's write and commit.

The CPU of all 36 servers at 300 calls a second, in a calm fleet of 1,200 volumes made with `--near`, where no other change of that build has any effect. These are debug builds on a busy machine, as in [3120](3120-logs-are-retired-a-few-at-a-time.md), and a release build gains less in absolute terms.

| three runs, ms a second | |
|---|---|
| df0ac033 | 1,556, 1,406, 1,406 |
| now | 748, 690, 752 |

## What still grows with all volumes

A new link's first report, and a changed group's search for its volumes. The manager also audits each server's whole list now and then.
