# Small reads at the gateway

**Problem.** Cached 4 KiB reads at 4 × 32 ran at 226,000 a second and 31,000 for each CPU-second; the aim is 330,000 and
49,000. The four workers were 90% busy and the generator's threads 17%, so the gateway set the pace. Half of its time was
the kernel's. In this VM a wake-up costs the waker about 18 µs and the sleeper 13, as much as a whole read. Of the rest,
an eighth was hashing reads whose fifth answer was a moment late. No function of ours reached 3% of all the CPU.

**What was done.**

- A turn's small reads ask the same five servers. Their groups order the six differently, so a turn used to wake all.
- When several reads have four answers, the worker polls for the fifth, for no longer than hashing them would take. That
  needs no timer, which is what sank the awaited spare of [0025](0025-whom-a-read-asks.md).
- Messages keep their short lists inline, calls are found by hash, and each worker has its own copy of the volume's
  record, whose count of references had been passing between the cores.

On an idle EPYC VM, without LTO, with the same servers; three runs each, in turn:

| | thousands a second | thousands for each CPU-second | the gateway's µs |
|---|---|---|---|
| before (with the inline lists) | 158, 167, 169 | 21.7, 22.5, 22.6 | 23.1, 21.7, 21.3 |
| after (`1640a34`) | **149, 166, 159** | 25.2, 28.8, 28.0 | 18.4, 16.2, 17.3 |
| after, without the wait for the spare | 147, 159, 161 | 25.7, 27.3, 28.1 | 19.8, 18.2, 17.8 |

**Wrong guess.** We expected the rate to rise with the savings, and it fell. A connection's 32 reads now travelled as one
lump, so the guest, the worker and the servers took turns to be idle. So a lump that is most of what a worker has in
flight now leaves in two halves. That trades CPU for rate. On a Xeon VM with busy neighbours, without LTO, in thousands:

| | whole: a second | for each CPU-second | in halves: a second | for each CPU-second |
|---|---|---|---|---|
| 4 connections × 32 | 204, 201, 205 | 35.2, 35.6, 36.2 | 211, 254, 245 | 27.8, 32.6, 32.1 |
| 1 × 16 | 46, 45, 43 | 27.5, 28.0, 25.5 | 41, 45, 52 | 21.4, 20.9, 24.1 |

Sixteen gains nothing, so the split begins at 24. On the EPYC, sending after every sixteenth read gave 167, 181 and 182
thousand a second against 146, 149 and 155.

**Both aims are still missed.** With the servers' savings of the same time, on the Xeon and without LTO, two runs gave
242,000 and 238,000 a second at 32,600 for each CPU-second, beside 192,000 and 210,000 at 25,800 and 28,200 for the
earlier build. The gateway takes 14.5 µs of a read and the servers 16, and the aim leaves 20 for both. One request at a
time, 1 MiB requests and 4 KiB writes showed no loss beyond the noise.

At 110,000 a second, p99.9 was 2.4 to 3.2 times the median with no fault; 9.4, 2.4 and 2.4 with a server stopped in
mid-run; and 2.9 and 2.6 with one that stutters. A third such run, the first after that server's restart behind its proxy,
had a p99.9 of 84 ms, and we did not find out why.

**Not taken.**

- *Spinning for 40 µs in a busy worker:* 2% more reads for 6% more CPU on a Xeon, and within the noise on the EPYC.
- *One message for many reads.* Not built: decoding and dispatch are about a tenth of the gateway's CPU, and the simulator and
  every lie would have had to learn it.
- *A cache in the gateway.* A deposed holder would answer from it, unless clocks decided answers.

**Left.** On a processor without AVX-512 our TLS library uses the older AES instructions, which are an eighth of the
gateway's time.
