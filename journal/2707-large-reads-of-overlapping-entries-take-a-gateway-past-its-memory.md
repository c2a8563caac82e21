# 2707: Large reads of overlapping entries take a gateway past its memory

**Found by** an independent test of the fixes to the data path, by a model, on real processes.

**How it showed.** With twelve shared volumes of thousands of overlapping entries, a gateway took 519 of its 512 MiB in two runs (P61).

**Cause.** Each volume may always have one read beyond the window for answers ([2320](2320-small-reads-beside-a-reader-take-the-gateway-past-its-memory.md)), and that read could grow to any size. It fetched every entry that had one of its sectors at once, whole and from every member, and kept them all.

**Fix.** A read has no more entries in flight than it would need if none overlapped, and keeps only the sectors that it returns. At 4+2 that is four times its length, and 384 KiB. The script's gateway then took 358 MiB, in one run.

**Cost.** A read of overlapping entries takes more round trips, and each sector that comes from the log is copied once more. Each stalled volume may still keep one read beyond the window.

**Tests.** `a_read_of_overlapping_entries_fetches_only_a_few_at_a_time` with the mutant `fetches_all_at_once`, and `lab/reproducers/finds/slow/large_reads_of_overlapping_entries_take_the_gateway_past_its_memory.py`.
