# 2880: An expected failure held by chance

**Found by** CI, in which `a_reader_stops_a_guests_reads_beside_two_hung_disks.py` did not show its bug ([2629](2629-a-reader-stops-a-guests-reads-beside-two-hung-disks.md)). Beside load it held in 2 of 30 plays.

**Cause.** The script wrote, waited for `ok`, and then hung two disks. In both plays that held, servers had missed their reports during that wait. The change of logs then committed the write, and the reader needed no commit.
A pause of two servers at that place made it hold in 3 of 3 plays. A later write was not acknowledged beside the hung disks, so the product was not at fault. **The wrong guess** was a commit by an idle holder: a wait of 12 s changed nothing.

**Fix.** The script writes after the wait. With the same pause it shows its bug in 4 of 4 plays.

It still held in 3 of 12 plays beside a load of 200, in one of them though the attach had failed. That was not traced. So by [the rule for races](1991-the-independent-scripts-on-the-swapped-tree.md) this case is marked `=>?`,
and so are five more whose triggers rest on the state of a log, a sleep or a poll: those of 2313, 2314, 2627, 2628 and 2632. Each still accepts no other failure. **The cost** is that CI will not notice when one of them is fixed.
