# 2627: A guest that took over beside a reader reads nothing beside 2f dead servers

**Found by** an independent test of the fix of [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md), by a model, on real processes. That fix left it open.

**How it showed.** A volume had a reader, and the gateway of an `attach --force` heard of it 3 s late. The guest wrote, two servers died, and its reads hung (P19, P28).

**Cause.** The steward had made the next shared log before the guest's claim, so the guest does not know that it is that log's only writer.

**Fix.** An exclusive writer with readers asks for such a log to be closed. Its requests do not wait for that, so they need no manager.

Trusting the log whenever the attachment has had no earlier process would spare the close. But a manager on a snapshot may have forgotten such a process, and the guest would then read old data.

**Cost.** One more close, if a gateway hears late of its attachment.

**Tests.** `a_guest_whose_log_is_older_than_its_claim_reads_beside_two_dead_servers`, and `lab/reproducers/finds/suspects/a_guest_that_took_over_beside_a_reader_reads_nothing_beside_2f_dead.py`.
