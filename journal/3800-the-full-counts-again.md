# The full counts again

## The questions that one machine cannot answer

1. **Does the fleet come back now?** [3643](3643-the-full-counts-come-back.md) found that 600 servers, 5,000 hosts and 40,000 volumes at 16+4 do not, after a power cut or a quick rolling restart, and its figures are those of a faulty experiment.
   One machine holds a twelfth of that and cannot drop unsynced writes. Its stand-ins have no guests, no sharers and no steward's closes. One machine for each of 30 racks, 20 for the hosts, one for the managers and one for etcd answer it.
2. **What rate do the full counts carry,** with liars in one rack and another rack lost at the peak, and which limit comes first?
3. **What share of the fleet keeps the target's load on the same machines:** 1,500 writes and 500 reads a second for each server, and 8 volumes for each host? Does a dead rack's rebuild there at most double the guests' p99?

**The fleet comes back, and misses its targets for time.** A tenth of it carries its load. [SCALE](../docs/SCALE.md#the-full-counts) has the figures, and [3801](3801-the-managers-turns-in-a-fleet.md) the changes.

## The method

```sh
stonework-lab fleet plan HOST... --load-hosts 20 --workers 3 --sparse --cache-mib 16 --capacity-gib 16 --near 0 --code 16+4 --etcd URL
stonework-lab fleet run --leave-marker 1 --steps warm=20@12000,calm=20@12000,failover=25@12000+failover,after=10@12000,roll=60@12000+roll,rolled=40@12000,cut=20@12000+outage,back=70@12000,rack=40@12000+kill
stonework-lab fleet run --expect-marker 1 --leave-marker 2 --steps warm=30@12000,calm=20@12000,failover=25@12000+failover,after=10@12000,rack=50@12000+kill,racked=20@12000,cut=15@12000+outage,back=70@12000,roll=60@12000+roll,rolled=30@12000
stonework-lab fleet run --expect-marker 2 --steps warm=25@12000,calm=20@12000,failover=25@12000,after=10@12000,roll=60@12000+roll,rolled=50@12000,liars=15@12000,a=15@24000,b=15@48000,peak=15@1200000,rack=15@1200000+kill,tail=20@12000

stonework-lab fleet plan HOST... --servers 60 --clients 500 --load-hosts 57 --workers 2 --sparse --capacity-gib 400 --near 0 --code 16+4 --lie corrupt --grace-seconds 10 --etcd URL
stonework-lab fleet run --fill --span-bits 11 --steps warm=10@30000,half=10@60000,peak=25@120000,rack=55@120000+kill
```

The fifth had twice the servers and hosts, no `--fill`, and the steps `warm=10@60000,half=8@120000,peak=17@240000,rack=25@240000+kill`. In both, a rack was two machines, and the second was killed by hand. So was run C's leader.
The lab counts those as nodes that died by themselves, and so fails these three runs. Builds were release builds without LTO. The hard limit of 20,000 descriptors could not be raised.

## The runs at the full counts

| run | what happened |
|---|---|
| A | It had the first half of 3801's changes. Fresh volumes opened in 159 s. The leader kept the lead, and nobody counted as silent. But reviews filled every turn: servers came back at only 10 to 25 a second, shared volumes stalled from the rolling restart to the end, and 5,964 calls never ended. |
| B | It had all the changes, and began with a power cut of all machines. All 60 of the hosts' processes found their markers, so 3643's two stragglers did not recur. SCALE's dead rack and both power cuts are of this run. **It failed, with 47,509 calls unanswered,** after the two mishaps below. Its `+failover` killed the standby, since the second manager had won the lead. |
| C | The servers' directories were moved to a larger disk, which cannot drop unsynced writes, and one machine of hosts was replaced. The markers were found again, after 225 s. The liars began 15 s before their step. Every call ended. SCALE's other rows are of this run. |

- **One machine of hosts, which lost 57% of its CPU, collapsed in B's calm step** and did not recover for minutes. A bare echo from it took 80 s. That is [3161](3161-where-a-fleets-time-goes.md)'s collapse, so it is not cured.
- **B's disks filled.** 20 servers shared 8 GiB, of which 4.4 were used by then. After the cut they had less than they had promised, as far as the profile tells: half of the loop was `Rounds::press`, which runs for such servers, and 47 shards were moved for balance.
  Turns took 2 to 3 s from then on, servers hung up, and the manager was getting worse when we stopped it. The rolling restart fell into that, and was repeated in C.

## The misses

| miss | cause | what would cure it |
|---|---|---|
| The rolling restart, and the cut's 52 s | A restarted server is admitted only once each of its volumes has its exposure in the database. etcd took 1,700 to 2,700 rows a second, so the first 20 servers took 20 s while ten more racks went down. The other 580 then took under 20 s. In the cut, etcd's own start and the lease took 17 s. | One row for a server whose exposures are not stored yet, with the volumes' rows written behind. That is a new kind of row, and the formats were settled. Writing behind without it would let a manager's crash hide an exposure. Storing the rows unstaged would gain a third, by estimate. |
| The hosts' 235 s | The loop takes about 5 ms for each volume's two records and its close. No part has over a fifth. | Several loops, or fewer records. |
| A few writes of up to 8.5 s in the failover | They ended 3 s after the new leader began, so they probably needed a record. Which one is not known. | |
| Shared volumes | Each restart of a member costs a close of several records, and each record takes several turns. | They follow the turns' length. |
| The full rate | The virtual network of 400 cores was saturated: a bare echo took seconds, while a quarter of the CPU time was idle. The fleet did not collapse under ten times its capacity, and was back at its usual median in the next step. | About 600 VMs. |

## What is left

- A fleet whose servers have all shrunk, or whose disks are contested, makes `relieve_shrunken` look at every volume of every server in each review. It should take a few servers at a time.
- Plans took a fifth of the loop with 47 moves under way. The rebuild of a whole rack at the full counts has ten times as many, and was not run.
- A status still holds the loop for over a second, and a page of `volume list` as long.
- The dead rack was not played on aged or nearly full disks.

## Wrong guesses

- **That `--capacity-gib 16` gives a server 16 GiB** on a smaller disk.
- **That a twentieth would be the easiest share.** 30 servers of 18 GiB stayed at 24,000 writes a second, with a quick echo and quick reads, and the manager's loop full at 200 commits a second. We took their small logs for the cause. They were also too few to be placed as a fleet, and the two were not told apart.
- **That the stand-ins would show the loop's costs first.** Beside a load average of 400 they had not created their volumes in ten minutes, so `commits --restarts` has only been run at a small size. A profile of the real manager took five seconds.
