# 0700. N700: a lost deletion destroyed what a holder had written since

The fix below, with its cost and its limit, has since been replaced by [that of N742](0742-an-unrefuted-deletion.md). Its tests remain, and all pass.

**How it showed.** In tests of the manager. `volume delete --force` is lost with its manager, and fails with "not in force". The holder stays open and goes on writing, so no later record is signed.
At any later time a liar shows the deletion. The manager obeyed it, and after `resume` the servers discarded the volume (P55). So they did after a restore of a back-up that the lost manager had made.

**Cause.** One server's word was enough for a deletion, since it may be the only correct witness of a [confirmed](0540-acknowledged-before-it-was-safe.md) one.

**Fix.** A deletion that is found begins a recovery, and is obeyed only at its end. It is *refuted* if m members of one of the volume's groups, not counting joiners, have shown all their records and lack it. The volume is then signed anew.

- At most m-1 members lack a confirmed deletion, liars included: three at 4+2, and seven at 8+4. So that is not refuted, unless a move has added one more ([N741](0741-a-joiner-undid-a-confirmed-deletion.md)).
- The new record waits until m of those that lack the deletion have promised the new term, or a replaced manager could still have it confirmed.
- If m+f members have promised a term in which the volume is live, m are correct, and never take the deletion. If fewer have in each of its groups 4 s after the start, the manager signs the volume anew, which outranks the deletion.
- A deletion in the state itself is judged in the same way, if a recovery is shown a live record before the data has been discarded.

To sign every volume anew in every term would be one rule less. It was not tried: every host would fetch its records after each change of leader.

**Tests.** Each of these fails without its part of the fix, and passes with it: `a_lost_deletion_that_turns_up_late_destroys_nothing_that_the_holder_has_written_since`,
`nor_if_the_liar_hands_it_to_servers_that_have_not_heard_the_manager` and `a_back_up_with_a_deletion_that_was_lost_destroys_nothing_that_was_written_since`.

`hostile_schedules` has a third mode. Managers are lost with changes that only a few servers have, the liar keeps those back, hosts write, and the admin asks what is confirmed. It passes 9,600 seeds.
Of 300 seeds, 5 fail if a deletion is obeyed at once, 179 if one member confirms a change, 31 if lost records are not merged, and 1 without N607's fix.
None fails without the last two rules above, or without the fixes of N543, N577, N601 or N603, so those rest on their own tests.

**Tests that changed.** `a_deletion_that_only_an_absent_server_has_heard_of_is_not_undone` demanded that the volume be deleted as soon as the record is shown. It now demands that or a recovery, and then the deletion after a forced `resume`.

**Cost.**
- A deleted volume may be listed during a recovery. A deletion that was never confirmed may be undone by one, even if the back-up has it.
- A deletion that turns up after `resume` begins another recovery. If it is refuted, the volume's holder must open it again.
- Each tick makes one more pass over the groups, which was not timed.
- If correct members hold a refuted deletion, a liar can withhold its promise, or a move can bring in another that holds it. The volume then cannot be attached or opened.
  `a_volume_whose_deletion_is_refuted_can_be_attached_beside_a_liar` is expected to fail.

**Limit.** A deletion that too few members lack is obeyed. So is one that `resume --force` leaves unrefuted, and the refusal of a plain `resume` warns of that.
Writes that were acknowledged since the `volume delete` are then kept, but cannot be read. With every server present, that takes a manager that never got as far as m+f promises or the volume's new record,
or a witness that has since been replaced or has lost its disk. That is [N742](0742-an-unrefuted-deletion.md).
