# The full counts and the full rate

## The questions that one machine cannot answer

On one machine of 32 cores, a quarter of the counts (144 servers, 1,200 hosts, 9,600 volumes) takes 173,000 links and 12 cores while hosts dial and commit. The full counts need four times that, and the manager's one loop would wait for a core among 600 servers.

1. **Does one manager on etcd carry 600 servers, 5,000 hosts and 40,000 volumes:** idle, while all open, through a failover, a rolling restart, a dead rack and a power cut? One machine for each of 30 racks, 20 for the hosts and one for the managers answer that.
2. **Does the rate grow in step with the servers, up to 900,000 checked writes a second, and what do guests see of faults there?** [Journal 1870](1870-the-second-engine-on-separate-machines.md) stopped at 48 servers, and says that it takes about 144.

## The method

The full counts, on 51 machines:

```sh
stonework-lab fleet plan HOST... --load-hosts 20 --workers 5 --sparse --cache-mib 16 --capacity-gib 16 --etcd URL
stonework-lab fleet run --steps idle=10@0,a=15@12000,b=45@4000,commits=40@4000,failover=40@4000,after=20@4000,rack=40@4000+kill,outage=5@4000+outage,back=75@4000,roll=90@4000+roll
```

The leader was killed by hand as `failover` began. `+outage` kills the managers and all servers, but spares etcd, the hosts and the page cache, so it is kinder than a power cut.

The rate and its faults ran on 241 machines, with the build acf29dc7 and the commands of [journal 1870](1870-the-second-engine-on-separate-machines.md), but for `c=12@8500N`. The step of 48 servers was not repeated.
The three runs checked 23.3 million reads. None of these builds has the last change of [journal 1921](1921-two-thousand-commits-a-second.md), which overlaps a turn with the commit to etcd.

## Four runs at the full counts

| run | what happened | what was changed next |
|---|---|---|
| 1 | The leader reached its limit of 20,000 descriptors while the hosts opened, and took no more links. The run was given up. | The longest idle link of a host makes way. A review between two ticks takes 64 volumes, and not 1,024. The manager got bounded turns, and threads for votes. |
| 2 | All opened in 113 s. First writes waited up to 51 s for room. **The new leader had not recovered two minutes after a failover:** up to 540 servers at a time counted as down, 951 holders were deposed, and 4,547 calls never ended. | A new link is not sent the records that the server has reported and has no log of. Pages shrink as servers grow in number. A log's placement tries 32 strangers before it ranks all 600 servers, which was about half of the loop. Callers wait longer for a handshake. |
| 3 | The commands above. After the failover no server counted as down and nobody was deposed. After the power cut the fleet had not recovered when the rolling restart began: 1,305 holders were deposed, and 15,835 calls never ended. | Every holder gets 2 MiB of room ahead. |
| 4 | Did the power cut alone cause that, and do first writes still wait? On acf29dc7, with `+outage` right after step b, the longest write of step a took 0.27 s, against 111 s in run 3. **But the power cut alone is enough:** 1,224 holders were deposed, and 26,454 calls had not ended after 210 s. The busiest machines were 94 to 97% busy and a bare echo took up to 61 s, so the product's share of that is not known. | |

The changes between two runs were not measured apart.

## A power cut on one machine

`lab/reproducers/finds/slow/a_fleet_recovers_from_a_power_cut.py` kills every process of 12 servers and 3 hosts with 96 open volumes, and starts them on disks of 25 ms an operation. Each row is one run, on a busy machine.

| build | guests that resumed | holders deposed |
|---|---|--:|
| 16dfd0b0 | 64 of 96 in 780 s | 284 |
| with the fixes of [2524](2524-volumes-never-open-after-their-gateways-crash.md) and [2521](2521-busy-guests-reads-starve.md) | all, the last after 182 s | 0 |

With those fixes, `stonework-lab fleet` also ran `+outage` on 48 servers, 900 hosts and 7,200 volumes, on six cores that other work shared. Every call ended, the longest after 139 s, and nobody was deposed. 16dfd0b0 recovered there too, with 253 s and 920 deposed, but under another load of the machine.
An earlier run on four cores left 12,585 calls unanswered, with 1,317 holders deposed. Its clients had reached their limit of 20,000 descriptors, so it does not tell whether a fleet that short of CPU recovers.

**The full counts have not been run again,** so the bug stays open. There the hosts ran on and needed no close, so these fixes may not be its cure.

## What is left

- By a profile of the smaller fleet, much of a server's time goes into looking at all its volumes for each report.
- A holder whose commit only waits in a busy manager's queue is deposed like one that is deaf, which adds a close to the load.
- A holder that is told to leave its log pauses its guest until the manager has signed. The manager tells thousands at once, so its queue becomes their pause. It should have only as many demands outstanding as it signs in a moment.
- Opening takes several calls for each volume, and each one's news has the host's whole list of attachments described twice.
- Hosts dial a dead server every 40 ms at first. With 250 hosts on a machine, that is probably what took all its cores as soon as the servers were gone.
