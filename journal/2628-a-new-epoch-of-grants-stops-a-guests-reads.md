# 2628: A new epoch of grants stops a guest's reads beside 2f dead servers

**Found by** an independent test of the fix of [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md), by a model, on real processes. That fix leaves it open.

**How it shows.** An exclusive guest had a reader, and two servers were dead. About 65 exports of a snapshot stopped its reads (P19). So did a detach from a node that lacked the volume, after a restart of the manager.

**Cause.** A new epoch fences a shared log, since readers could no longer write its entries back. That record does not wait for quorums.

**Fixed in part.** While a shared log cannot be closed, its epoch lists up to 1024 ended attachments in place of 64. That costs up to 8 KiB in the record, and no change of format.

**Open.** It now takes about a thousand exports in one outage, or the 65th before the manager has missed the servers. The needless detach still does it.
That one is meant to end a writer which a manager on a snapshot may lack. If it waited for quorums, it could fence nobody beside 2f dead servers, so it has been left.

**Tests.** `readers_that_leave_beside_two_dead_servers_fence_no_shared_log`, and `lab/reproducers/finds/suspects/a_new_epoch_of_grants_stops_a_guests_reads_beside_2f_dead.py`, which with `detach` is expected to fail.

**Fixed** by [3000](3000-the-mode-follows-the-attachment.md): the guest's log is no longer shared, so no epoch fences it. The script passes.
