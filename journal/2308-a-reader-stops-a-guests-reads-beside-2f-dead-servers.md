# 2308: A reader stops a guest's reads beside 2f dead servers

**Found by** an independent review of the checks that had been loosened, by a model. Three checks no longer had a reader attached when 2f servers died.

**How it shows.** An exclusive guest writes, `status --wait-ok` succeeds, and two of six servers are killed. If a reader was attached before, the guest reads nothing (P19, P28).

**Cause.** A reader puts the volume into shared mode, in which a read needs a quorum of the log.

**Open.** The cure is a reader that leaves the holder alone, which is a new design. Shared reads from 2f+1 members would be unsafe.

A smaller design is untried. An exclusive writer is the only author of its shared log, so it could remember which of its entries are acknowledged. It would then need only 2f+1 members to say that the log is open, and k fragments of each entry.
Sectors with a write in flight would still need a quorum. The hard part is to prove that no earlier process or writer has had that log.

**Test.** `lab/reproducers/finds/sharing/a_reader_stops_a_guests_reads_beside_2f_dead_servers.py`, which is expected to fail.
