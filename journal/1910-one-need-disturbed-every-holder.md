# One need disturbed every holder

**Problem.** With 144 servers and 9,600 volumes on one machine, calls stalled for over a minute at 100 a second, and the steward deposed a thousand correct holders ([journal 1850](1850-the-manager-in-a-fleet.md)).

**Cause.** A third of those counts showed no stall over 1.3 s. At the whole, a profile of the manager had `Quotas::reclaim` in it, although each server had been given 48 GiB.
But stores that lie side by side divide their file system, so each had 0.8 GiB, all of it promised. One volume's need for a few parts then made *every* volume of that server with spare space commit and leave its log.
That was nearly the whole fleet at once. The commits waited for the manager, and a holder that owes space for 30 s is deposed. A real fleet would do the same once its disks are all promised.

| option | verdict |
|---|---|
| Ask eight of a server's volumes at a time, the richest first. | Chosen. A round that has lasted 3 s gives up its place, and a holder that has been asked goes last, so liars cannot keep the places. |
| Let wishes take only a share of what is left. | Not built. It puts off the day on which a server is all promised, and changes nothing about that day. |
| Give the holders more time. | Not built. The guests would still pause. |

| steps `idle=5@0,a=10@3000,b=25@100,c=25@100,commits=20@100` | before | after |
|---|--:|--:|
| the longest call | 115 s | 6.3 s |
| the writes' p99 in step c | 63 s | 18 ms |
| holders deposed | 1,085 | 0 |
| the servers' cores in step c | 7.4 | 2.8 |

Each is one run, on a machine that other work kept full. **They are not quite alike:** the second had the manager's reviewed heartbeats, and disks of a steady 1 GiB. The first one's shrank as further stores started, which also made its groups uneven.
The story `a_small_need_disturbs_only_a_few_of_a_servers_holders` isolates the change.

## Wrong guesses

- **That periodic work for each volume took the servers' cores.** 144 idle servers take one core together. The rest came with the load, as hosts dialled and committed.
- **That preallocation must go.** It is what makes a promise good. The lab's `--sparse` now takes it from the nodes, and gives each store a parent directory of its own.
