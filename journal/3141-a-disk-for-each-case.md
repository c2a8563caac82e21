# A disk for each case, and why not yet cores

**The problem.** CI had refused three of eight runs, each for one test. Sixteen reproducers ran side by side on one file system. A server claims a part of the free space, so one case's files moved another's
shards ([2080](2080-a-new-server-and-the-machines-free-space.md), [2081](2081-an-old-copy-that-took-another-path.md)). Each case's syncs also waited for the others' writes, against a timer of four seconds.

## Disks

| a synced write of 4 KiB, median of 300 in ms, at a load of 14 | to a new block | to the same again |
|---|--:|--:|
| the machine's ext4 | 0.19 | 0.14 |
| ext4 in a sparse image of 64 GiB | 1.05 | 0.32 |
| the same without barriers | 0.31 | 0.07 |

Making and mounting an image takes 29 ms and 5 MB. `mount -o loop` was given up for `losetup`, since it opens every other loop device, and the CSI driver's cases stall and detach theirs. A tmpfs was not tried, since all its data would stay in memory, and it is not what servers run on.

**The choice** is the image without barriers. It is nearest to the times that the cases were written for, and its syncs do not depend on other cases. No case loses a check: a killed process keeps its unsynced writes anyway,
and power cuts have a file system of their own. Without root, a case still gets a plain directory.

All 379 cases were played once on such disks, seven at a time, while other work kept the machine's load between 30 and 90. None failed, and none panicked or was skipped. The scripts of fixed bugs passed there too: 144, and two more need the programs of 0.2.0. One pass does not show that failures have become rarer.

The clusters of the Rust tests still share the machine's disk. Those that count shards have capacities since 2080.

## Cores

That run took 43 minutes of CPU in 6,382 seconds of cases, which is 0.4 cores for a case. So sixteen cases leave most of 32 cores idle, and they seldom wait for each other.
Each case is also a session of its own, and a kernel with `sched_autogroup_enabled` shares the cores evenly between sessions.

Keeping a case on two cores has costs. A busy case can no longer borrow idle cores. Gateways, servers and the manager size their pools of threads by their cores, so the cases would play another product than today, with fewer threads to race.
So `--own-cores` exists, and CI does not use it. `--trial` does, so every new case is known to pass that way.

All cases were then played once with `--own-cores`, at a load of 70 to 110. They took 3% longer in sum, and 17% less CPU. One failed: the first write of `program_without_a_watch.py` got no answer.
That did not happen again in 24 plays beside busy loops, nor in 100 of its first steps, so the cause is only read in the code. The script's relay serves one connection to the manager. Two petitions at once make the library dial a second,
and that link, having failed, is the first to be used again. If so, the case can also fail without `--own-cores`, and its relay should hold only the watch.

## The length of CI

The audit takes 9 s and the check of the promises 27 s, and they now run side by side. The reproducers take about 400 s with sixteen jobs, and their longest takes 352 s, so more jobs would gain little.
They could run beside the linters or the Rust tests, which would save up to those 400 s. That was not done, since it would put load beside every case, and one chance failure costs a whole run.

## Sleeps

`late-delete` and `late-open` slept for three seconds after releasing a late request. They now wait until the manager has answered it or closed its connection. `stalled_group.py` slept until its writes
might have arrived, and now waits until the gateway counts them. They passed ten plays each beside busy loops, except `late-open`, which had one.

The other sleeps of `control_plane.py` stay. Some outlast a timer of the product, or watch that nothing happens. For the rest, no node shows the event: that every server has a record, or that a recovering manager has refused a
gateway's call. Those cases should become stories, as in [3142](3142-races-became-stories.md).
