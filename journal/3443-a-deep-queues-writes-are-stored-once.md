# A deep queue's writes are stored once

## The problem

A write below 256 KiB is logged and then packed, at 3.6 bytes a byte. Writes at hand that fill a part together already skipped the log. But a guest sends a write whenever one ends, so even at a depth of 64 two fifths were logged.
[The counts](3441-what-a-write-and-a-small-read-cost.md) rule out the other designs, and show that only segments of several parts save CPU.

## Three rules for waiting

In each, queued writes of 16 KiB or more wait until they fill a third of what the guest has lately kept in progress, rounded up to whole parts. A smaller write or a trim takes them along at once.
The wait ends 0.5 ms after the last write in flight, and after 20 ms in any case. No protocol changes: a gathered write has its Put and then its notice, as before.

| rule | a guest's writes wait if it keeps in progress |
|---|---|
| **deep** | six parts' worth, which is 1.5 MiB at 4+2 |
| throttled | one part's worth, and it has waited for room or for the cleaner in the last 50 ms |
| eager | one part's worth |

## In turns

64ac31c0 and the branch `lost/bytes-eager-gathering` (ea427ff3) took three turns each, on 16 cores of an idle EPYC VM with one disk. That branch has the first two rules, the third while a file exists, and the script.
Each figure is two seconds of random writes on volumes of 256 MiB with room to spare. Every answer was right.

| | before | deep and throttled | eager |
|---|--:|--:|--:|
| **one volume, 32 KiB at depth 64:** writes a second | 6,171; 6,260; 6,264 | 6,292; 6,365; 6,255 | |
| … CPU for each, µs | 518; 493; 513 | **425; 414; 414** | |
| … share that is logged; disk bytes for a byte | 0.40; 2.9 | **0.07; 2.2** | |
| … p99, ms | 34; 29; 28 | **19; 17; 18** | |
| **at depth 16:** writes a second | 4,318; 4,030; 4,056 | 4,333; 3,806; 4,224 | 3,080; 3,098; 3,081 |
| … CPU | 786; 773; 807 | 814; 833; 752 | 633; 660; 646 |
| … logged; disk bytes | 0.78; 3.9 | 0.77; 3.9 | 0.01; 2.2 |
| **one volume, 64 KiB at depth 4:** writes a second | 1,926; 1,873; 1,780 | 1,825; 1,817; 1,706 | 1,147; 1,057; 1,000 |
| … CPU | 1,891; 1,986; 1,900 | 1,992; 1,975; 1,990 | 1,527; 1,687; 1,724 |
| **16 such volumes:** writes a second | 7,199; 7,457; 7,328 | 6,845; 7,037; 6,889 | 7,213; 6,419; 6,205 |
| … CPU | 1,264; 1,267; 1,239 | 1,343; 1,309; 1,364 | 1,000; 1,080; 1,079 |
| … logged; disk bytes | 0.66; 3.3 | 0.67; 3.3 | 0.03; 1.8 |
| … p99, ms | 29; 29; 30 | 33; 31; 31 | 13; 16; 16 |

On 4 GiB at a fill of 84, after 16 s of ageing, the cleaner set the rates, and nothing was gained:

| | before | deep and throttled |
|---|--:|--:|
| 16 volumes, 64 KiB at depth 4: writes a second | 3,149; 2,847; 2,154 | 1,509; 2,582; 2,877 |
| … bytes written to and read from the disk, for a byte | 9.1; 9.3; 8.9 | 9.2; 9.2; 9.1 |
| one volume, 32 KiB at depth 64: writes a second | 1,361; 1,505; 1,211 | 1,325; 1,319; 1,283 |

## The choice

**Only the deep rule is in the product.** It takes 18% off a deep queue's CPU, a quarter off its bytes and two fifths off its p99, at the same rate.

- The eager rule reaches the roofline's bytes, and saves 15 to 20% of the CPU. But a part waits for three syncs in a row, so one guest at a depth of 4 or 16 loses 25 to 42% of its rate, and sixteen lose 12%.
- The throttled rule saved no byte, and cost the sixteen volumes 5%. Writes that are being held back are gathered anyway, and the logged ones are probably those of the stretches in between.

A gathered segment has whole parts, sorted by address, as a pack's are. So the cleaner finds the same garbage, though in more and smaller segments. A lone write never waits, unless it follows a deep queue within 20 ms, and then for 0.5 ms.
Few of the main load's and a provider's writes are ever that deep, and their logged share is unchanged.

## Wrong guesses

- **That storing once would raise a rate.** It raised none, as in [1820](1820-the-bytes-of-an-overwrite.md). The log is not only a second copy: it is what lets a shallow queue go at one sync for each write.
- **That a throttled guest could wait for free, and gain by it.**
