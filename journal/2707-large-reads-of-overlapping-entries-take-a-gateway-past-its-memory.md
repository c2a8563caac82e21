# 2707: Large reads of overlapping entries take a gateway past its memory

**Found by** an independent test of the fixes to the data path, by a model, on real processes.

**How it showed.** With twelve shared volumes of thousands of overlapping entries, a gateway took 519 of its 512 MiB in two runs (P61). With sixteen, the programs from before [2320](2320-small-reads-beside-a-reader-take-the-gateway-past-its-memory.md) took 433 MiB, and the new ones timed out in the set-up, in one run each. So that fix may have caused it.

**Cause.** Each volume may always have one read beyond the window for answers, and that read may grow to any size.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/slow/large_reads_of_overlapping_entries_take_the_gateway_past_its_memory.py`, which fails. The suite does not play it, since it takes two minutes and its set-up can time out.
