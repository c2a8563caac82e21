# 4005: Passing read errors destroyed sound data

**Found by** an independent test of the servers and their store, by a model, on real processes. An earlier one had suspected it.

**How it showed.** Three of six disks failed 80% of their reads for five seconds, and lost no byte. Committed data was then unreadable for good. With such errors during a close, acknowledged entries of a log were lost (P1, P6, P400).

**Cause.** The store gave a part or a row up after two failed reads, if any one of eight other pages could be read, and after a single wrong checksum. That tells a bad page from a dead disk, but not from a disk that fails at random.
A start passed over any page that failed twice, in the journal and in announced slots.

**Fix.** A read is repeated three times. A device's error counts only if another page can be read 21 times in a row after each. If reads fail independently, at any rate, fewer than one sound page in a million is then given up.
Otherwise the part stays and the disk has an outage, or for a row the store is opened afresh. A start goes on without a page only if that always fails and the rest of its chunk or slot never does.

**Cost.** Each page that is truly unreadable takes two more tries and 63 small reads. A disk with a whole unreadable chunk of its journal no longer starts, and is replaced as a dead one.

**Not built.** A part could stay in its slot, hidden, until its rebuilt copy arrives. That needs no judgement of the disk, but the member would have to free hidden parts and to find them again after a start. It would not help rows, which the cleaner must move or drop.
So two faults still count among the f though they may pass: a disk that steadily fails some pages and steadily reads others, and one that returns wrong bytes four times with no error.

**Tests.** `reads_that_fail_at_random_cost_no_part`, `reads_that_fail_at_random_cost_no_row` and `a_start_whose_reads_fail_at_random_is_refused_or_has_everything`.
