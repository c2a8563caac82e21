# 2517: A detached volume is unreadable after a power cut

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Two of six servers stayed down, and a cleanly detached volume could not be read (P19). A restart of the manager alone does the same.

**Cause.** A reader needs a new record, and each start of the manager first wants q answers from the idle log.

**Fix.** A proposal took 2f+1 members, so a check had to take q. For a log without room both now take 4f, which is what 2f dead servers leave. Two such sets still share a correct member.
An earlier release may have signed a record with fewer. So a new row of the manager's state says since which term the rule has held, and an older log is checked once by q. Earlier releases ignore that row.

| other option | why not |
|---|---|
| Check with 4f members, and change nothing else | Two dead members and a liar could hide a record from a manager on an old copy, and a reader would get old data. |
| 4f for every log | A live holder could no longer leave a log with three dead members, which in a fleet heals by itself. |
| Readers that need no record | Their check has the same two quorums, and it changes the protocol. |
| A shared log for every detached volume | Every opening would need a close. |

**Cost.** With exactly 2f+1 to 4f−1 members of an idle log up (three of six), its volume now takes no record until one is back, or more than 2f are given up with `server remove --force`. The first start of this release still needs q members.

**Tests.** `a_detached_volume_is_read_after_a_power_cut_that_two_servers_do_not_survive`, `a_log_of_an_earlier_release_is_checked_once_by_a_whole_quorum`, and `two_sets_of_four_decide_the_next_record_in_a_log_without_room` with the mutants `few_idle_stores` and `few_idle_relearned`. Also `lab/reproducers/finds/slow/a_detached_volume_is_unreadable_after_a_power_cut_that_two_servers_do_not_survive.py`.
