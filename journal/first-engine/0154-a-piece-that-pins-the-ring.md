# 0154. H14: one uncommitted piece stops a store's writers

**How it showed.** In the audit (finding 11), a server with a disk of 64 MiB that had been cut off for 35 s was still
rebuilding four minutes later, under a light load.

**The cause.** A piece that is not the committed one pins its frame of the journal until it is spilled, and it was spilled
only by age: after half a second at the earliest. Until then a full ring held up every Prepare and the rebuild, with the disk
idle. So the store took one ring in about 0.7 s. A member that is behind makes such pieces all the time, since it serves
queued Prepares of versions that have been superseded. That kept it behind.

**The fix.** Under pressure, the store also spills every piece that lies in the older half of the ring
(`Store::advance_write_back`).

**The tests.** `a_few_uncommitted_pieces_do_not_make_writers_wait_while_the_disk_is_idle` runs on the store's own clock.
Without the fix its writes took 63.8 s, against 2.6 s without such pieces. `lab/reproducers/slow_rebuild.py` plays the
audit's case. Without the fix the server had done 61% after 60 s, and with it the server was in sync after 2 s. The script's limit is on speed, so it is run by hand.

**The cost.** Under pressure, a piece whose Commit is slower than half a ring of other writes is written twice more. Until its
Commit it also counts against its volume's allowance on a full disk.
