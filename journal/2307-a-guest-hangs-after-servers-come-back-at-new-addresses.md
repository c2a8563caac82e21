# 2307: Guests hang for good after servers come back at new addresses

**Found by** an independent test of the manager and its restores, by a model.

**How it showed.** Twelve servers and their manager were stopped, and the servers came back at new addresses. All were up, and a guest's write waited for ever. After a restore, `resume` failed too (P7, P22, P85, P88).

**Cause.** A thread has one table of addresses, in which the last writer won. Credentials had the registry's addresses for a volume's log, and the groups' records for all other servers. The planner
updates those records only later, and never in a recovery. So each volume put back the old address of every server outside its own log.

**Fix.**
- Credentials have the registry's endpoint of every server whose seat is outdated, so that one answer never contradicts itself.
- The steward is told each server's new endpoint, and no credentials override that.
- An answer that is known to be late, and a record from a server, change only the endpoints that differ from that group's earlier record.

The other option was a version in each endpoint. That changes the stored records, and a restore would set the versions back.

What remains: two answers with the same records can overtake each other across a move. The next refresh mends that, and a request that waits causes one.

**Tests.** `no_volumes_groups_put_a_servers_old_address_back`, `a_recovery_ends_after_all_servers_have_moved`, and `lab/reproducers/finds/manager/a_guest_hangs_after_servers_come_back_at_new_addresses.py`.

**Cost.** The manager compares a volume's seats with its registry for each answer. No format changes.
