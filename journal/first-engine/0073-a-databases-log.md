# 0073. Appending to a database's log

**The problem.** A database appends 512 B and waits. That is part of a block, so the gateway read the block and then wrote it. With quick
writes it was worse than two rounds: the read had to wait for the Commit of the append before it. A guest that sent sixteen neighbouring
requests at once got a write for each block, and a read too if they were small.

**A cache of patched blocks.** The exclusive holder knows what it last wrote. The difficulty is to forget it in time, on every thread.

| option | outcome |
|---|---|
| each kind of request invalidates: writes, trims, rewrites, failures, a close | five rules, and a race between a thread that invalidates and one that inserts |
| whoever is granted a block's lock takes the block out; a patch puts it in before it lets go | chosen: one rule. Everything that changes a block has a lock already, and a failed write never puts anything back |
| a bound for each attachment | a gateway may have any number of attachments |
| a cache for each thread | a guest's connections are on several threads |
| the attachment has the cache, and each thread keeps its last 4 MiB of entries alive | chosen: it fits in what a worker is allowed |

A zeroing patch used to skip its write when the block read as zeros already. That was safe only because the read had asked the servers. From
the cache it would let a fenced gateway acknowledge, so there it is written.

**Merging.** A write is held until the end of the turn, and takes in the next request if that continues it, up to 128 KiB. It is done on bytes,
before they are cut into blocks, so sectors that add up to a block need no read. Sorting a turn's writes would find more neighbours, but would
reorder overlapping ones. Merged requests share their result, so on full disks an overwrite can be refused along with a new block next to it.

**Numbers.** Six servers with data in memory, quick writes on in both, one run of each. Other work kept all cores busy, so the counts are exact
and the times are rough.

| over NBD | reads, writes and messages for each request: before | after | median, µs: before | after |
|---|---|---|--:|--:|
| 512 B appends, one at a time | 1, 1, 17 | 0.125, 1, 12.6 | 499 | 370 |
| 4 KiB writes, one at a time | 0, 1, 12 | 0, 1, 12 | 293 | 290 |
| 512 B appends, 16 at a time | 0.125, 0.125, 2.1 | 0, 0.06, 0.75 | 729 | 513 |
| 4 KiB in sequence, 16 at a time | 0, 1, 12 | 0, 0.06, 0.75 | 1,332 | 921 |
| the unaligned mix | 1.7, 1.8, 30 | 1.1, 1.8, 27 | no difference | |

An append still took a quarter longer than a whole block, in that one run. Seven of eight now send the very same messages, so a quiet machine must say whether that is noise.

**What is left.** The first append to each block still reads it, which is one in eight. Reading the next block ahead would hide that, but it is a
guess about the guest, and another rule.

**Tests.** Stories count the rounds: one for each further append. Three mutants take out the invalidation, cache a refused patch, and skip the write
that changes nothing; a story catches each, and 14 of 5,000 random seeds find the first too. The simulator used to advance a host after every request,
so it would never have merged any. It now starts some writes in halves. Of 20,000 seeds, 2,203 merged writes and 354 used the cache.
