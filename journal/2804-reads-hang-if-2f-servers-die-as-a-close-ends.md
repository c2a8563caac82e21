# 2804: Reads hang if the last of 2f servers dies as a close ends

**Found by** an independent test of the clients, by a model, on real processes. It also shows at 16dfd0b0.

**How it shows.** A clone has only a reader, and is being flattened. Two servers die, the second during a close. The reader gets no answer until one is back (P19). So does an exclusive guest with a reader, during `snap create`.

**Cause,** by reading. The record that ends a close needs q members, and no other record is made while it waits. So the log cannot be opened again, as in [2518](2518-a-detached-volume-is-unreadable-after-a-reader-has-left.md).

**Open.** No fix has been tried. A term has one proposal for each revision, so that record cannot be called off without a change of the protocol.

**Test.** `lab/reproducers/finds/suspects/a_reader_hangs_if_two_servers_die_as_a_close_ends.py`, which rests on a race, and failed in 13 of 20 runs.

**Narrowed** by [3000](3000-the-mode-follows-the-attachment.md): an exclusive guest has no shared log, so only readers of a volume that nobody holds, and sharers, are left.
