# 0721. N721: a standby's block status called the block of an unfinished write a hole

**How it showed.** In a story at 4+2, with one liar. Members 0 to 4 hold a block's first write. Two of them are replaced by servers with no room for a placeholder, which [inherit its rank](0108-a-dead-sharers-write.md).
Those two, member 5 and a liar left the extent out of a standby's scan. The status said "hole", which is a read of zeros, though the write could still be finished from the sources.

**Cause.** An inherited rank counted in the reads and probes of all but the holder, but only in a sharer's scans.

**Fix.** That exception is gone. An extent is empty only if m members leave it out, and at least m − 2f of any m are correct and hold a revealed write, its placeholder or its rank.
A listed extent is only probed, so the change can make no answer wrong.

**Test.** `a_standby_is_not_told_of_a_hole_where_members_have_inherited_the_writes_rank` failed before the fix. The mutant is `scans_hide_inherited_ranks`.

**Cost.** Beside more than 2f members with an inherited rank, a reader's status of a long range finds no holes until the generation ends, as was so for a short range. No format changes.
