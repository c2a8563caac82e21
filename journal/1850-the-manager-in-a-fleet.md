# The manager in a fleet

**Problem.** The second engine adds commits, which all pass through one manager, and had never run with a fleet's counts. A volume commits at the latest a minute after a
change, so 40,000 volumes make about 670 commits a second. The target is three times that.

**Outcome.** The full counts were not run. Two runs at a quarter of them were, one before and one after a set of changes to the manager. The changes are on the branch
`fleet`, and not in the product: they alter the heartbeat's format, lack tests of their own, and their one run had stalls that nobody has explained.

## A fleet on one machine

A store allocates what is promised, and holders' wishes take nearly all of a disk: 12 servers of 1 GiB with 800 open volumes took 11.8 GB of tmpfs. So the runs
were started under a seccomp filter that answers a plain `fallocate` with `EOPNOTSUPP`, which the store tolerates, and without huge pages. The same volumes then took 126 MB, under a lighter load.

    stonework-lab fleet plan 127.0.35.{1..14} --domains 12 --servers 144 --clients 1200 --workers 12 --cache-mib 4 --capacity-gib 48

## What grows with the cluster

This list comes from reading the code. No change was measured by itself.

| work | on the branch |
|---|---|
| A report lists all of a server's volumes, every 10 ms while records change, and is audited every 0.9 s. | It lists the changes. The least interval is 1 ms for each server or 50 µs for each volume, and an audit waits for 50 of them. |
| Each tick, admission and wait for space reviews all volumes. | A tick reviews 1,024, and those that somebody waits for. |
| Each new log ranks all servers, and sums the quotas of each one's groups. | The volume's and the host's servers are ranked first, and usually suffice. |
| Each record searches all holds of space, and each of the steward's reports all its tasks. | Holds are indexed, and tasks are searched once for a batch. |
| Each plan compares every group with every server. | The lowest density is kept until a move. |
| Each new volume visits all volumes, and measures the cluster's space. | Names that are being given up are indexed, and the last plan's measure is used. |
| `status` visits every member of every volume. | unchanged |
| On etcd, a turn of more than 120 changes writes them twice. | unchanged |
| The lab's clients keep a second watch beside the library's, and so overstate that load. | removed |

## The two runs

Both had 14 cores, which they shared with builds and tests, at load averages of 60 to 100. The times are therefore rough.

Before, with the embedded database, `fleet up` was stopped after 60 s, and `fleet run` after 120 s more, with no result.

After, with one etcd on tmpfs, and the steps `wait=5@0,idle=10@0,a=10@3000,b=48@100,commits=15@100`:

| | measured |
|---|---|
| creating and attaching 9,600 volumes | 14 s and 4 s |
| opening all, up to the last first read | 48 s |
| idle | 1.4 cores for the servers, and at most 32 MB each. 0.47 cores and 120 MB for the manager, about two thirds of it for the status that the lab asks for each second |
| 3,000 calls a second | writes: p50 4.4 ms, **p99 15.6 s**. Reads: 3.2 and 89 ms |
| 100 calls a second, afterwards | **p99 about 60 s** for both, and the longest 77 s. The steward deposed holders 905 times |
| commits a second | 93 in the last step, and at most 159 |
| checks | 7,795 reads, none wrong; no error, no unanswered call, no violation in the history |

The manager used only 0.6 to 0.75 of a core meanwhile, and the servers 6 to 8.5 cores even at 100 calls a second. So the guess that the manager's loops were the only
obstacle was wrong. The stalls' cause is unknown. One suspect is the first holders' wishes taking the space, so that later ones wait while it is reclaimed from thousands of
volumes. The branch's slower reports and reviews are another, and so is the machine's load. Run it on an idle machine, with larger disks, before changing anything else.
