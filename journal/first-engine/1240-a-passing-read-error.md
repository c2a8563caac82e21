# 1240. N1240: a passing read error cost a scrub the whole disk

**Fixed.** No wrong answer was seen. It is the cause of [N1211](1211-a-pass-during-failed-reads.md), and older than that.

**How it showed.** The fake disk failed all reads for a while during a scrub. The store reported all 8,192 blocks as lost. One failed read of a spilled piece, for a scrub or for a request, removed that piece for good,
and with it the others in the same pages.

**The cause.** A page that could not be read came back as zeros, and failed its checks as rot does.

**The fix.** A scrub judges nothing by a read that has failed. It postpones that fetch, and tries it again each second. A postponed fetch keeps its place among the scrub's four, so the pass waits for a disk that reads nothing.
The page is lost once five retries in a row have failed while the disk could read the journal's first page. That page may be bad too, so 600 retries are enough in any case.

A request that cannot read a spilled piece is told that the piece is missing, as before, but the piece stays. The store checks it at the next tick, with the same retries.

A commit must copy its spilled piece to the journal, and cannot wait. If that read fails, the record is set without the piece and the damage is reported, so the member rebuilds the piece. But the spilled one stays,
and is served to readers and peers if the error passes. It goes when the rebuilt piece arrives, when the block changes, or when the retries give up, and it outlives a restart. So an error that strikes several members at once no longer costs the version.
Having the store set the record again by itself was considered and not built, since the member's summary of the extent would go on saying that a piece is missing.

**Its cost.** A scrub reports a bad page five seconds later, and takes that much longer for every four extents that have one. On a disk that reads nothing it takes ten minutes for every four, so `stonework scrub` does not end in useful time.
On the fake disk, a file of cells that could not be read at all took 500 s for 400 extents, both in an ordered scrub and in the pass after a start. By calculation that is 35 hours for 100,000 extents.
Such a server votes meanwhile, but is not in sync, and should be retired. More fetches at a time would be faster, but would lose more to an error that passes.
While a fetch is postponed, the loop waits for one read of a page each second.

**What is left.**

- A member still gives tags for a pending piece while the store retries it, as it does for rot that nobody has met. If the piece is then lost, a new incarnation takes those tags back.
- A request that cannot read a slot still loses it at once. The slot stays on the disk, and the member catches up on the block.
- An error that outlasts the retries costs what the four fetches cover. That is four extents or 1,024 spilled pieces every ten minutes, or every five seconds if the journal can be read meanwhile.

**The tests.** These failed without the fix:

- `a_scrub_during_which_all_reads_fail_for_a_while_loses_nothing`
- `a_read_error_that_passes_costs_a_scrub_nothing_and_one_that_stays_costs_its_page`
- `a_read_of_a_spilled_piece_removes_it_only_if_the_error_stays`
- `a_commit_that_cannot_read_its_spilled_piece_reports_that_one_alone`
- `a_commit_during_failed_reads_keeps_its_spilled_piece`
- `a_piece_that_its_commit_could_not_read_outlives_a_restart`

`a_scrub_ends_even_if_the_disk_never_reads_again` guards the last limit. The fix brought [N1242](1242-in-sync-during-retries.md) and [N1244](1244-a-commit-waited-for-each-piece.md), which are fixed too, as are [N1245](1245-a-piece-that-was-stranded-for-nothing.md), [N1246](1246-a-stranded-piece-and-a-quarantine.md)
and [N1247](1247-stranded-pieces-on-a-full-disk.md). No read error was played with real processes.
