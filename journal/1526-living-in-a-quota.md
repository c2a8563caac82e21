# A holder keeps two reserves, and paces its guest by the cleaner

## The problem

Nothing is overwritten in place, so an overwrite, a trim and a close all need free parts, and only a commit makes any. On disks of twice the data's size at 4+2, the quota is only 1.14 to 1.17 times the data.

## The choice

- A change begins only if the quota keeps room for the holder's pack and commit, for a closer's, and for 16 parts of copies. The reserves follow what is really uncommitted. With an empty log the closer needs none, so a volume that a close has left short can be cleaned.
- A hole is filled only if the quota is at least 13/12 of the data, plus four times the index, plus 19 parts. Every write counts as new until that fails, and only then is it looked up. A write fails only after a census and a refusal that are newer than it is.
- A petition for room has two numbers, the need and the wish. With one, the first volumes would either take the space of later ones, or clean at 10% garbage in an empty cluster.
- A cleaning divides the free room. The guest gets half of it times (room / target)², so the room falls until the guest takes what the cleaner gains, and no estimate of the gain is needed. The guest's share is spread over the time that the last cleaning took.

## How much room to keep free

In the simulator: 512 MiB in a quota of 1.2 times that, uniform overwrites 32 at a time, the fifth quarter of a pass, one run each. Writes are those of data and index for each of the guest's, before coding.

| target, of the spare space | 1/2 | 1/3 | **1/5** | 1/8 |
|---|--:|--:|--:|--:|
| 4 KiB: writes | 5.5 | 4.7 | 4.3 | 3.7 |
| 4 KiB: commits for 128 MiB | 23 | 28 | 40 | 85 |
| 4 KiB: waits for space | 0 | 0 | 0 | 97 |
| 64 KiB: writes | | 2.6 | 2.3 | |

At twice the data, 4 KiB writes cost 1.4 to 1.9. At 1.14 times 256 MiB they cost 5.6.

Blocks in memory take their room twice. Leaving that out of the guest's pace gave 21 to 32 waits for 64 MiB of 64 KiB writes, and counting it gives 7 to 11. It changes nothing for 4 KiB. Adding the manager's time to the expected length of a cleaning gained nothing, and was left out.

## On real processes

Three volumes of 512 MiB on six disks of 512 MiB, a quota of about 1.14 times the data, and a machine that was loaded by other work to more than twice its cores. Ten minutes of verified random 4 KiB writes ended with no error: 11.7 GiB, 5,100 a second, in 13,000 commits. The median was 6 ms, the 99th percentile 135 ms and the slowest 1 s.

**The pace does not hold at the brim.** The guest's share of a commit is then about four parts, and it waits for space once or twice in each.

## What failed

- **A reserve of a segment for each further group,** since a segment must fit one. With a ninth for garbage on top of the reserves, those three volumes got ENOSPC at 98%. Segments now shrink with the room.
- **A closer that trusts its own count.** It does not know in which group the dead holder's unfinished segments lie, and waited for ever at a full one. Its segments now have one part each, and go on to the next group when f+1 members refuse.
- **Wishing for twice the estimate of the live blocks.** Overwrites swell the estimate up to the quota, so the quota doubled again and again. The wish now follows a cleaning, and room is asked for in advance only while most writes fill holes.
- **Assuming that the reserves always hold.** A pin and a later commit count their common parts twice, so a commit could wait for a quota that nobody asked to raise. A commit now asks for what its Puts lack.
