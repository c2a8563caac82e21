# 0801. N801: a former liar that does not restart helps a read to miss a half-committed write

**How it showed.** In a story at 4+2, written after the fix of [N643](0643-a-former-liars-hidden-piece.md). Servers 0 to 4 hold a dead write B, and 0 to 2 have committed it. Server 3 hides B from a close that does not hear server 4,
so nobody lists the block. Server 3 then answers truly again, in the same process. Server 2 lies next, and reports the old value as 3, 4 and 5 do. The holder reads that value, and then B, once the members have compared their disks.
No two servers are faulty together, and none loses data.

**Cause.** A close leaves B to the reads if m − f members have committed it. The other 3f members, of which f were liars, and f later liars are 4f. That is m at 4+2 and 8+4, and too few at the other codes.

A former liar that restarts does no harm: only 3f of its peers can be below B, so it does not catch up without it. Nor is there any once a cycle of anti-entropy has finished B.

**State: open.** `so_does_one_that_stops_lying_without_a_restart` is expected to fail, and its twin with a restart passes. No cure was built.

**What could be tried.** In that close, a correct member that is heard has the old version, and others that are heard have B.
- The closer could compare the members' digests of the volume, and treat each block as listed in which m+f do not agree. Its cost would grow with the volume, and blocks in which one member merely lags would be rewritten.
- Or the holder could demand m+1 equal reports, or m members that have compared their disks since the fence, before it returns an older generation's version. Reads beside 2f dead members would then wait after every takeover, until that comparison.
