# 0311. N311: an outage had correct hosts accused, and fenced at its end

While more than f servers of a group are away, every write stalls at the others, and many busy volumes can use up their budget for pending versions.

| how it showed | the cause | the fix |
|---|---|---|
| At 8+4 with three servers away, correct hosts were accused of `over_quota`, with the evidence `likely`. | Nine members are enough to find a version abandoned, but not to write. [The fix of S7](0137-hoarders-and-the-servers-budget.md) accused the largest owners of such versions. | They are named under the new kind `crowding`, with the evidence `slow`. A host that is cut off from a quorum looks just like a hoarder. |
| When the servers were back, a holder at once asked to be fenced, at 4+2 too. | One of its writes had been refused as over quota, and the outage counted towards that write's 30 s. | The 30 s count only while a quorum answers, as they already did on crowded disks. |

**The tests.** Both stories of `budget_in_an_outage::` fail without the fixes. The second has the mutant `outages_count_as_starving`.

**Tests that changed.** `a_dozen_hoarding_hosts_do_not_stop_another_hosts_writes` looks for `crowding` as well as `over_quota`, and still demands that a hoarder is named and the
victim is not. The tests of `pending_budget::` gave the guest's write 60 s, so that a stall which only a fence ends would fail. They now also
stop the manager for that write, so that no fence can end such a stall, and demand that the volume keeps its generation. A second write is made when the manager is back. Each has the 60 s.

**The cost.** Hosts that hoard together are listed for ten minutes and not for a day, and raise no `StoneworkSuspect`. They are fenced as before. Correct hosts that were named in an outage
are still held to half of the budget for an hour. The control protocol has one more kind of misbehaviour.
