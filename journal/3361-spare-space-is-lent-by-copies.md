# Spare space is lent by copies

## The problem

The cleaner made half of the main load's bytes, and set a busy volume's top speed. Each volume cleaned within its share by data, while its idle neighbours' spare space did nothing.
An empty volume could take nearly all of it ([3360](3360-one-rule-says-who-may-be-refused-room.md)). [1760](1760-where-the-spare-space-goes.md) had found sharing by load to be the best remedy that was left, and had not built it,
since a quota fell only by a hasty cleaning and a new log.

## A quota falls with a commit

A holder counts on its quota for what it has acknowledged above its last commit, and a closer skips the notices that pass the quota. So a lower quota could lose writes.

| option | verdict |
|---|---|
| Only with a new log, as before | It pauses the guest. It stays for idle and shared volumes, and for a holder that ignores the demand. |
| The commit names the quota to keep | A raise that is signed while the commit is on its way would be undone, after the holder has used it. |
| The commit names the parts that it returns | Chosen. The holder counts them as taken, like a segment, from before it sends the commit until it has the record. A commit takes effect once, and a raise commutes with it. |
| It also returns what its own cleaning frees | That saves a commit. But the guest has used the cleaner's reserve meanwhile, and counts on those parts. |

The models of the protocol have no quotas on groups, so nothing was checked there. A story loses a write without the rule (`uses_returned_parts`), and a third of the simulator's seeds recall at each fourth commit.

A liar can return parts that it has filled. The same was possible with a new log, and the manager lent them again after 4 s. Now it does not while f+1 members say that they store more than the quota.

## Who gets how much

Copies fall about in step with a volume's spare space, so all together copy least when each has spare space in proportion to its copies.

| option | verdict |
|---|---|
| By the root of recent copies times the spare space, above each volume's floor | The optimum of the model. It needs the volumes of a server sorted, and a memory in seconds that suits no two clusters: 40 s for a benchmark, an hour for a fleet. |
| By the rate of writing | A stream, or a guest with a small hot set, writes much and copies nothing. |
| In proportion to recent copies, with a memory that is measured in copies | Chosen. For 16 volumes by Zipf the model puts it within 2% of the optimum. The sums add up for each group, and credits fade by one common factor, so no step visits all volumes. |

A volume earns a part of credit for two parts of copies, and the credits add up to the pools. Cleaning a loan out of an idle volume costs 2 to 4 copies for a part. So a loan moves when its next borrower has paid about as much for the lack of it, which is what keeps loans from swinging.
What is free and unclaimed is lent at once, half of it at a time. A recall takes at most half of the excess, and no more than was missed.

**A liar** earns no more than its charge, and an eighth of a pool is always shared by data. It can ignore a recall in the background, and then keeps what it has, until somebody's new blocks need that.

**A starting manager** takes each loan that holds garbage for earned. Otherwise it would recall all down to their shares by data.

## Room ahead

A holder asks for twice what its guest has written in the last ten minutes, by a fading sum. A present rate times ten minutes would have a laptop allocate 300 GB for one burst.
The bound on garbage ([1965](1965-snapshots-keep-garbage.md)) keeps that room free. A guest needs about seven minutes at a new rate before it has room for ten.

No room helps a guest that is fast enough to fill all of it during one commit, as a test's guest is whose writes take no time. `a_small_volume_is_overwritten_many_times_without_a_manager_whenever_that_goes` is therefore held to 1 GB/s. Flat out it still fails.

## What it gains

Sixteen volumes of 80 MiB on six disks of 500 MiB, on real processes, on a busy machine. These are counts, from one run each. The copies are worked out from the bytes that the servers wrote, and include the index.

| | before | with loans, and the bound on garbage |
|---|--:|--:|
| the main load, in its third 12 s: copies for a block | 1.55 | 1.14 |
| … disk bytes for a byte | 5.85 | 5.15 |
| one volume among 15 idle ones, 16 KiB writes: disk bytes for a byte | 6.14, 6.18 | 5.33, 4.57, 4.44, 4.31 |

The last row has a figure for each 4 s, and includes the idle volumes' cleaning.

**The loans' own gain at full size.** d9965add and e0ee7ec8 took turns three times on a quiet EPYC VM of 32 cores. Sixteen volumes of 512 MiB lay on disks of twice the data at 4+2, in memory. They were filled, and overwritten half a time by 64 KiB.
The rows then followed one another. The copies are the gateway's count. The script is `probe/big.py` at 592843e2, on the branch `lost/space-probe`, with `TT=0.55`.

| | before | with loans |
|---|--:|--:|
| the main load at 12,000, copies in its first 8 s | 1.37, 1.63, 1.64 | 1.58, 1.60, 1.58 |
| … in its second | 0.70, 0.90, 0.87 | 0.59, 0.60, 0.65 |
| … in its third | 0.57, 0.64, 0.64 | 0.29, 0.30, 0.26 |
| a provider's load at 2,500 for 8 s: the seconds that writes waited | 1.5, 1.4, 1.4 | 0.2, 0.4, 0.4 |
| one volume among 15 idle ones, 16 KiB writes: disk bytes for a byte, in its first 4 s | 6.27, 6.15, 6.14 | 5.35, 5.32, 5.41 |
| … in its third | 6.09, 6.03, 5.94 | 4.33, 4.33, 4.29 |
| … the MiB that it wrote then | 306, 360, 343 | 807, 880, 881 |
| 256 volumes of 64 MiB, a provider's load at 8,000, copies in its first 9 s | none, 1.27, 1.29 | 1.03, 1.26, 1.25 |

- The main load's copies were still falling with both builds, so these are no steady state, and cannot be set beside figures of longer runs.
- **The target of 0.6 for 256 volumes is not shown.** Those runs ended at their time limit, while the loans were still moving. Their disks had each volume's fixed charge on top of twice the data.
- The loan for a burst was not measured by itself. Ten minutes without a manager were played only beside the simulated manager.

## What is open

- A holder that can return nothing does not answer an urgent recall. Its uncommitted data looks like a loan, so a neighbour may wait a second for its new log. That is the likely cause of a pause of 1.1 to 1.4 s near the end of a first fill of nearly full disks. The commit 44e219b5, which the history keeps and the product lacks, mends it, but two tests of neighbours then wait for a new log that no longer comes. [It has since been applied](3600-what-a-bursts-writes-waited-for.md).
- New blocks that need more than the free sixteenth have up to eight borrowers of a server clean all their garbage away, and not just what is needed.
- Each close of a shared volume asks for room, which lifts a recall in the background. So such a volume gives space back only when somebody needs it.

## Wrong guesses

- **That a recall could take half of any excess.** A lone volume that had the whole disk found the reserve low, and cleaned itself for nobody.
- **That a trimmed volume shows by its need alone.** A thin, busy volume with much garbage looked trimmed at every commit, and would never have got room ahead.
