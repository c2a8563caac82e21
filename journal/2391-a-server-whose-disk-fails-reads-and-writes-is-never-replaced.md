# 2391: A server whose slots fail both reads and writes is never replaced

**Found by** an independent test of the fixes of moves, by a model.

**How it showed.** Every read and write of a server's slots got EIO. It was still a member after 750 s, with a grace of 600 s, and had come up 30 times (P26).

**Cause.** Each failed write makes the server open its store afresh. The new run reported before it had touched a slot, so the grace began again.

**Fix.** A store that is opened after a fault is on probation: it has an outage until it has written its journal, and written and synced a free slot. It tries once a second. The server sends no heartbeat meanwhile.

The other option was not to serve at all until then. But a disk that fails only writes still has parts that a rebuild may need.

**Tests.** `a_store_that_has_failed_has_an_outage_until_it_can_write_a_slot`, and `lab/reproducers/finds/moves/a_server_whose_disk_fails_reads_and_writes_is_never_replaced.py`.

**Cost.** One write and one sync after each fault.
