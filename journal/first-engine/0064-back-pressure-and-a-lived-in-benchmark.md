# 0064: Back-pressure, and a benchmark on a lived-in cluster

## The problem

With small caches and a `capacity_bytes`, a guest that only overwrote its own data got ENOSPC at 60, 70 and 80% full, and
at 85% the volumes could not be filled. Nothing slowed writers when the collector fell behind. The benchmark never showed
it: its runs lasted seconds, on an empty disk, with all data cached.

## Where writers wait

| option | why not, or why |
|---|---|
| refuse with `NotNow` | a client asks again after 20 ms, with all of the data. That is a storm just when the server has no time |
| stop reading the link | TCP does the rest, but the link's reads and commits wait too, and a store may need those commits |
| keep the Prepares, charged to their link | at 16 MiB the link is no longer read, which is the same |
| **keep the Prepares in a budget of their own** | chosen. The store only says `is_congested`, so any engine can use it |

A caller may take as much of the budget as is still free, as a port of a shared-memory switch does. That one rule needs no
count of callers and no eviction. Beyond it a Prepare is dropped, and the client repeats it after its timeout, which doubles.
A repeat of a waiting Prepare is dropped too, so repeats take no memory and no work.

The first design let every commit and read pass. But five members can complete a write without the congested one. Its Commit
would then arrive before its Prepare, and the member would rebuild the fragment from its peers, around the back-pressure.
And if only the Commit waits, a read finds the old version with nothing pending, which clients count towards the offence of
forgetting. So both wait behind their Prepare. We found these two by reading the client, and did not see them happen.

Repairs do not wait for congestion. They have their own throttle.

## When the log is congested

It is congested while its room is under 1/32 of the capacity and the collector has work. New blocks are refused under 1/64.
Where the file system and not the setting is the limit, the margin stays a tenth, since the collector cannot borrow there.

Three guesses were wrong, and the fake disk showed each:

- *"The collector stops when there is nothing to gain."* It does not. A pass leaves padding and dead pages, which call for
  the next pass, and writers waited for ever. Now a pass that gained nothing gives writers a turn of 1/1,024 of the capacity.
- *"Pieces are what takes the room."* Each pass over pieces rewrote the whole index, and dead pages grew to 26 MB beside 21 MB
  of pieces, in a store of 26 MB. Now dead pages are reclaimed before the next such pass, and the store stayed near 28 MB.
- *"Garbage can count as room."* Up to 15% of a small store's bytes were padding that no pass removed, so it grew past its limit
  before it called itself full. Only real room counts.

The collector still borrows past `capacity_bytes` for a while, and an overwrite may too.

On a machine with a load average of 55 to 70, so roughly, with six servers at 4+2 and 4 KiB blocks:

| | 30% full | 85% | 95% |
|---|--:|--:|--:|
| data, and cache | 1 GiB, 1/64 | 1 GiB, 1/64 | 2 GiB, 1/1,000 |
| failed writes | 0 | 0 | 0 |
| overwriting flat out, MB/s | 116 to 142 | 24 to 28 | 3.7 |
| the longest wait, s | 0.25 | 1.0 | 7.0 |
| the files' peak, over the data | 6.5 | 2.06 | 1.83 |

With 6 GiB at 85% and 30 s for each figure, it overwrote at 21 to 25 MB/s with no error, and its files peaked at 2.02 times
the data. That run also showed `status` calling servers full while their collectors had borrowed the room. A congested log
no longer reports that. Clients reported congested servers as sluggish, which they are.

Our first test on real processes, one writer with one 1 MiB write at a time, also passed with the waiting turned off: the
collector kept up. Its replacement has 512 small writes in flight. The files then peak at 2.1 times the data, and at 4.4
without the waiting.

So the log no longer fails, but it pays for a full disk with four fifths of its rate or more.

## The benchmark

`stonework-lab bench` now makes a lived-in cluster, and measures all rows on it with the existing generator, which by itself
is `nbd-load`. [LAB.md](../docs/LAB.md#the-benchmark) describes it. The choices:

- **The capacity comes from a formula**: a fragment and 128 bytes for each block. Measuring the settled files would give a
  wasteful store a larger disk, and would need a restart after filling.
- **Ageing uses the mix's sizes**, of 15 KB on average. One pass of 4 KiB writes takes nearly four times as many requests,
  which is 18 minutes for Ceph's erasure pool at its usual 2,000 a second. The 4 KiB row then scatters the data further.
- **The order of rows is fixed**, since 1 MiB writes undo the ageing. No row waits for the store to settle, since the log
  repacks itself at rest.
- **Ceph has a client for each volume.** One `qemu-nbd` has one thread, and sixteen guests would not share it.
- **Disk reads are counted twice.** The servers' counter is exact but is their own word. The device's is independent, but counts
  every process. They gave 1.9 for each request to a server and 9.3 for each read by the guest.
- **Memory is extrapolated from two sizes just after a start.** Under load a server took 240 to 280 MB more, and any
  noise in that would be multiplied by 170.
