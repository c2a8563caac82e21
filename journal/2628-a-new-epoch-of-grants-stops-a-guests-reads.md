# 2628: A new epoch of grants stops a guest's reads beside 2f dead servers

**Found by** an independent test of the fix of [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md), by a model, on real processes. That fix leaves it open.

**How it shows.** An exclusive guest had a reader, and two servers were dead. About 65 exports of a snapshot stopped its reads (P19). So did a detach from a node that lacked the volume, after a restart of the manager.

**Cause.** A new epoch fences a shared log, since readers could no longer write its entries back. That record does not wait for quorums.

**Open.** No fix has been tried. The command would have to wait for quorums, unless it ends a writer's right.

**Test.** `lab/reproducers/finds/suspects/a_new_epoch_of_grants_stops_a_guests_reads_beside_2f_dead.py`, which is expected to fail.
