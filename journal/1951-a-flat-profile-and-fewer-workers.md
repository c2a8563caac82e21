# A flat profile, and fewer workers

The main load takes about 800 µs of CPU for an I/O, against a target of 240. Half of that is in user space, so we looked there for waste. **No large piece is there, and the row stays missed.**
One change was kept: a gateway now has a quarter as many workers as cores, but from 4 to 8. A host with 32 cores or more keeps its 8.

## The profile

This is 8 s at 5,000 requests a second on `11cc0c81`, with frame pointers. The machine was very busy, and the 3 GiB of data were on tmpfs, whose kernel threads took 11%. Each line includes what it calls.

| | % of all samples |
|---|--:|
| the kernel, sending; receiving; waiting for events | 13; 4.5; 6.5 |
| servers: submitting to the disk | 4 |
| … checking and signing columns | 6 |
| … Appends; Gets | 3.4; 1.8 |
| … heartbeats and their reports | 2.7 |
| … votes and reconciling | 2.3 |
| … handing the slots' syncs to a thread | 1.8 |
| the gateway: cleaning and writing the index | 6.1 |
| … sealing segments; entries | 3.1; 1.3 |
| … verifying receipts and votes | 2.1 |

The profile shows no work that each turn does for every volume, link or timer. The dearest single place of copying takes 0.6%, of allocating 0.4%, and of zeroing 0.3%.

A lone write's Append takes a sleeping server on that machine about 75 µs in user space, spread just as evenly, and 160 in the kernel. That suggests cold caches after each sleep, but the VM has no hardware counters to show it.

## Fewer workers

Each worker has its own links, so fewer workers make larger batches. The method is that of [journal 1950](1950-staying-awake-for-a-lone-writer.md), with three turns and a restart for each.

| workers | 8 | 4 | 2 | 1 |
|---|--:|--:|--:|--:|
| the main load, I/Os for each CPU-second | 1,126 (1,086–1,162) | 1,207 (1,186–1,257) | 1,267 (1,261–1,362) | 1,614 (1,394–1,657) |
| … its writes' p99, ms | 39 (15–104) | 30 (9–48) | 86 (17–150) | 709 (267–850) |
| small reads, thousands a second | 103 (99–118) | 114 (98–116) | 89 (79–92) | 51 (47–55) |
| … thousands for each CPU-second | 8.9 (8.5–9.6) | **13.7 (11.9–14.0)** | 17.7 (16.4–19.1) | 20.6 (19.1–20.8) |
| small writes, thousands a second | 42 (40–43) | 41 (38–43) | 30 (27–30) | 16 (15–18) |
| second series: small reads, thousands a second | 70 (67–79) | 87 (83–95) | | |
| … 64 KiB writes a second | 3,720 (3,559–3,837) | 3,750 (3,169–4,202) | | |
| … 1 MiB writes a second | 458 (345–577) | 496 (487–501) | | |
| … 1 MiB reads a second | 1,749 (1,451–2,101) | 1,629 (1,577–1,857) | | |
| … after a rewrite in 1 MiB | 2,053 (1,839–2,337) | 1,797 (1,698–2,030) | | |

Four workers may cost large reads about a tenth. The turns of writes are too short for the cleaner to be steady.

## What else was tried

These are on the branches `cpu-lost-narrow-log` and `cpu-lost-settings`. The first line of each is the main load's I/Os for each CPU-second.

| | without | with |
|---|--:|--:|
| **A log of four replicas in place of 3+3** | 1,032 (965–1,085) | 986 (983–989) |
| … a lone write's median, µs | 550 (512–630) | **407 (376–450)** |
| … small writes, thousands a second | 42 (41–43) | 37 (36–41) |
| **No early hedges, of reads or of fence checks** | 1,085 (1,020–1,109) | 1,063 (883–1,079) |
| **A gateway that never spins** | 1,183 (1,084–1,207) | 1,160 (1,134–1,205) |
| **The program's code on huge pages** | 890 (848–1,018) | 1,006 (791–1,107) |

The narrow log sends a third fewer Appends, and twice their bytes. It would meet the lone write's target, but it was only timed: nothing has tested it against liars. Huge pages may gain a tenth, which these runs are too noisy to show.

## Wrong guesses

- **That the system calls which only wait are dear.** The gateway makes 3.7 empty polls for an I/O, and is no cheaper without them.
- **That the number of Appends sets the main load's cost.** Fewer but larger ones saved nothing.
