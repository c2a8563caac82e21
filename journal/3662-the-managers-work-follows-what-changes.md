# The manager's work follows what changes

## The problem

[3122](3122-a-report-looks-only-at-changed-volumes.md) did this for a server's reports. We read every periodic pass and every request of the manager for looks at all volumes, and profiled `stonework-lab commits` with 600 servers and 40,000 volumes.

## What was found

| work | it was | it is |
|---|---|---|
| A plan, every 2.4 s | It asked of every group whether its members vouch for it, which looks at each volume at each member. | It asks only of a group that is to change. |
| The audit of a server's list | Every 10 to 16 s for each server. | Its interval grows with the volumes, to 78 s at 40,000. It is a backstop: records follow events. |
| A new leader's records | Each went to all members of its log: 240,000 for the servers to verify. | None goes to a server that has it and speaks for its log. |
| Placing a volume | Three passes over all 2,400 groups, with a lookup for each member. That was over half of the loop. | One pass, and then a flat list. |
| An overview, for `top`, the page and the metrics | All volumes, for each viewer and each second. | One is kept for 3.8 s at 40,000 volumes, and not at all below 2,048. |
| The end of a command's own client | It searched all volumes for its snapshot. | An index. |
| An admin's name, for the audit trail | Each request searched all nodes: a fifth of the loop while a real fleet's volumes were created. | An index. |
| A group's new record, at a server | It searched all records, deleted ones too. | An index. |

Reviews, checks of logs and recalls of loans already took a bounded number of volumes in turn. Ballots, exposures, releases and holds look only at what is open.

**These still look at all volumes:** a status and a check of the servers, which must be of one moment; the confirmation of a revocation, and a salvage, which are rare; and each watch, at its own host's.
An overview at the full counts held the loop for about 0.4 s.
We had profiled only a healthy fleet at 4+2. On separate machines at 16+4, one status of a degraded fleet took over 5 s, in working out the progress of every lagging shard on one thread, and the standby took over.
The progress is now that of 256 shards at most, where it was up to 14,400. That was not timed again.
Keeping each group's health up to date by marks, as the servers do, would end that. It was not built, since health also depends on time and on every server's state, and a missing mark would be a silent lie to an admin.

## The guard

Every look into the manager's tables is counted. `quiet_volumes` does nine things beside 16 and beside 128 quiet volumes, with bounds to scale, and fails if the second count is a quarter higher. With the plan as it was, its calm minutes count 789,000 and 1,532,000 looks. They now count 504,000 and 502,000.

## What it gains

Creating and attaching 40,000 volumes took the loop 535 s of CPU before and 116 s after, on a machine with a load average over 100. That is one run each, in a build without LTO, and mostly the placement's gain.

On 12 quiet cores, with 5,000 hosts, the loop then took 0.15 cores when idle, and 0.43 at 700 commits a second, whose p99 was 94 ms. With `top` looking on it was 413 ms.

**Signing and handshakes stay on the loop.** Signing was 2% of its profile under commits, and handshakes matter only in [a failover](3663-a-standby-gets-ready-during-the-lease.md). The rest is spread over lookups in B-trees and the servers' statuses, with no function above 8%.

## Loans

With room on the disks they cost no commit: ten guests made 100 commits in about ten minutes on real processes, which is the timer's rate. On contested disks the code allows 256 recalls a second for the whole cluster. That was not measured at the full counts, since stand-ins store nothing.
