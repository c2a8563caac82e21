# Where a fleet's time goes

## The question that one machine cannot answer

With 600 servers, 5,000 hosts and 40,000 volumes, what rate do the machines carry, what do they do meanwhile, and which of them does everybody wait for?
The counts alone take about 50 cores while hosts open their volumes, and 700,000 links ([1911](1911-the-full-counts-and-the-full-rate.md)). On one machine all servers also share one disk, so no machine can be last.
One machine for each of 30 racks, 20 for the hosts and one for the manager answer it.

## The method

The build is f86722e0, whose product differs from df0ac033 only by moved files and the protocols' numbers. It ran once.

```sh
stonework-lab fleet plan HOST... --load-hosts 20 --workers 8 --sparse --cache-mib 16 --capacity-gib 16 --near 0
stonework-lab fleet run --out result.json --steps warm=20@12000,a=20@30000,b=20@60000,c=20@120000,d=20@240000,peak=15@1200000
```

**The counts are the full ones, and the hardware is not:** 51 VMs of 8 cores, so 20 servers or 250 hosts share each. The disks are nearly empty. The network is a tunnel that runs on the VMs' own cores, with a round trip of 2 ms at best.
The VMs' hosts withheld a quarter of the CPU time, and up to 59% of one machine's. Calls are of 4 KiB, three writes to a read, through the library.
The shares of time are the kernel's counts on each machine. They are in the report's JSON for the steps, and were sampled from `/proc/stat` for the opening, as were the bytes sent.

The first opening failed: all eight workers of one machine, which lost 55% of its CPU, gave up after 300 s. That machine and one like it were replaced, the lab's two limits on opening were raised for this run, and all hosts were started anew.
So the opening below is one **after a crash of all hosts,** in which most volumes need a close.

## The table

| phase | took | the limit, and how it is counted | half; 90%; the last of the machines | servers' machines: user; kernel; interrupts; awaiting the disk; idle; withheld, % | hosts' machines: the same | why the last were last |
|---|--:|---|--:|--:|--:|---|
| creating and attaching 40,000 volumes | 321 s | about 3 s: one signature of 36 µs for each of 80,000 changes, on one core | one machine does it | not sampled | not sampled | The manager's one loop was 70% busy in the one sample taken. |
| all hosts open their volumes | 484 s | about 5 s: 125,000 signatures on one core. About 100 s for today's loop, by an earlier estimate | 267; 480; 484 s | 7; 15; 3; 0; 50; 25 | 9; 15; 3; 0; 53; 21 | Three machines collapsed (below). The other 17 were done by 275 s, and the shares are of that time. They waited for the manager's loop, which was 100% busy when sampled. |
| 12,000 calls a second | writes: p50 9.7 ms, p99 57; reads 5.3, 47 | 2.1 and 2 ms: a round trip, and a sync of 0.13. A bare echo had 4.1 and 52 | writes' p99: 39; 51; 99 ms | 5; 12; 3; 1; 54; 24 | 5; 11; 3; 0; 67; 15 | The two slowest machines lost 57% and 38% of their CPU, and the median one 14%. |
| 30,000 | writes 17, 438; reads 8.8, 313 | the echo: 7.2, 537 | 60; 93; 4,100 ms | 8; 18; 3; 2; 38; 31 | 9; 17; 3; 0; 53; 18 | The same two, at 53% each. |
| 60,000, of which 54,300 ended | writes 28, 77,000; reads 19, 11,000 | the echo: 18, 34,000 | 0.17; 11; 182 s | 12; 22; 4; 2; 32; 28 | 15; 21; 3; 0; 39; 22 | The same two had collapsed, and others began to. |
| the peak of 1,200,000, of which **40,000** ended | writes 2,900, 39,000; reads 1,800, 19,000 | about 750,000 a second: 300 cores that were not withheld, at 0.5 ms for a bare round of six syncs and 0.1 for a bare read. The tunnel's own limit was not measured, and is far lower | 13; 73; 120 s | 13; 23; 3; 2; 32; 27 | 25; 28; 3; 0; 25; 20 | All had collapsed. |

The bare costs of a signature, a round and a read were measured earlier on another VM. The disks had a request for 50 to 80% of the time, and moved at most 73 MB/s of the 1,860 that the median one can.
1,068,864 reads were checked, and none was wrong. The history has no violation. 576 calls had not ended two minutes after the load, so the run failed.

## What it shows

**1. Up to 30,000 calls a second, a call takes what the network takes.** Its median is 1.2 to 2.4 echoes, and its p99 about one. The tunnel and the kernel take more CPU than the product's own code.

**2. Past the network's limit the product makes things worse, and stays there.** Offered twice as much, the fleet did 30% less.

| calls offered a second | writes that ended | hosts send, MB/s | for each write, KB | reads that ended | servers send, MB/s |
|--:|--:|--:|--:|--:|--:|
| 12,000 | 9,400 | 140 | 15 | 2,600 | 36 |
| 30,000 | 22,500 | 360 | 16 | 7,400 | 69 |
| 60,000 | 40,700 | 730 | 18 | 13,700 | 260 |
| 120,000 | 27,700 | 1,440 | 52 | 10,000 | 1,080 |

A write needs 8 KB of fragments. So in the collapse the hosts send each write about three times as often as before, and the servers send 26 times the bytes that guests read.
By the code, the first are requests that are sent again while their first copies still queue, and the second are records for which stuck volumes ask. Neither was counted by kind.

The opening showed that this feeds itself. Three machines sent 33,000 to 66,000 segments a second each, and had up to 1,460 dials pending, two minutes after all others were idle. The manager deposed a holder every second meanwhile.
Their workers were then paused and woken one by one, and all were done in 70 s. Without that help the 484 s would have been more.

**3. Opening waits for one thread.** The machines were half idle while the manager's loop made the records.

## What follows

- The machines were not busy with guests' work, so the first remedy is coordination: a request must not be sent again over a link that is alive and still has its first copy, and a stuck volume must not ask every server for records.
- Fewer messages for a call matter more than fewer bytes. A host with 12 calls a second batches nothing.
- The opening needs fewer records for each volume, and less work in the loop for each.
- The next run at this size should first measure the tunnel's limit with bare rounds, and replace machines that lose over a third of their CPU.

## Wrong guesses

- **That 400 cores would carry 200,000 calls a second,** as one machine's CPU for a call suggests. The tunnel gave out at a quarter of that.
- **That the machine which failed the first opening was merely slow.** Its replacement was among the first to finish, and three others collapsed in the same way. A slow machine starts the collapse, and the product keeps it up.
