# 2627: A guest that took over beside a reader reads nothing beside 2f dead servers

**Found by** an independent test of the fix of [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md), by a model, on real processes. That fix leaves it open.

**How it shows.** A volume had a reader, and the gateway of an `attach --force` heard of it 3 s late. The guest wrote, two servers died, and its reads hung (P19, P28).

**Cause.** The steward had made the next shared log before the guest's claim, so the guest does not know that it is that log's only writer.

**Open.** An untried fix is to have such a log closed before the first write, as that of an earlier process is.

**Test.** `lab/reproducers/finds/suspects/a_guest_that_took_over_beside_a_reader_reads_nothing_beside_2f_dead.py`, which is expected to fail.
