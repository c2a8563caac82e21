# 0742. N742: a lost deletion took a volume from its holder

**How it showed.** In tests of the manager. `volume delete --force` is lost with its manager, and fails with "not in force". The holder stays open. The deletion took effect later (P55) if:

- the liar hands it to two members that have yet to hear the new manager, and the admin runs a plain `resume`; or
- the liar alone shows it while two members are down, and the admin runs `resume --force`.

**Cause.** One record was both the proposal and the decision. A manager that was shown it had to guess whether it had been confirmed. To obey too many lost this volume, and to obey too few was [N741](0741-a-joiner-undid-a-confirmed-deletion.md).

**Fix.** A deletion takes three records, and each is signed only once the one before it is [confirmed](0540-acknowledged-before-it-was-safe.md): an *announcement*, which is a live record with a mark; the deletion, which fences; and the one that discards.
A recovery adopts the newest record, as it does for any volume, and signs the first two kinds anew. That withdraws an announcement. It also gives up the deletions that its own state has not got beyond announcing.
The manager says "not in force" only when a live record [of its term](0954-not-in-force-rested-on-promises.md) is confirmed, and until then that the outcome is unknown.

This replaces the refutation of [N700](0700-a-lost-deletion-destroyed-later-writes.md), its witnesses, the doubt about a back-up, [N740](0740-a-restart-forgot-a-refuted-deletion.md)'s rule, and the volumes in doubt.

**Why it is safe.** A group has m+2f members. A record is confirmed by 3f+1, and a manager signs only after m have promised its term and shown their records. The two sets share f+1 members, so one correct one:
4+4-6 = 2 at 4+2, and 7+8-12 = 3 at 8+4. A member that has promised confirms nothing more for an earlier manager, since its report makes that one [recover](0542-a-replaced-manager-handed-out-lost-records.md). So for a manager that may sign:

| the newest that it has been shown | what may exist | what it does |
|---|---|---|
| A plain live record. | An announcement that can never be confirmed, and so no deletion. | Nothing. If the announcement turns up, it is withdrawn. |
| An announcement. | A deletion that can never be confirmed, and so no discarding. | It signs a live record, whose term is above that deletion's. |
| A deletion. | A discarding, or a lost withdrawal that can never be confirmed. | It signs the deletion anew, above both. |

- *A confirmed deletion stays.* Every later manager is shown it before it signs, and so signs no live record. That holds for an announcement too, which therefore waits for m promises.
- *"Not in force" stays.* Every later manager is shown the confirmed live record, or one of its successors, and that outranks the deletion if there is one.
- *Two lost managers.* The second may be lost with its withdrawal, and the third be shown the deletion by a liar. It obeys. Nobody has been told otherwise, and no attachment that the second has made has been written through, since that needs its record at m correct members.
- *A lost manager that still runs,* or a start on its database, finds at most 3f members that show no later term. It confirms nothing, and one more member makes it recover and give the deletion up.
- *A forced `resume`* changes no count: nothing is signed for a volume before m members of one of its groups have promised. Until then the manager may list a volume that is deleted, or the reverse.
- *Moves* must keep the two sets intersecting, which is [N741](0741-a-joiner-undid-a-confirmed-deletion.md).

**What cannot be had.** If the announcement was confirmed and the command then ends with an unknown outcome, either outcome is possible, and the old holder's writes since then share it. A manager that is shown the deletion by f members
while 2f are away sees the same in two runs. In one the f are the only ones that have it. In the other the absent members have confirmed it, and so have f liars that now deny it.
That shows only that it cannot decide rightly *without waiting* for the absent members. It does not wait, and obeys even if all are there: the admin has asked for the deletion, and has never been told that it failed.

**Tests.** `a_lost_deletion_does_not_take_a_volume_from_its_holder` and `a_volume_whose_deletion_is_refuted_can_be_attached_beside_a_liar` were expected to fail, and pass. `tests/deletions.rs` has the rest.
`what_the_admin_is_told_of_a_lost_deletion_stays_true` plays every number of members that have the deletion at 4+2 and 8+4, with and without 2f absent ones, against the lost manager and three restores.

**Tests that changed.**
- `a_lost_deletion_that_too_few_members_lack_destroys_nothing` demanded "not in force" of a manager that had heard no server, which cannot know that. It now demands "unknown" there, "not in force" at the end, and that the holder opens the volume.
- `the_data_of_a_deletion_in_doubt_is_kept_until_the_admin_deletes_it_again` demanded a deleted volume with its data. It now demands a live one that its holder opens.
- `a_restart_does_not_forget_who_holds_a_refuted_deletion` has the announcement confirmed first, so that the same three servers get the deletion. Its assertions are the same.
- `a_volume_whose_deletion_is_undone_has_all_its_data` checks that its two servers have the announcement, where they had the deletion.
- `hostile_schedules` counts a volume as deleted from the admin's request on, and no longer excuses N700's stall.

**Cost.**
- A deletion takes one more round of reports and one more sync. A host that ignores the end of its attachment is fenced only after the first round, and not at all while one of the volume's groups has fewer than 3f+1 members up.
- A recovery gives up every deletion that is only announced.
- The database has one more table, and is format 7. The control protocol is version 7, since a stuck server must save announcements too. No record has changed its layout.

**Attempts that failed.** To keep the data of a deletion from before a recovery left it unreadable. To obey a deletion only if m+f members showed it left confirmed ones pending, and one move then undid them.
