# Checking histories

**Problem.** The promises are about what clients see, so the check may use only times and bytes. It has to take millions
of calls with 5,000 at once on one block, writes of unknown outcome, trims, and writes to parts of blocks.

**Options.** A search, as Porcupine does, is exact but exponential in the calls that overlap. With unique values there is
an O(n log n) test (Gibbons and Korach): a write and its reads form a cluster, and no two clusters may each precede the
other. But every trim writes the same value, and a tenth of torture's writes are trims. We weighed:

- Leaving zeros unchecked. That misses the most likely lie, "never written".
- Accepting zeros if any trim could explain them. One trim of unknown outcome would then excuse every later read of zeros.
- A greedy sweep. With only one value repeated, it never hurts to put off each write, nor to save each trim until a read
  needs it and then spend the one that expires first. We chose this, having only a sketch of why it is exact.

**Evidence.** Porcupine gave the same verdict on all of 300,000 random histories (80,212 bad, 219,788 good, a third with
half their writes trims, with ties in time), and on 30,114 calls from the 40 busiest blocks of a torture run. The suite
repeats 8,000 of the former and a slice of a real run. Two million calls on one block, 5,000 at a time, take 2.0 s.

**Parts of blocks.** Each sector is checked exactly as a register of its own, and a read that sees two writes of which each
must follow the other is reported as torn. Orders that are impossible only across sectors and several reads are missed.

**Several machines.** A call is recorded from the earliest time it can have begun to the latest it can have ended, by one
machine's monotonic clock, asked over UDP. A poor link can hide a brief violation, and cannot make one up.

**The benchmark** cannot keep a history at 300,000 I/Os a second, so it checks each read at once against the newest
acknowledged write of each sector. On four threads of a shared machine the generator did 282,000 reads or 275,000 writes of
4 KiB a second (the latter to nbdkit's `null`) with 1.8 cores, and 11 GB/s of reads or 5.8 GB/s of writes with 3.3 and 2.6.

**Wrong guesses.**
- That any NBD server keeps a sector whole. The first run of the mix against nbdkit's `memory` plugin found a sector that
  matched no write; with its requests serialised, none did. NBD allows that for overlapping requests. Stonework is still
  held to whole sectors, and a peer may be given `--tolerate-torn`.
- The same failure lay in the last 16 KiB of the volume, which showed that multiplying by 2^61 - 1 does not scatter hot
  pages over a power of two: it only reverses them.
