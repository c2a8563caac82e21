# 0081. A digest that follows each Commit

**The problem.** An extent's digest was a hash of its records, made afresh whenever the extent had changed ([0019](0019-catching-up.md)). With the slots, that
reads the extent's 1.2 MB of data. Worse, six members hashed a busy extent at six different moments, so their digests differed, and each then had all
six read it again for a mend. Comparing without pause doubled the main load's CPU time ([0063](0063-the-log-against-the-slots.md)). Resting kept that down
only by not comparing: a pass over a full server on which everything had changed would have taken 11 days.

| option | outcome |
|---|---|
| rest more, and more evenly | It would meet the target and leave a missed write unrepaired for days. Slower pages are further apart in time, so more extents would differ. |
| a digest for each cell | 4.8 GB on a full server, or one more write for each write-back. Busy extents would still differ. |
| a sum of the records' hashes | Taking the old version out needs a read that writes no longer make, and a lying writer can steer a plain sum. |
| a sum of the Commits, on an elliptic curve | It is sound and needs no order, but we estimate 15 µs for each Commit, which is more than a cached write costs a server. |
| a hash chain of the Commits, as they come | Concurrent Commits reach the members in different orders, so most busy extents would differ. |
| **the same, sorted by rank for three seconds** | Chosen. It takes two hashes for each Commit. |

Only the last was built. `member/digests.rs` describes it.

**Why it is as safe.** A chain starts from a hash of the records, and a Commit raises each of its blocks to at least its version. So equal chains prove equal
records, unless BLAKE3 collides. Any other change (a mend, a loss, a Commit that a full disk takes in part) drops the chain. The store drops the saved digest in the
same change that sets a record, so no crash leaves a false one. Unequal chains cost a mend and nothing else, and listing an extent starts its chain afresh.
Rot and lost writes were never the comparison's to find: checksums, the slots' counters and the scrub do that.

**Commits on their way.** A start, a check and a handover need exact agreement, as before. A routine pass asks for digests that leave out the last second's
Commits, and accepts any digest that its own chain has had in the last three seconds. So it finds every gap that is older than that, and a busy extent is no gap.

**What went with it.** Members no longer compare in step ([0052](0052-comparing-a-full-server.md)), since there is no reading to share. They still rest, now also for each extent that
differs. The saved digest moved from a note into the store's table, which removed two maps with an entry for each extent ([0082](0082-small-reads-memory-and-a-large-server.md)).

**What failed.** Seed 447 never healed. A listing restarted the digest from as many blocks as the extent has *in the asker's group*, which is none if the asker names the
wrong group. Five members then claimed an empty extent, and a newcomer believed them. The digest now covers all records, and only a listing in the extent's own group restarts it.
After that, 83,000 seeds of all kinds passed, and all 78 mutants were caught.

**Figures.** `stonework-lab bench --rows compare` on an 8-core VM, with 8 GiB aged for 20 to 40 s. Each member passes over its 2,048 extents about once a second.

| the main load, three runs | | | | median | worst |
|---|--:|--:|--:|--:|--:|
| CPU time while comparing, over that with no comparison | 0.92 | 1.01 | 0.90 | 0.92 | 1.01 |
| pages of digests that were served | 12,145 | 12,954 | 10,373 | | |
| extents that were listed | 5 | 12 | 10 | | |

A ratio below one is noise: that VM's disk varies by a third from minute to minute. In a profile, the comparison's functions took about 3% of the CPU time,
and keeping the chains, which both sides of the ratio pay, about 2%. The earlier build gave 0.97 and 1.04 on this VM, and not 1.96. We believe that it was resting
throughout; the row could not tell, so it now counts the pages.

**What is left.** A Commit that lands while the members are listing an extent parts their chains again. An extent with hundreds of writes a second may so need a
mend in each pass, until it has a quiet moment.
