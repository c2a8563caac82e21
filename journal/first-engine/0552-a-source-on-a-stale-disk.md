# 0552. N552: a source on a stale disk brought a dead write back

**How it showed.** In stories at 4+2, with one liar and no lost disk. Server 0 holds a dead write B, is replaced, and is dropped without hearing of that. A close later misses B, as it may: only one source, one member and the
liar hold it. Server 0 is then given its old position, and is replaced again before it has compared its disk. As a source it serves the fourth piece of B, and the block could then read as either value.

**Cause.** Only a member treated its disk as stale. A source served every piece that was not quarantined. That included committed ones, and all of them if the server had missed the record of its return.

**Fix.** A source stays stale if it was so as a member, or if it learns that it has had its position a second time. It then serves pieces only in its trusted extents, which are those in which it has given a tag or
acknowledged a Commit since. Nothing rests on the others: the manager gives a server its position again only if its pieces can be spared, and a server on an old disk is one of the f faults.

**Tests.** Both stories of `stale_sources::` failed before the fix. The mutant is `stale_sources_serve`.

**Changed check.** The simulator's `check_closed_block` no longer counts the disk of a source that was in the group before, and has neither caught up nor promised anything since its return. That such a source serves nothing
is shown by the two stories, which fail this very check without the fix, once the members have rebuilt B. The history is judged as before.

**Later attacks.** `dead_write_among_moves::` mixes moves, returning servers, dormant and dropped sources, new keys and damaged disks before and after a close. It keeps 1,100 such stories. One run of 70,000 at 4+2, 8,000 at 8+4
and 2,000 at 8+2 let no write escape, and found [N553](0553-invented-beside-sources.md). In 6,000 stories it catches the mutant of [N551](0551-a-write-that-only-sources-had-committed.md) seven times, but never this bug's. Its restarts bring no
removed piece back, since the check of the disks takes a quarantined one for a holder's.

**Cost.** A server that is replaced while it catches up from a stale disk no longer helps with the extents that it has taken no write in, which could have mattered beyond f faults. It keeps those pieces. No format changes:
a source's metadata had the flag already.
