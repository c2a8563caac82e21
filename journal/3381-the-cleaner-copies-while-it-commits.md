# The cleaner copies while it commits, and paces only a guest that has outrun it

[Slow writes waited for the pace](3380-what-slow-writes-wait-for.md), after about 3 MB of each cleaning. The figures below are from that entry's command and its busy machine, one run each, unless they say otherwise.
There the counts mean something, and the rates and tails little.

## What changed

| change | why | its own gain |
|---|---|---|
| **Background reads are hedged after twice their patience,** if m other servers are prompter. | They waited 50 ms for a staller. | In simulated time, with a round trip of 0.3 ms and stalls of 30, their p99.9 is within 5 medians. With all servers late they take under a tenth more requests. |
| **Nobody is paced for the first two seconds.** | A pace never lets a write go sooner. It only evens out the waits of a guest that stays too fast. | Not measured apart from the next row. |
| **The free room follows the guest's bursts:** the most that it has written in 0.2 s, with a half-life of 30 s. The cleaner and the guest each get up to an eighth of the spare space. | It was fixed at about a fifth in all. | With the last row, the crew and loans, the busiest volume's writes waited for 0% of the main load's time and 1.1% of the provider's. Before, it was 1.1% and 14.6%. |
| **A quiet volume's cleaning** is the root of twice its spare parts, or a 32nd of them. | It was an eighth. | Simulated beforehand: 10 to 15% fewer copies, together with a tighter reserve for the index, which was not built. |
| **A commit looks up the next lot, which is copied while the index, the votes, the petition and the next census go on.** | The disks rested for a third of each cleaning. | With a quota of 1.6 times the data, 32 KiB writes waited for 2.4% of the time without it and not at all with it. Their rate was 113 and 103 MB/s, so the cleaner was not its limit. |
| **Victims go by their gain and the root of their age.** | An old part's garbage has stopped growing. | See below. |

## The pipeline

| design | verdict |
|---|---|
| A copier of its own, which takes a segment's worth of victims at a time and looks them up | Not built. A lookup is cheap only when it is sorted with a whole lot's: at 100 GiB each copy would fetch a leaf, and not one in ten. It would also have to follow the index from commit to commit. |
| The same, with each commit looking the copies up again | Not built. It doubles the fetches of a large volume. |
| **The commit looks up the next lot, and a task copies it** | Chosen. The lookup knows its commit's changes, and the next commit's changes hide the copies, so no new rule decides what is live. |

The copies take the mark after the commit's, so they are unsettled like any pack, and a close passes them over. A lot is looked up only once the last one has been stored. A victim can lie in both, and if the first had failed, the second would drop it with live blocks.

Two lots need twice the room, and **overlap does not shorten the time from a copy to its gain.** So a cleaner halves its room into two lots only if each has 8 MiB.

## Age

A part's age is the number of live parts with later marks, which needs no clock and no new field. These are copies for a block, in a simulator of one volume of 512 MiB in 1.21 times that.

| | the mix | uniform 4 KiB | pgbench's trace |
|---|--:|--:|--:|
| the emptiest first | 1.69 | 2.56 | 0.52 |
| by the root of the true age | 1.57 | 2.59 | 0.37 |
| **by the root of that number, and parts over 7/8 full last** | 1.58 | 2.57 | 0.44 |
| by that number itself | 1.59 | 2.63 | 0.39 |

In 1.75 times the data, no two differ by more than 0.03. The last clause keeps a cramped volume's 16 parts enough for a gain.

## What failed

- **A fifth of the spare space for the cleaner and a quarter for the guest.** In a quota of 1.17 times the data, the main load's copies rose from 2.5 to 3.4. In 1.4 times the data, a fifth and a sixth took 32 KiB writes from 129–156 to 160 MB/s, for 30% more copies.
- **Taking the pace away took the cleaner's room away too.** The pace had also kept the guest within its share. Without it, the guest took the room of the pages, and all that a record freed, before the next cleaning began.
  In a volume of 1.75 GiB the lots shrank to 22 parts, for 40 MB/s and a p99 of 350 ms. A cleaning now holds its room until the next begins, and the same row had 35 parts, 90 MB/s and 160 ms.
- **Six batches in flight, not two:** 156 and 129 MB/s, against 143. Once the copies overlap, a cycle is the census, the index and the record, at 15 to 20 ms each.
- **A census half as often.** Simulated, it costs uniform writes 2% more copies, and saves about as much CPU.
- **The ages of waiting reads were worked out every 5 ms.** Reads that had long been answered then made every server look slow, and a hedge waited for the next count. The interval now follows the number of calls.

## What is left

- **A census holds up its commit.** In 1.75 GiB it takes 130 ms, which is the p99 above. Walks could be spread over the lots, as [those of huge volumes](3382-a-census-in-step-with-its-volume.md) are.
- A copied byte costs as much CPU as before. Only their number has fallen.
- The reserve for the index allows for rewriting all of it, three times over.

That volume of 1.75 GiB, in a quota of 1.17 times that, was also run to a steady state: the three passes of mixed overwrites took 1.96, 2.48 and 2.52 copies for a block.

The probe of a cleaning's phases and the switches for tuning are in 6f9657ed, which the history keeps and the product lacks.
