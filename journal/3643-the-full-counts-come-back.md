# The full counts at the default code

## The question that one machine cannot answer

Do 600 servers, 5,000 hosts and 40,000 volumes, at the 16+4 that 30 racks get by default, ride out a failover, a rolling restart and a dead rack, and come back from a power cut that drops unsynced writes, with and without the hosts?
One machine holds a twelfth of that, at 4+2, and cannot drop unsynced writes. The manager's loop, its links and etcd see the whole fleet, and no smaller one shows where they end.
One machine for each of 30 racks, 20 for the hosts, one for the managers and one for etcd answer it. If they come back: what rate do they carry, and which limit comes first?

**The answer is no, for the power cuts and the rolling restart.** No answer was wrong.

## The method

```sh
stonework-lab fleet plan HOST... --load-hosts 20 --workers 3 --sparse --cache-mib 16 --capacity-gib 16 --near 0 --code 16+4 --etcd URL
stonework-lab fleet run --leave-marker 1 --steps warm=20@12000,calm=20@12000,failover=30@12000+failover,rack=50@12000+kill,roll=60@12000+roll,cut=30@12000+outage,back=60@12000
stonework-lab fleet run --expect-marker 1 --steps a=15@12000,b=15@30000,c=15@60000,d=15@120000
```

The VMs had 8 cores, and etcd's 4. Their hosts withheld up to 44% of the manager's CPU time when sampled. As `cut` began, the servers' machines and etcd's lost their power and their unsynced writes. Between the runs, all machines did.
Builds were release builds without LTO. [SCALE](../docs/SCALE.md#the-full-counts) has the table of run D.

Each process could have 20,000 descriptors, so the manager kept 15,000 links. 5,000 hosts want about three each. So it closed links that were about to be used again, and accepted 500 to 3,000 connections a second, where a manager with the unit's limit would not.
From run B on, the hosts shared 60 processes and not 160, which left at most 1,920 petitions in flight.

## The runs

Creating and attaching the volumes took 310 s. In one profile, a fifth of the loop was a search of all nodes for the admin's name.

| run | what happened | what was changed next |
|---|---|---|
| A | The fresh volumes opened in 206 s, with the loop busy for 4.2 ms each. **Then half of the first writes waited over 100 s.** The least room ahead was 2 MiB, which at 16+4 is two parts, and a first block raises the charge by three. So every volume needed a record before its first write, while a dial of the manager took 13 to 33 s. 1,830 calls never ended. | The least room covers the first block at every code, and in a fleet a whole step of growth. |
| B | The hosts were killed and started. The standby took 4,700 connections a second: a caller whose handshake with the leader takes over 250 ms tries the standby, is refused, and begins again. We gave up after 200 s, with about 200 holders deposed. | A slow handshake is waited for 3 s in later rounds, and a client's clones share the leader's address. |
| C | All lost power. The servers needed 64 s to be heard. They queued behind the hosts' handshakes, of which a turn took 256 steps. While servers were missing, reviews took a third of the loop and plans a quarter, so there were only three turns a second. Not all had opened after 300 s. | 1,024 steps a turn, half as many reviews a tick, plans at most every 2 s at this size, and audits that do not all fall into one turn. |
| D | All lost power. **That made it worse at first:** hundreds of servers' first reports now came in one turn, which outlasted the lease, and the managers took the lead from each other. We killed the standby after 72 s. All volumes had answered after 420 s. The steps then ran, with the standby back. | A turn stops reading after 250 ms. **The manager that took over in D's failover had this, and it was a mistake.** |
| E | All lost power. The lead held, but the manager never settled: with reports unread while its ticks went on, it declared servers silent, at least 794 times in the first minute, and each return was more work. D's log shows the same from its failover on. A long turn had counted as the manager's own pause, and excused everybody. After 227 s we started one manager without that change. 380 s later, 58 of the 60 processes had read every volume, and found the marker that D had written before two power cuts. The other two had reported nothing when our time with the machines ended. The rate was not raised. | |

The changes were not measured apart. Those after A and B are kept. **Those after C and D are not,** since each made something worse. They are commits 7213b8b0 and 2818da17, on the branch `lost/fleet-manager-turns`.
So D's steps after `calm` measure that mistake too, by an unknown amount, and have to be run again.

`stonework status` took the loop over 5 s while the fleet was degraded, and so cost the leader its lead in C. The lead also changed by itself in A and after it, both times just after a status or a list of all volumes. The lab asked for a status at the end of each step. It no longer does at this size.

## What is left

- **A server's return costs the loop work for each of its 3,000 volumes:** its list, the exposures, and the pages of records. That is tens of milliseconds, and a rack has 20. A turn must be shorter than the lease, and yet a report that waits unread must not count as silence. That calls for a line of first reports, which each turn serves within a budget, and for servers' handshakes to go before hosts'.
- **Shared volumes wait for the steward's close,** and so for the loop. They stalled for over a minute in a failover that exclusive guests did not notice. The servers that were taken for dead may be the cause. The five unanswered calls that D's report lists are all writes to shared volumes.
- The dead rack's calls of seconds came in its third second, and after its 30th. Their cause is not known, and may be the same.
- With all servers up, records were made at about 800 rows of etcd a second. No part of the loop had over a fifth: reviews 17%, handshakes 11%, plans 10%, lists 7%. Reaching 60 s needs several loops, or a fifth of the work.
- A dead rack on lived-in disks at the peak load was not run, nor were liars.

## Wrong guesses

- **That one machine at 4+2 stands for the default code.** A smoke test at 16+4 had 48 servers, whose holders get far more than the least room.
- **That a twelfth of the fleet would show the loop's costs.** Plans, reviews and the status grow with volumes times members, and were a few percent there.
- **That more handshakes in a turn could only help,** and then that a shorter turn could only help.
