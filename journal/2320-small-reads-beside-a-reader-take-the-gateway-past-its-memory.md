# 2320: Small reads of a volume in shared mode take the gateway past `memory_bytes`

**Found by** an independent test of the clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** other promise. Under the unit's `MemoryMax` it would end in a kill of the gateway. **Promises:** P61, P90.
- **Script:** `small_reads_beside_a_reader_take_the_gateway_past_its_memory.py`, also with `paused`.
- **Trigger:** plain use, by one client of one volume that has a reader, with no slow server: eight overlapping writes of 64 KiB, then deep reads of 4 KiB. A default gateway passes 3 GiB within 10 s, where the script stops it.
  With `paused`: plain writes of 64 KiB, two paused servers, and over 768 MiB of 512. In sole mode the same loads take 64 to 80 MiB.
- **Cause:** a read is charged its length, here 5 KiB (`crates/gateway/src/budget.rs:68-74`). In shared mode it fetches every *whole* entry that has one of its sectors, from every member (`crates/log/src/shared_read.rs:121-166`, `crates/volume/src/sharing/sharer.rs:337`).
  That is up to 8 entries of 64 KiB, with parity. Nothing limits how many reads do so at once.
- **Shown:** 3 of 3, and 3 of 3 with `paused`. **Control** (no reader): 0 of 6.
- **Fix:** bound a sharer's log reads in flight by the most that their answers can hold, and let reads of one entry share it. A block status has the same gap, with up to 2,048 names from each member.

**Test.** `lab/reproducers/finds/clients/small_reads_beside_a_reader_take_the_gateway_past_its_memory.py`, which is expected to fail.
