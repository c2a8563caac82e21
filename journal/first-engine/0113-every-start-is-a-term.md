# 0113. L13: an old copy of the manager passed, so every start now begins a term

**How it showed.** After a power cut, a manager on an old copy gave a volume's id to another volume, and never noticed. Another did not know of a sharer, so `volume detach` left that writing.
A third lacked only changes that no server had heard of, and gave two hosts exclusive grants for one generation.

**Cause.** Servers kept the manager's revision only in memory. An old copy that passed the check went on with the same counters, and so soon hid the evidence. And no check can show what no server knows.

**Fix.** Every start is taken for one on an old copy, and begins a term. This is the first phase of Paxos, with the term as the ballot.

- The 64-bit counters leap at the start, and hold the term's number in their upper half. The manager remembers which revisions it has leapt over, and a true record with one of those begins a recovery, however late.
- Epochs and generations leap at their next step, by 2,048 for each term since they last moved. A constant leap would not do: the lost value may itself be the result of a leap.
- A server saves the proof of the term before it shows it, in place, so that a full disk is no obstacle. A group counts as up to date once m members have shown it.
- A lost record of a volume may turn up after the manager has signed a later one. The manager then signs a third, with the larger size and the higher fences. A server is sent no records until it has shown its own.
- A revocation that is relearned late is older than some that servers have. So the manager now sends all revocations once on each link, and does not go by the newest that a server shows.

The other cure was to hold each grant back until servers have confirmed its revision. It was not built. It delays every opening, and does nothing about a record that only a liar holds.

**Tests.** `control_plane.py old-copy-reuses-id` and `old-copy-forgets-writer`. `an_old_copy_that_no_server_can_tell_makes_no_second_holder_of_a_generation` and its neighbours in `tests/recovery.rs`.
`hostile_schedules` plays 40 seeds in each of two modes, and says how to play more. Its servers now keep their proof across a restart, as real ones do. Before lost records of volumes were merged, 1 of its 3,000 seeds in mode 99 shrank a volume.

With the fix, 5,000 seeds pass in each of the modes 67 and 99.

**Deletions.** A lost deletion that turns up after the manager has signed a later record of the volume is not obeyed, since that would destroy what has been written meanwhile. But the servers that had it had
discarded the data of a volume that was live again. So a deletion now takes two records.

- The first fences every grant, and frees the name. Members go on keeping and repairing the data.
- The second lets them discard it. The manager signs that once m+f members of each of the volume's groups have reported the first. Any m members then include a correct one that has it.
- A server that the admin has removed by force counts among the m+f, but [3f+1 must really have it](0541-a-forced-removal-and-a-deletion.md).

`a_volume_whose_deletion_is_undone_has_all_its_data` and `a_deleted_volume_is_discarded_once_enough_members_have_heard_or_are_gone_for_good` failed without this. The members' part is in the story
`a_deletion_that_may_yet_be_undone_fences_every_grant_and_keeps_the_data`, with the mutant `deletions_discard_at_once`.

Such a volume was still back, though `volume delete` had succeeded. So the command now [waits until its deletion is confirmed](0540-acknowledged-before-it-was-safe.md), and only a deletion that was never acknowledged can be undone.

**Tests that changed.**
- The servers of the manager's own tests learn their ids from the manager, since those leap too. The check that an epoch's first step after a recovery is a leap now applies to every term.
- `a_deleted_volume_is_fenced_even_at_a_server_that_was_away_and_its_id_is_not_reused` asks for a higher id, and no longer for the id 2.
- The servers of `generations_rise_across_a_restart` and of the simulator show the proof. The simulator's also keep the promise, until they restart.

**Cost.**
- A start takes one more exchange with the servers, and a synced write at each. The first servers to report are no longer kept waiting for their records while the rest reconnect. Neither was measured at scale.
- Each server writes and syncs one page for each new revision that it hears of, on the heartbeat's thread. If it cannot, it does not count towards m.
- Ids, epochs and generations are large after a restart. Those with 32 bits last for about two million starts, and a recovery counts as 64.
- Ending an attachment from an earlier term moves its fence, even if it was never opened.
- A deleted volume's space comes back up to half a second later, and not at all while one of its groups has more than f members away. A volume's record has one more byte.
- The formats of the proof, of the manager's commands and of its database have changed, and servers have a new file, `revision`.
