# 3240: A restored manager replaces a member a second time, and a write is lost

**Found by** an independent test, by a model, in the simulator. It followed the last lead of [3081](3081-a-restored-managers-old-group-loses-writes.md). It has not been tried on real processes.

**How it shows.** An acknowledged write reads as what was there before (P55). No server lies or loses anything.

1. Server 6 replaces member 5. The group's new record reaches the holder and no server, and the manager is lost.
2. A manager is restored and resumed. The members show it nothing newer, so it lets 7 replace 5. That record has a higher revision, and the same epoch.
3. The holder has not heard of that yet, and makes a large write. One member is slow, so the certificate has the receipt of 6.
4. The holder dies. The closer knows no seat of 6, counts four receipts, and takes the notice for a liar's.

**Cause.** A `Put` names only the epoch of the group. So members with the second record sign for a holder with the first. A volume's records cannot fork so, since each is stored as a proposal first.

**What holds.** Without the second replacement nothing is lost. The holder shows its record to each member that signs, and the closer asks them.

**Fixed** by the last of these, as [3300](3300-a-groups-members-decide-its-records.md) tells.

| option | why it is not enough, or not small |
|---|---|
| A `Put` names the record's hash | It closes the story's window, and changes the protocol. A write that ends between the members' last reports and the second record would still be lost. |
| The epoch leaps after a restore, as the revision does | A member signs for any earlier epoch in which it had its seat. |
| The closer counts a seat of any signed record | It would need the lost record, and the column of a server that is in no group. |
| A group's record is stored as a proposal, under the members' promise of a term | This is the cure, and [3260](3260-how-groups-records-could-be-kept-from-forking.md) designs it. It changes the protocol and the servers' rows. |

**Test.** `a_write_outlives_a_replacement_that_a_restored_manager_makes_again_with_another_joiner`, and `a_write_outlives_a_replacement_of_which_only_its_holder_has_heard`.
