# 1100. Changed tests, and their second reader

A test may be replaced only by one as strict, and somebody else must check that. A second reader, who had written none of them, went through every change to an existing test, check, liar, mutant or script since `a51b7dc`.
Changes that only follow a new field or name are left out, and so are the pinned bytes of formats whose version has risen. So are expected failures that now pass unchanged.

## Looser without need, and put back

All of these pass in their strict form, so none had hidden a bug.

| test | what had changed | now |
|---|---|---|
| the audit's `abuse` | After a failure, 20 s for all reads of the full disks became 20 s for each 32 MiB. | 20 s for all. It passed its one run, with the seed that had failed. That failure stays unexplained. |
| `pending_budget::`, two tests | The victim's write had 60 s, and then the connection's 180 s. | Both writes have 60 s. The new demands stay: no manager, and no new generation. |
| `a_new_holder_reads_beside_2f_dead_members` | The read had 30 s, and then ten minutes. | 30 s |
| `m_members_serve_a_spared_reader_while_the_close_is_stuck` | The read had 30 s, and then 60. | 30 s |
| their cases at 8+4 | They came after those at 4+2 in one expected failure, and so were never played. | Each is an expected failure of its own. |
| the seeds of N761, N762 and N763 | Their tests were deleted when the bugs were fixed. | They are replayed, and must pass. Their schedules have changed, so the aimed tests are what keeps those bugs out. |
| the two expected failures of writes that wait for each other (H5) | They pass on disks that lend. Nothing played them on the disks that they had had. | Each has a twin without loans, which is expected to fail. |
| forged tags, of the simulator and of the lie `forged-tags` | They named a false start, and since N890 were refused for that even if no MAC was checked. | They name the true start: see below. |
| `a_version_is_adopted_only_if_2f_plus_1_peers_have_committed_it` | It named the quorum itself. | It takes that from the code again. |
| the tests of an old file of cells, at one or two writes | They had demanded that the block is lost. In `old_cells::` a dropped summary was enough. | The block must be lost, in a whole file and in a range. A range must also keep its summary. |

**The forged tags.** With the check of MACs taken out of the product, no story failed, and none of 3,000 seeds. Now 5 of those seeds do, and so does the new `a_member_counts_no_tag_with_a_false_mac`. The lie `forged-tags` was not tried in that way.

## Looser, as a recorded cost

| test | change | what still asserts the old promise |
|---|---|---|
| the two stories of early reads above, `restart_beside_2f_dead.py`, `close_beside_2f_dead.py`, `stuck_collection.py` | They pass only where m is above 4f. | Themselves, as expected failures ([N643](0643-a-former-liars-hidden-piece.md)). |
| `a_new_holder_answers_nothing_until_the_old_one_is_fenced` | It is played at 8+2. | `a_new_holder_reads_from_m_members_at_4_plus_2`, which asserts all the rest too, and waits 30 s for that read |
| `nor_does_it_appear_over_an_early_read`, `a_piece_that_its_sender_has_lost_brings_no_dead_write_back` | The first read may wait until the network heals. Both reads are judged as before, and the second story asserts more. | Those of N643. |
| `a_volume_is_opened_while_the_second_of_two_dead_servers_is_being_rebuilt`, `a_superseded_source_takes_the_place_of_a_dead_member_and_writes_go_on` | The story makes the sources dormant. It asserts the manager's condition for that, and `dead_sources.py` is unchanged. | `a_volume_is_opened_beside_a_dead_member_while_a_dead_server_is_being_replaced` |
| `nor_one_that_the_successor_gets_after_the_close` | It waits for the lists, and not for the close, since the source now lists the block. That was only its set-up. | Nothing needs to. |
| `commits_at_sources::`, `forgotten_record::` and `claim_beside_dormant_sources`, beside three sources | The first read is left out. The last must still return the old value. | `a_block_is_read_beside_three_successors_with_placeholders` ([N802](0801-a-former-liar-that-does-not-restart.md)) |
| the two stories of [N971](0971-a-commit-that-a-former-liar-has-hidden.md), which now pass | The first read may wait until the network heals. Both reads are judged as before. | `a_volume_is_opened_beside_a_dead_member_and_an_overdue_one`, which the second reader has added |
| the store's counts of space in `crashes::` and `harsh::` | They leave out each file's two pages of stamps ([N1061](1061-an-old-file-of-cells.md)), and are exact for the rest. | Nothing. Those 8 KiB are never freed. |
| `generations_rise_across_a_restart` | Its scripted servers show their promises three times, as N1043's rule needs. Its assertions are the same. | Nothing needs to: real servers repeat their reports. |
| `a_token_lets_one_key_in_for_a_while_and_no_other`, `a_revoked_admin_loses_its_open_connection_and_its_tokens` | The manager's key vouches for the admin after a restart without servers. | Nothing can, since [S2's test](0132-a-manager-without-its-database.md) demands the opposite in the same state. INSTALL names the step. |

## Looser, since the test was wrong

| test | why it was wrong |
|---|---|
| `check_closed_block` ([0832](0832-a-quarantined-piece-that-came-back.md)) | It counted quarantined pieces, which no member serves until it has committed their version or stored it anew. The failing seed was not kept, and 10,000 seeds pass with the old form too, so this rests on reading. |
| the simulator's check of holders ([N1022](1022-a-loss-that-was-judged-within-the-bound.md)) | It took an unconfirmed server for correct, which SAFETY's bound does not. It now excuses a loss only beside f other faults, in a run that has chosen that, and for a version that this server has lost its tag for. |
| the audit's `managers` | It gave a command before any manager had a port. MANAGER promises a wait only while some manager answers. |
| `a_lost_deletion_that_too_few_members_lack_destroys_nothing` | It demanded "not in force" of a manager that had heard no server. It now demands that later, and that the holder opens the volume. |
| `nor_if_a_holder_was_rolled_back_before_the_others_had_the_write` | Its set-up needed the writer to count a tag from before a restart, which was N891. Its assertions are the same. |
| `successive_losses.py`, and the check's `turns` and `turns_staged` | They waited for `ok` beside a dead gateway, which was T2. They wait for the groups instead, which is no later. |
| two tests of the manager's `closing::` and `status::` | Their gateway never watched, and they demanded `ok`, which was T2. |
| `limit_after_a_restore.py`, `fence_is_a_pause.py`, the check's `full_restart` | These are new, and were corrected soon after. The first waited for a close without servers, and the second slept where it now waits. The third demanded no fence, and now demands that no guest notices one, under a load besides. |

## As strict, or stricter

| test | verdict |
|---|---|
| the excuse for stranded groups ([0830](0830-moves-beyond-the-bound.md)) | As strict. It needs a move beyond the bound, and more than f faults at the stall itself. 5 of 2,000 runs used it. Those with a move within the bound fell from about 735 to 684. |
| the liars' tags, votes and notices in the simulator, `hostile.rs`, `retired_key` and the lie `forget` | As strict: they name the start that counts. Under the 24 mutants that seeds had to catch, the first 600 seeds failed 1,006 times at `a51b7dc`, and 988 times after those changes. |
| the measurement of intake | As strict. It asserts nothing. |
| the mutants `small_floor`, `no_catch_up` and `catches_up_from_too_few` | As strict. A story catches each. None of 3,000 seeds does, and none did at `a51b7dc`. |
| the mutants `no_read_repair`, `no_reconstruction`, `answers_outlive_disks` and `lost_means_unwritten` | As strict. A story is named for each. At most 1 of 600 seeds caught any of them, at `a51b7dc` too. |
| the mutants `m_lists`, `lists_need_no_handover`, `spared_reads_ignore_later_fences` and `spared_reads_need_no_fence` | As strict. New stories catch them, and the old stories stay. |
| `stale_sources::`, `forgotten_record::`, `only_m_members::`, `unlisted_commit::` | Stricter. The old schedules stay, and are played with a former liar too. |
| `late_adoption::`, `close_beside_a_stand_in::` | Stricter, by one assertion each. |
| the stories `without_loans`, and the store's `TINY` and `TIGHT` | As strict. They have the disks that they had, and twins have loans. |
| `cleared_starts::` and its three mutants | They came and went with their rule ([N930](0930-a-false-first-start.md)). |
| the check of dead writes, and `hide_and_reform` | Stricter: both are new. |
| `hostile_schedules` | Stricter. It has more checks and no excuse for N700. Only its new mode counts a volume as in use later. |
| `the_data_of_a_deletion_in_doubt_is_kept_until_the_admin_deletes_it_again` | Stricter: the holder must open the volume. |
| `a_restart_does_not_forget_who_holds_a_refuted_deletion` | Stricter: no server may discard. |
| `a_volume_whose_deletion_is_undone_has_all_its_data` | As strict. Only its set-up names the announcement, and `deletions::` undoes signed deletions. |
| `half_handshakes::` | Stricter. The old size of a crowd is still played, beside the new one. |
| the unit tests of `incarnation` and `rejoin` | As strict, with nonces. |
| `the_129th_reader_is_spared` | Stricter now. Its expected failure had also matched 11 or 21 waiting readers. |
| `a_directory_that_becomes_a_link_leads_no_walk_out_of_its_tree` | Stricter: it has a link from the start. |
| the check's `lost_commands` | Stricter: a command that failed must have had no effect. |
| `FaultyPath`, `cuts.py`, `rig.py`, the store's fake disk, and the scripts with new variants | As strict. What is new is off unless it is asked for. |
| `a_key_that_a_recovery_has_retired_is_not_confirmed_by_that` | As strict. It calls the check that the request would. |
| two tests of garbage in `closing::` ([N1047](1047-a-test-counted-old-reports.md)) | Stricter. They only make sure that their fault happens. |
| `over_quota_at_one_server::` | Stricter. The old liar stays, beside a new one. |
| the liars' lists, and the mutant `liars_become_no_sources` ([N1010](1010-two-liars-that-confirm-in-turn.md)) | As strict. A list that names no start is never doubtful, which is the best lie. The mutant's old story stays. |
| the store's `rot::` and `cold::` | As strict. They hit the same cells, which now lie behind the stamps. A file that is cut short keeps its stamps, so its length alone must give it away. |
| the tests of an old file of cells | Stricter. The old cases are played on the whole file, and on all of it but the stamps. One check was put back: see above. |
| the store's pinned bytes, at `slots-8` | Stricter, by the stamp and an allocation's offset. The sums of a frame and a checkpoint changed, since each has one more entry. Those of slots and batches did not. |
| the closer of `hostile.rs` | As strict. It makes the call that the product's closer makes. |
| the check of epochs in the manager's `world.rs` | As strict. It counts a change of key as a step too, and is still exact. A third reader saw it catch a new key without a new epoch, which the old form let pass. But it let a new key skip its term's leap, and no test of the manager noticed. It now demands that leap, as does the new `the_first_change_of_a_members_key_in_a_term_makes_the_epoch_leap`. |

## The last changes

Another reader, who had written none of them either, read the changes after `51d51bf`.

| test | verdict |
|---|---|
| `old_cells::`, at one or two writes | Stricter. Both tests gained an assertion, and lost none. |
| `confirm_restarts_in_turn` | As strict. With two liars it plays the old schedule, step for step. `lists_need_no_comparison` and `heard_sources_hide_no_commit` are still caught. |
| `plant_in_a_hole` | As strict. It has a second spare, which the old stories give no shard. `older_inherited_ranks_are_not_reported` is still caught. |
| `check_group`, in the manager's `world.rs` | Stricter: a new key must leap too. It would raise a false alarm if one position got a new key and a new member in the same turn, which no test plays. |
| `no_seed_that_has_stalled_stalls_again` | As strict. Its body has moved into `replay`. |

That reader also agrees with the verdicts above on N1022's check of holders, `a_new_holder_answers_nothing_until_the_old_one_is_fenced` (`take_over_from_m_members`), `stuck_collection.py` and `generations_rise_across_a_restart`.
N1022's excuse goes by the tag's position, so a predecessor's tag counts too. It still takes more than f faults at once.

## The changes of N1140

A reader who had not written [that fix](1140-a-departed-write-that-waits-for-room.md) read its changes.

| test | verdict |
|---|---|
| `hang_up_on_full_disks.py` | Stricter. It is no longer expected to fail, and its workload and its 15 s are the same. It also checks that nothing lands late, and has the variant `half-closed`. |
| the gateway's `fence_tests::` | As strict. The old tests still have a direct path, and one of them only imports a name that it had spelt out. |
| the simulator's hosts | As strict. They pass over the new event, and stop a write's wait only when a story asks for that. |

## The changes of N1141 to N1143

A reader who had written none of those fixes read their changes.

| test | verdict |
|---|---|
| the harness of the gateway's `fence_tests::` | As strict. The old tests keep their Unix sockets and their assertions. For them the clock is never put ahead, and the wait for TCP's bytes is passed over. |
| `FakeSocket` in the gateway's `disconnects::` | As strict. It is never full, so each old test takes the path that it took before. N1143's own test has a real socket that is full. |

## The changes for N1160

A reader who had not written [that fix](1160-a-counter-came-round.md) read its changes of tests, and ran a mutant where a test could have lost its power.

| test | verdict |
|---|---|
| `nor_one_that_is_three_writes_old` and `nor_a_whole_file_that_goes_back_under_a_running_store` | Stricter. Their bodies are unchanged, and they must now pass. |
| `an_old_file_of_cells_costs_the_summaries_of_its_extents_and_nothing_else` | Stricter. The block must be lost after any number of writes. |
| the four tests that now call `assert_the_stamps_have_told` | Stricter. They keep the old check, and add one. All four fail if a start keeps the summaries, and N1071's fails if a move does not log their loss. |
| the tests of outdated saved pages, in `crashes.rs` | As strict. Only comments changed. They still fail if a page ignores later records, or the mark of its frame. |
| the store's pinned bytes | As strict. The four sums changed whose layouts did, and the stamp's did not. The name `slots-8` may stay, since the last published commit, `a51b7dc`, has an older one. |
| `a_server_with_an_old_file_of_cells_catches_up_before_it_is_in_sync` | As strict. Only its comment changed. No mutant was run against it. |

## The changes for N1162

A reader who had not written [that fix](1162-a-ballast-that-is-too-small.md) read the two tests whose disk went from 256 MiB to 64. Both need a store that stops, and the larger one no longer does.

| test | verdict |
|---|---|
| `overwrites_go_on_in_a_ballast_that_is_smaller_than_a_cell` | As strict now. Its old case must pass in `the_ballast_has_room_for_the_largest_cell_to_move`, with the same rounds and the same check of every block. That had left out the check that the catalog is not refused, which `that_room_outlasts_a_power_cut_and_a_deletion` puts back. |
| `a_deletion_or_new_room_ends_those_stalls_even_after_a_power_cut` | As strict now. The stall for a move is still played, at 64 MiB. But nothing played the power cut and the deletion at 256 MiB any more. The same new test does, and gives the store no new room. It fails without the fix. |

## The changes of N1051 and N1054

A reader who had written neither fix read these.

| test | verdict |
|---|---|
| `name_used_again.py late` | Stricter: the old volume must lose its name. The gateway then gets the same two volumes as before, and the script still fails if N1041's fix is taken out. It repeated its new `rename` until that worked, which hid [N1152](1152-a-rename-just-after-resume.md). It now runs it once. |
| `hostile_schedules` | Stricter, by a mode and a check. The old modes draw the same random numbers and names. The new check knew nothing of [N1153](1153-a-name-turned-to-a-lost-volume.md)'s rule, and would have called that a failure. None of 700 more seeds of the new mode met that case. It knows the rule now: see below. |
| `check_group`, in the manager's `world.rs` | Stricter, by one assertion. |
| the two expected failures of N1051 and N1054 | Stricter. They pass with their old schedules, and each demands more at its end. |
| the pinned bytes of records and rows | As strict. Each new field has a value of its own in them, and the signatures' domains have changed. |

**A combination that CI does not play.** With `MODE=995`, which adds the new mode to `HANDS_ROUND`, seed 2038 of 700 fails with "an epoch fell". Four servers hold a lost move, but two of them are sources of its record, and only two are its members.
So that move has had no effect, and may be undone. The check's excuse counts every server that holds the record. It was changed [later](#the-changes-of-1220).

## The changes of N1152 to N1154

A reader who had written none of those fixes read these.

| test | verdict |
|---|---|
| `name_used_again.py late` | Stricter, by reading. Its `rename` had been repeated until it printed no error, and must now succeed at once. Nothing else changed. |
| seed 2038 of `MODE=995` | A false alarm, as said above. The lost record is with servers 3 and 7, which are its members, and with 4 and 8, which are its sources. Even with the liar that is three members, where a read or a write needs at least four. The other four members hold the earlier epoch, and have promised a later term. |

That reader then changed the search's check of names, whose verdict is in the next section. It now lets a name stay with a volume whose record has the naming of an attachment, against those volumes alone that were made before that attachment.
If that naming is lost, the check is as it was. No random number is drawn differently. `the_search_lets_a_name_stay_with_a_volume_that_was_attached_by_it` plays the case, and fails with the old check.

## The changes of N1130 and N1155

A reader who had written neither read these.

| test | verdict |
|---|---|
| `replay`, in `first_seeds.rs` | As strict. It takes the code as an argument, and the old seeds still run at 4+2. |
| the check of names in `hostile_schedules` | Looser, since it rejected N1153's rule. It excuses only a naming that an attachment has renewed, and only against volumes that were made before that. The random draws are the same. |

## The changes for N1161

A reader who had not written [that fix](1165-a-store-that-has-gone-back.md) read its changes of tests.

| test | verdict |
|---|---|
| `nor_a_slot_of_a_write_that_the_store_has_forgotten` | Stricter. Its body is unchanged, and it must now pass. |
| the two searches for an exact prefix, in `harsh.rs` | Stricter. Their seeds and workload are the same, and they gain one assertion. Both fail at it if a stamp that names the journal's very end raises the alarm. |
| the store's pinned bytes | As strict. The samples gain the new entry, delta and fields. Only the sums of frames, checkpoints and stamps changed. |
| `so_they_do_in_a_ballast_that_is_smaller_than_a_cell` | New, and expected to fail. It asserts the promise. It accepts any wait that does not end, but the same story must pass on a disk of 128 MiB. |

## The change for N1167

A reader who had not written [that fix](1167-a-torn-frame-erased-the-gap.md) read its change of a test.

| test | verdict |
|---|---|
| `a_gap_in_the_journal_tells_as_much_as_a_stamp` | As strict. Its steps moved into `with_a_gap` word for word, and its check is the same. It still fails if a gap raises no alarm. |

That reader then moved the first half of `even_after_a_torn_frame_has_erased_it` into `after_a_torn_frame`, with the same steps and checks. Another reader found it as strict.

## The undoing of N1210's fix

A reader who had not written it accepted these. `a_running_store_that_keeps_finding_losses_looks_for_the_rest_at_once` is now expected to fail, with the same workload and limit, and accepts only that failure. Three tests of the undone pass
were deleted, and no promise rested on them.

## Two expected failures that accepted too much

A reader who had not written them accepted both: each only turns an outcome that was accepted into a failure.

| test | what has changed |
|---|---|
| `reconnect_behind_proxy.py` | It took any other first four bytes for the departed client's write. It now reads the whole block, which must be one of the two writes. |
| `restart_beside_2f_dead.py` | It took a read that got an error for one that hung. Such an error now fails it. |

## Bounds on two loops

| test | change |
|---|---|
| `Guest::send` in the gateway's `fence_tests::`, and `a_client_that_answers_again_after_its_write_was_unwanted_is_hung_up_on_at_once` | Each had a loop without a bound, and now fails after two minutes instead of hanging. The steps and assertions are the same. |

A reader who had not written them accepted both. Each new condition is the exact negation of the old loop's, the calls come in the same order, and the bound can only turn a hang into a failure. No other existing test was changed with them.

## Reports that are held up

| test | change |
|---|---|
| `hostile_schedules` | It has one more mode, `DELAYS_REPORTS`, for [N1284](1284-a-report-that-was-given-up.md). The old modes draw the same random numbers and have the same checks. |

A reader who had not written it found it as strict. Without the mode's bit no number is drawn and no report is held, so each new branch does what the old code did. The new mode has every check of the old ones.
It does not notice if N1284's fix is taken out, and three seeds outside the default range fail in it ([the entry](1284-a-report-that-was-given-up.md)).

## Floods that look like the guest

A reader who had not written it found it stricter.

| test | change |
|---|---|
| `connection_flood.py` | It has the new options `same` and `wide`, for [N1321](1321-a-flood-that-looks-like-the-guest.md). The old cases have the same addresses and steps. An error reply to the guest's write now fails an assertion, and no longer counts as the defect. |

## The changes for N1200, N1210 and N1240

| test | change |
|---|---|
| `Rig::scrub`, which many of the store's tests call | Its clock stood still. Once the disk has failed a read, the clock now moves, since a retry waits for it. |
| `a_damaged_store_starts_without_the_file_that_names_its_format`, `a_running_store_that_keeps_finding_losses_looks_for_the_rest_at_once` and `losses_end_soon_on_a_file_system_that_another_program_has_filled` | Their bodies are unchanged, and they must now pass. |
| the three tests that went with N1210's first fix | They are back with the same bodies. `the_pass_for_losses_begins_once_the_file_system_has_room` is now named `one_pass_finds_all_losses_on_a_file_system_that_was_full_for_a_while`. |

A reader who had not written these accepted them. The clock of `Rig::scrub` still stands in every test without a read error, and the others assert what they did before. The three tests that must now pass lost only their
`should_panic`, and the three that are back match those at `16006cf`. Since the pass now begins without room too, `a_store_that_is_full_by_its_own_sums_has_room_for_that_pass` shows only that it ends there.
Of the checks that read a scrub's count, N1241 makes those that expect none stricter. Those that expect some could now pass on earlier damage. In `full_and_forgetful` the server has just started, so it has none. The other is changed below.

That reader changed two more.

| test | change |
|---|---|
| the audit's story `rot` | It orders a scrub before it flips the bits. Without that, the data [could still be in the journal](1210-losses-that-were-found-one-by-one.md#the-second-fix), so that there was no rot to find, and earlier damage could count as this rot. The flips and both claims are unchanged. |
| `a_commit_during_failed_reads_keeps_its_spilled_piece` | Its body is unchanged, and it must now pass. |

A third reader accepted both. The added scrub comes before the fault, and the claim can now be met only by this rot.

## The changes for N1201, N1145 and N1080

A reader who had not written these fixes read their changes of tests.

| test | verdict |
|---|---|
| `nor_does_one_that_has_passed_a_client_that_could_not_be_probed` | Stricter. Its body is unchanged, and it must now pass. |
| `a_write_is_unwanted_though_its_host_has_died_with_no_byte_left_for_a_probe` | Stricter, and it must now pass. Its fake host answers keep-alives for 30 s and then ignores them; the old fake could not tell a dead host from a live one. The overlapping read now stays waiting, since a dropped request is no waiter after N1201's fix. It fails if keep-alives are ignored, if a live host counts as silent, and if the read passes. |
| `restore_without_a_volumes_servers.py namesake` | Stricter. The script is unchanged, and it must now pass. |
| the fixture `Gateway::with_path`, in `fence_tests.rs` | As strict. Its body moved into `with_budget`, and every earlier test gets the same budget as before. |
| the fixture `FakeSocket`, in `disconnects.rs` | As strict. Its host answers keep-alives unless a test says otherwise, so no earlier test passes through the new rule. |

## The change for N1264

The fixture `FakeSocket`, in `disconnects.rs`, now counts the keep-alives that are asked for. No test's body has changed.

A reader who had not written it found the fixture as strict: no answer of the fake socket depends on the count. But the fix had made two earlier tests weaker, since keep-alives now count only after 16 s of refusals.
That reader changed those two and the new reproducer. A third reader accepted the changes. The first two are stricter. The third lengthens a wait in a new script, for a delay that is TCP's own, and what the script asserts is the connection's survival.

| test | change |
|---|---|
| `a_write_is_unwanted_though_its_host_has_died_with_no_byte_left_for_a_probe` | Its host answers for 40 s, where it was 30 s. It had ceased to fail if a live host counts as silent, and so had every other unit test. It fails on that again. |
| `a_client_that_can_be_probed_is_not_judged_by_its_keepalives` | It makes its check in four turns, 10 s apart, where it was one. It had ceased to fail without N1262's fix, and does so again. |
| `long_cut.py` | It waits 180 s for a reply, where it was 60 s. If the cut catches a reply on its way, as it can on a busy machine, TCP sends that again about 100 s after the cut. A copy that forced this failed with 60 s and passed with 180 s. A lost connection is reset at once, so the script still fails without N1264's fix. |

## The changes of 1220

[The fix](1220-a-name-waits-for-its-last-volume.md) forbids the way in which these tests got two volumes of one name. `use_name_again` now gets them from two managers, of which the second never knew the old volume.

| test | change |
|---|---|
| `World::create`, `rename_to_v`, and the search's `create` and `rename` | They ask again while the name is not free, as the command does. Six tests in `grants::`, `late_requests::` and `recovery::` pass through that wait with their bodies unchanged. The schedules of `REUSES_NAMES` differ from the first wait on. |
| `a_name_does_not_mean_the_older_volume_while_the_newer_ones_servers_are_away` | It must now pass. The early `create` must be refused, and the last assertion is the same after a later one. |
| `a_name_in_use_does_not_turn_to_a_lost_volume_of_a_higher_term` and `a_name_in_use_does_not_turn_to_a_lost_volume_after_a_restart` | The new set-up, and the same assertions. The second must now pass. |
| `a_name_that_was_used_again_never_returns_to_the_older_volume`, `a_name_stays_with_the_volume_that_was_attached_by_it_since`, `a_name_does_not_return_to_the_volume_that_had_it_before_a_rename`, `an_old_grant_takes_no_name_that_the_admin_has_given_since`, `a_deletion_is_not_confirmed_while_an_older_volume_of_that_name_can_come_back`, `a_volume_that_another_history_has_kept_does_not_take_the_name_of_its_successor`, `the_search_lets_a_name_stay_with_a_volume_that_was_attached_by_it` | A set-up with two managers, and the same assertions. |
| `a_restore_gives_a_name_to_the_last_volume_that_had_it`, `a_restore_gives_a_name_to_its_last_volume_though_the_host_calls_late` | The old volume's deletion is now confirmed in every case. They no longer demand that a grant restores the name beside a live namesake, which the fix forbids. |
| `a_record_that_comes_late_takes_a_name_only_from_an_earlier_volume`, `an_attachment_under_no_name_takes_none` | The new set-up. For the same reason the admin deletes the old volume before the last proof. The assertions are the same. |
| the check of names in `hostile_schedules` | It already excused a later volume that was renamed. It now also excuses one whose record has given the name up, as in seed 1015 of `MODE=611`. A new check demands that every namesake of a new volume is deleted on the disks of 2f+1 correct members. |
| the check "an epoch fell" in `hostile_schedules` | A lost record's sources no longer count among the m servers that give it effect. Seed 2038 of `MODE=995` failed before this change and passed after it, before the schedules changed. `the_search_lets_a_move_be_undone_that_too_few_members_hold` plays that seed, and builds its case by hand, since none of 10,200 seeds now meets it. A second test shows that the check still fails if m members hold the record. |
| `name_used_again.py` | It deletes with `--wait 0`, so the `create` must wait by itself. With `late`, that `create` must be refused, and a manager on an earlier back-up makes the second volume. The demands at its end are the same. |

A reader who had not written them gave these verdicts.

| test | verdict |
|---|---|
| the helpers that ask again, the tests with a new set-up and the same assertions, and `name_used_again.py` | As strict. Their old set-ups need a `create` that is now refused, and a test demands that refusal. |
| the two tests of restores, and the two in which the admin deletes the old volume first | They demand less: no grant restores a name beside a live namesake. That is the second rule itself, without which `a_name_in_use_does_not_turn_to_a_lost_volume_after_a_restart` fails. The name then means nothing, which is no wrong answer. The README now says so under N1221. Accepted. |
| the check of names | It was looser than it had to be. The new excuse now holds only while the manager may not sign, and so attaches nothing. 3,250 schedules that use names again pass so. |
| the check "an epoch fell" | The old check was wrong, as an earlier reader had found: a source that is no member is in no quorum of the lost epoch. The limit is still m, and a test pins each side of it. Accepted. |

That reader made these changes for [N1222](1222-a-rename-that-was-half-done.md).

| test | change |
|---|---|
| `a_volume_is_renamed_only_when_its_record_may_be_signed` | Its last `rename` asks again, as the command does. The two refusals are the same. |
| `nor_if_the_older_volume_was_renamed` | The `rename` beside absent servers must now be refused. The rest is the same. |
| `a_grant_takes_no_name_from_a_volume_that_is_giving_up_its_last` | Deleted, since no volume has a name while it gives up its last. |

A reader who had not written these accepted them. The first keeps both refusals and must still succeed. The second demands more, and fails if a `rename` succeeds at once. The deleted test needs a state that is now refused,
but nothing checked that no other path leads there. `hostile_schedules` now does: each name must be in its volume's record, and not given up. That check only adds a demand, and fails if a `rename` succeeds at once.

## The changes for N1165

[That fix](1230-every-cell-moves-after-a-start.md) moves each cell at its first write after a start. Some tests reopen a store only to set up a write in place. They now call `forgetting_its_start` on that store, and never on the one whose start is under test.

| test | change |
|---|---|
| the three expected failures of N1165 | They must now pass. |
| `forgotten_files`, `repairs_end` and `overwrites_and_trims_end_on_a_full_store_that_has_gone_back_and_leave_no_space_behind` in `went_back.rs`; `nor_a_slot_of_a_write_that_the_store_has_forgotten` | The history that is later forgotten calls it, so its writes are in place as before. |
| `a_move_for_a_counter_loses_nothing_and_leaves_no_slot_that_passes_later`, `nor_one_whose_frame_comes_again_in_another_history` | They call it, so the counter still runs out, and the page is still saved. |
| `a_cold_fragment_takes_one_read_and_so_does_a_cold_run_after_ageing` | It calls it, and keeps its limit. Without the call it fails, which is a cost of the fix. A new test has the limit that holds after a start. |
| the two searches for an exact prefix, in `harsh.rs` | They demanded that no cell must move after a start, and now demand that all must. |
| `nor_does_a_checkpoint_or_a_new_catalog_and_each_cell_moves_only_once`, now with `_for_a_start` | The placements must stay from the first write after the start on, and no longer from the start on. |
| `rot_in_a_stamp_or_a_failed_sync_makes_no_cell_move`, now `rot_in_a_stamp_or_a_failed_sync_loses_no_write` | It calls it, and no longer demands that no cell must move. |
| `even_after_a_torn_frame_has_erased_it` | It no longer demands that a later start moves no cell. |
| `no_crash_loses_a_write_after_a_gap_or_makes_the_store_forget_the_gap` | Its two checks of the file `gap` went with that file. |

A reader who had not written these accepted all but one. What the tests no longer demand is that a start moves no cell, which the fix gives up on purpose, and that the file `gap` exists. The cold run keeps its limit of 1,032 reads
for a store that has not restarted, and the new limit is exactly one more read for each cell. The tests of forgotten slots fail without the moves.

The exception is `nor_one_whose_frame_comes_again_in_another_history`. It needed the call twice, and with one it passed even without the rule that it tests. So did three tests that had not been changed.
That reader made these changes for [N1232](1232-tests-that-the-moves-had-emptied.md):

| test | change |
|---|---|
| that one, and the three that use `outlives_lost_frames` | The store that writes the later history calls `forgetting_its_start`. |
| `outlives_faults` | The moves after a start do not count towards its ten. |
| `all_rot_is_found_by_a_scrub_or_a_read_and_costs_only_what_it_touched` | The first store calls it, so a running store repairs in place as before. |

A reader who had not written these accepted them. No assertion, limit or seed has changed. All four tests of saved pages fail when a start ignores the marks, and the start that they test does not call `forgetting_its_start`.
`outlives_faults` counts fewer moves against the same limit, which is stricter. The test of rot still repairs with moves in the two cases of three that restart the store. N1231 changed no existing test.

## The changes for N1190 and N1191

A reader who had not written them read these.

| test | verdict |
|---|---|
| `also_if_the_leaver_had_not_made_its_handover`, and its twin with a quick leaver | As strict. It must now pass, within the same minute. After 5 s it plays the manager: it makes the source dormant and renews the holder's records, but only if the source says that it is overdue and five members lack nothing. The twin asserts that the source does not say so. That alone would not test the manager, but the new `the_manager_makes_an_overdue_source_dormant` does nothing by hand, and catches the mutant. |
| the two seeds of N1190 | Stricter. Their bodies are unchanged, and they must now pass. |
| the seed of N1191 | Its body is unchanged, and it must now pass. It passes through the wider excuse below, and not through a change of the product. The stall is beyond the bound, and the overwrite must end it. |
| the simulator's `check_disks` | Accepted, with one excuse narrowed. It judges every block that a server has committed, so it finds more losses within the bound. Beyond the bound it excuses a stall until such a block is overwritten, and the part that stalled must then pass. Such a block also excused every accusation of having invented a version, for the rest of the run, which was needlessly wide. |
| the simulator's reports, `Group::attach`, and the manager's `world.rs` | As strict. A report has the entries of overdue sources, as a real server's has. The rest is off unless a test asks for it. |

That reader then changed `check_accusation`. A destroyed block outside the plan now excuses only an accusation of a server that had the destroyed version committed. For the plan's blocks the excuse is as it was.

A third reader accepted the narrower `check_accusation`. For the plan's blocks it excuses what it did before. Beyond them it excuses only a server that has kept a version which more than f faults destroyed.

## The changes of 1310

[The journal](1310-the-search-with-a-careless-admin.md) has the reasons and the controls.

| test | what has changed |
|---|---|
| the check "a confirmed revocation is undone" in `hostile_schedules` | In modes with `FORCES` it excuses a manager that was forced on and has heard no group. A new check, in all modes, demands that a revoked key gets no new grant, but for a reader's or a sharer's from such a manager. |
| the check "an epoch fell" in `hostile_schedules` | Only a lost record's members count among the m servers that give it effect. Until now every holder but its sources did, also one that had left the group. |
| `undo_a_move`, which two tests use | It adds a ninth server, which the record does not name. |

A reader who had not written them gave these verdicts.

| test | verdict |
|---|---|
| the check "a confirmed revocation is undone" | The old check was wrong, since a manager that has heard no group cannot know of the revocation. The excuse was needlessly loose, for it also covered a revocation that the manager had been shown. It no longer does. Accepted so. |
| the new check of grants | Stricter, since there was none. Its excuse is narrowed in the same way. That the servers refuse such a grant has now been [played against real ones](1312-the-first-groups-helped-a-revoked-admin.md), for a reader and for a sharer. |
| the check "an epoch fell" | The old check was wrong: a server that the record does not name is in no quorum of its epoch. The limit is still m, a member counts under every key that it has had, and a test pins each side. Accepted. |
| `undo_a_move` | As strict. The two earlier tests name the same holders, and the ninth server is not among them. |

That reader also moved the first lines of `spy`, in `intruders.rs`, into `authorize`. It sends the same requests.

Another reader accepted those changes. Each excuse in `hostile_schedules` is the old one with one more condition, so whatever failed before still fails, and no random draw has changed. The condition reads the manager's own table of revocations,
so a forced manager that threw one away would be excused until it had heard a group, as it was before. `spy` sends the same frame on the same link, waits for the same response, and has the same checks.

## The fix of N1110 and N1112

| test | change, and why |
|---|---|
| `a_half_committed_write_does_not_come_back_after_two_moves_have_ended`, `nor_do_three_commits_that_were_hidden_in_turn` | They are no longer expected to fail. In the first, the close now lists the block, so the story waits for the lists and holds up the holder's reads until the moves have ended. |
| the other stories of `half_committed::` that call `escape`, `read_after_a_half_committed_write` and `hide_two_commits_in_turn` | They run without surveys, with the same steps and checks. A survey would list the write that they need a close to miss. |
| `one_lister_is_enough`, `a_version_that_is_pulled_and_committed_between_two_members_lists_is_found_by_the_second_round`, `a_commit_that_a_former_liar_has_hidden_brings_no_dead_write_back`, `nor_if_the_closer_has_not_heard_that_the_other_holders_were_dropped`, `a_half_committed_write_does_not_escape_a_close_after_two_moves`, `nor_with_every_member_heard_if_the_liar_is_later_correct` | They run both with surveys and without. With surveys alone, their mutants survived. |
| `nor_one_that_the_successor_gets_after_the_close` | It waits a second for the lists, and no longer a tenth, since two members wait for peers that they cannot reach. |
| `a_survey_beside_a_dead_member_needs_no_listing_of_an_extent_that_agrees` | Its counter of listings has moved into a function, unchanged. |
| six seeds in `first_seeds.rs` that are expected to fail | They run without surveys, which changed their schedules so that they passed. |

A reader who had not written them judged these as follows.

- **N1110's story is accepted.** Its checks are the same. Holding up the reads makes it harder, since the rewrite can no longer settle the block before the moves. Without surveys it still fails because the block has changed. N1112's story has the same steps as before.
- **The stories that ran only without surveys were too loose,** since they no longer tested the product. All now run both ways, with the same checks of what is read. With surveys, the close has two seconds where it had a tenth, since its members
  cannot compare and the block is rewritten. A successor without room then stays below that rewrite, and the story asserts so. Without surveys nothing has changed. A further reader's verdict is [below](#the-last-changes-for-the-surveys).
- **The six that run both ways are accepted.**
- **The wait of a second is accepted.** It is a step of the story and no promise. A survey that reaches no peer takes up to six ticks, and the story still asserts that the lists have come before the piece is given.
- **The four seeds of N1120 and N1130 showed nothing about the product.** They now also run with surveys, and must pass. N1120 still shows with surveys in `also_if_that_disk_is_from_before_a_move`, and N1130 in seed 702040485.
  The expected failures of N800, N802, N835, N972, N1111 and N1113 all run with surveys. The two seeds of N1190 and N1191 were not judged.

## The last changes for the surveys

A further reader accepted the stories in `half_committed::` that now run both with surveys and without. Without them they have the old steps and limits. With them the close gets 2 s, since a survey waits for peers that are cut off,
and the read must give the same answer. That reader also accepted the new check in `hostile_schedules` that each volume's name is in its record, which only adds a demand.

## A mutant that N1276 has widened

`full_records_need_no_handover` now also breaks the rule of [N1276](1276-three-sources-that-have-committed.md), since that rule stops its story too. A reader who had not written it found that looser:
the story is the same, but no story now shows that the older rule is needed by itself. That would take one which the new rule does not stop.

## The change of 1314

`new_servers_do_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume` was expected to fail, and must now pass. Its body is unchanged. A second reader accepted that.

## N1270

`a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one` is no longer expected to fail. Its steps and checks are the same. A second reader accepted that: it has only lost its `should_panic`.

## What the surveys had left without a verdict

A reader who had written none of it read these.

| test | verdict |
|---|---|
| the seeds 3700224328 (N1190) and 3700246457 (N1191), which ran only without surveys | Too loose, since they must now pass and said nothing of the product. All three seeds of those bugs now run both ways, which only adds demands. |
| `count_listings`, in `surveys::` | As strict. The counter is the same, and the test's limits are unchanged. |
| `read_after_a_move`, whose successor without room may be behind with surveys | Accepted. Without surveys its two assertions together are the old equality. With them it demands that the successor is behind exactly when it has no room, and the read is checked as before. |
| `read_after_a_half_committed_write`, which now runs both ways | As strict. Without surveys the close still has a tenth of a second. |

N1191 is beyond the bound and has no test that is expected to fail, so it has moved from the README's known issues to its limits.

A further reader accepted that the three seeds of N1190 and N1191 run both ways. Each test keeps its old call and seed, and gains one call. None is expected to fail, so a violation in either run fails it.

`a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one` had to pass while N1270 had a cure. A second reader found its steps and checks the same, and accepted that.
The cure was then undone, and the test is expected to fail again, exactly as before.

## N1350

The simulator's disk, in `lab/sim/src/disk.rs`, now keeps its records and pieces as runs. `check_disks` is unchanged, but `add_boundaries` now gives it the ends of those runs. They include every block that it gave before,
and also those where only a piece's bytes or a record's secret change. [N1350](1350-a-long-trim-exhausted-the-simulator.md) has the comparison of digests.

A reader who had not written it accepted the disk that keeps runs of blocks. Only its representation changes, and the digests of 2,041 seeds are the same.

## Two tests that later fixes overtook

| test | change |
|---|---|
| `name_used_again.py late` | Its set-up made a first volume while just six of twelve servers were heard, which [N1312's fix](1312-the-first-groups-helped-a-revoked-admin.md) refuses, so a run of the CI failed. It now has seven new servers instead of six. Its other steps, its limits and its assertions are the same. |
| the seed 5100001604 | It was pinned as an expected failure of N1130, and passes since N1331's fix. It must now pass. Three other seeds still show N1130. |

## N1333

The verdicts follow this list.

- `no_member_adopts_a_write_that_two_former_liars_have_kept_through_three_moves` keeps its steps, and must now pass. It asserts that servers 5 to 8 all keep the old version, where it asserted that not all give it up.
  It lets the last read wait. `the_old_value_is_read_after_three_moves_if_the_last_liar_restarts` asserts that this read ends, and is expected to fail (N1334).
- `none_does_if_only_one_of_them_has_committed_it` shares the stricter assertion, and must still read the old value.
- `a_member_that_has_missed_only_the_commit_catches_up_from_3f_peers` and the stories of N1331 have only had steps moved into functions.
- The two stories of N1336 have changed in the same way as the first two above. `the_old_value_is_read_after_two_drains_have_stranded_two_commits` asserts that the read ends, and is expected to fail.
- The seed 5100006425 was an expected failure of N1120, and must now pass. The seed 600009246 is still expected to fail, but with a call of host 26 instead of 25.
- `no_mixture_lets_a_write_escape_a_close` failed since N1331's fix, because no joining member at 8+4 adopted the write any more. Its 40 stories at 8+4 now also run with one more commit, and some of those must adopt. None of the old 40 may.

A reader who had written none of these changes read them, and the two of the section before.

| test | verdict |
|---|---|
| the stories of N1333 and N1336 | As strict, taken together. Each demands that no member gives up the old version, and that a read which ends returns it. That the read ends is asserted by an expected failure with the same steps. |
| their controls with one commit, and the steps that moved into functions | As strict. The controls must still read the old value. |
| `no_mixture_lets_a_write_escape_a_close` | Stricter. All 160 old stories are played with the same choices and checks. The demand that some adopt at 8+4 has moved to 40 new ones. |
| the seeds 5100006425 and 5100001604 | Stricter, since they must pass. That shows no cure of N1120 or N1130, whose other tests stay. The first fails as before under `adoption_ignores_moves`. |
| the seed 600009246 | As strict, and its trace still shows N1120. Beside the liar 4, server 1 gets a disk from before the end of a move, which destroys a block. It answers each of host 26's requests for that group's list with `TryAgain`, the liar is silent, and just four members list. |
| `name_used_again.py late` | As strict, by reading. The seventh server is only part of the set-up. The two volumes still share no server, and no limit or assertion has changed. |

## N1400 and N1420

- `Cluster.stop`, in `lab/audit/cluster.py`, waits until a process catches SIGTERM before it sends that signal ([N1400](1400-a-signal-before-its-handler.md)). No limit, workload, seed or assertion has changed.
- `cluster()`, in `end_to_end/attachments.rs`, waits until every gateway has given up the detached volume ([N1420](1420-a-test-opened-a-revoked-attachment.md)).

A reader who had written neither change read them, and ran both versions.

| test | verdict |
|---|---|
| `Cluster.stop` | It was wrong, and is as strict. No program can answer a signal that comes before its first instruction. The old code blamed the recorder in 3 runs of 3, and the new code in none. The exit status must still be 0, within the same time after the signal. A process that has died, never catches the signal, or fails on it is still blamed. |
| `cluster()` of `attachments::` | It was wrong, and is as strict. Nothing promises that a gateway has heard of a detach when the manager answers, and the tests then took the revoked attachment for the new one. The wait is in the set-up, comes before any attachment under test, and has the usual limit. It also demands that every gateway gives the name up. No takeover or revocation inside a test waits for more than it did. |

## N1422

- `a_manager_on_an_old_copy_finds_that_out_from_servers_that_have_all_restarted` repeats `manager resume --wait 0` until the refusal names the absent server ([N1422](1422-a-test-asked-too-early-for-a-name.md)). Every try must be refused.

A reader who had not written it finds it as strict. Every try must be refused, and one must name that server.

## N1401

[N1401](1401-set-ups-that-did-not-wait.md) only adds waits for conditions. No limit, workload, seed or assertion has changed.

- `Cluster.install`, in `lab/audit/cluster.py`, waits until all servers are up before it makes the volumes.
- `write_after_detach.py` and `control_plane.py can-stop-full` wait until a server that they restart is down, and then up.
- `Cluster.pause`, in `lab/reproducers/rig.py`, waits until the processes have stopped.
- `lab/audit/power/cuts.py` waits until each load has created its history.

A reader who had not written them finds all as strict. Each wait comes before the faults and the calls that are judged, and fails the test if its condition never holds.

## The two seeds of N1324

- In `hostile_schedules`, the loop of `settle` has moved into `try_to_settle`, which [two new tests](1413-attempts-on-six-small-fixes.md#the-two-seeds) call too. No step, limit, seed or assertion has changed.

## N1335

- `no_member_adopts_two_stranded_commits_before_it_has_heard_of_the_drop` keeps its steps, and must now pass. The stories of N1336 have only had steps moved into a function.
- `a_read_ends_if_a_peer_has_missed_a_commit` keeps its steps, and is now expected to fail (N1360). Its mutant `stand_in_seconds_nothing` is caught by `a_move_beside_2f_dead_members_stops_no_read` instead.
- `read_after_a_move` keeps its steps. With surveys, it now demands that the successor is behind also if server 3 has missed the rewrite, as it has in `nor_does_a_move`. The new `nor_does_a_successor_that_adopts_the_rewrite` lets server 3 catch up first, and demands the adoption as before.
- In `a_source_that_returns_takes_no_needed_piece_with_it` and `control_with_any_other_target`, the liar now reports the write until the joining member has adopted it, and only then falls silent. Their assertions are the same.
  Their old steps, without the assertion of an adoption, are `control_with_any_other_target_and_no_adoption`, which must pass, and `nor_if_the_liar_is_silent_from_the_start`, which is expected to fail (N1339).
  `nor_in_a_group_that_has_ended_a_move` has only had steps moved into a function.
- `no_mixture_lets_a_write_escape_a_close` now treats 4+2 as it did 8+4. None of its 120 old stories may adopt, and some of 120 new ones with one more commit must.
- The mutant `adopts_beside_dormant_sources` has gone with its rule. Its test is unchanged.

A reader who had written none of these changes read them, and ran the mutants that are named here.

| test | verdict |
|---|---|
| `no_member_adopts_two_stranded_commits_before_it_has_heard_of_the_drop` | Stricter, since it must pass. It fails under `adoption_awaits_the_drop`. |
| the steps that moved into functions | As strict. The steps and their order are the same. |
| `a_read_ends_if_a_peer_has_missed_a_commit` | Weaker, because the system is. The test was right, and now records the price N1360. It keeps its steps and its assertion, and accepts only that failure. `stand_in_seconds_nothing` still fails four other stories. |
| `read_after_a_move` | It had become looser than necessary, since it took what it expected of the successor from the state of server 3. Each story now says whether the successor adopts the rewrite. `nor_does_a_move` still fails under both its mutants. |
| `a_source_that_returns_takes_no_needed_piece_with_it` and its control | As strict in what they assert, but their steps are easier. The old steps are kept, and one of the two now records N1339. The attack still fails under `source_starts_empty`. That mutant named the whole module, where an expected failure that fails in another way would have caught it too, so it now names this test. |
| `no_mixture_lets_a_write_escape_a_close` | Stricter. All 200 old stories are played with the same choices and checks. It fails under `adoption_ignores_moves`. |
| the mutant `adopts_beside_dormant_sources` | Nothing is lost. Its test fails under `adoption_ignores_moves`. |

## The rest of N870, and N1243

- `so_it_is_by_a_manager_that_has_yet_to_hear_from_that_gateway` must now pass. Its gateway had a limit of one volume, which no real gateway can have, and with which the test would still fail. It now has the least real limit, 252, and as many volumes.
  The test also asserts that the takeover succeeds once the gateway names a higher limit. `a_takeover_by_a_full_gateway_is_refused` shares the set-up, and keeps its limit of one.
- `a_scrub_that_replaces_an_unfinished_one_reports_what_that_has_found` keeps its steps, and must now pass. It expects 12 findings where it expected 7, and got 6. The five other servers also have the first order,
  as it now asserts, and report its end after the second. So each of the six finds one piece in each of two scrubs.

A reader who had written neither change read both.

| test | verdict |
|---|---|
| `so_it_is_by_a_manager_that_has_yet_to_hear_from_that_gateway` | As strict for every gateway that can exist, and it must now pass. A gateway's least budget serves 252 volumes, which a test in the gateway ties to the manager's constant. It does not show that a gateway with room is [not refused](1385-a-takeover-just-after-a-start.md). |
| `a_takeover_by_a_full_gateway_is_refused` | As strict. Only the name and size of the other volume have changed. |
| `a_scrub_that_replaces_an_unfinished_one_reports_what_that_has_found` | Stricter. Twelve is right, since all six stand-ins report one piece at the end of each scrub. Seven would have demanded that five of those reports be dropped. |

## N1270, again

- `a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one` has lost its `should_panic` once more, and must pass. Its steps and checks are the same.
- The stories of N1331 have only had a range of servers made a parameter, with the same value. `nor_after_a_close_beside_a_full_member` has a new comment.

A reader who had written none of these changes read them.

| test | verdict |
|---|---|
| `a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one` | Stricter. Its steps are the same, and the read must now end with the written value. |
| the stories of N1331 | As strict. Every old caller still restarts servers 5 to 9, and no assertion has changed. |

A reader who had not written that change finds it as strict. `settle` takes the same steps in the same order for the same 100 rounds, draws no other random number, and fails with the same message in just the same case.
Only the two new tests call `try_to_settle` themselves. Each panics with its expected message only after its assertions and a whole `settle` have passed, and any other failure has another message.

## N1435 and N1436

- `nor_a_second_one_from_the_same_back_up` runs twice, with fixed seeds for its two starts in place of random ones. Its steps and assertions have not changed. Every other start in `World` still has a random seed.
- `nor_one_that_has_admitted_a_key_which_was_then_revoked` sends its revocation without a stamp. Since [N1436](1436-a-late-revocation-by-key.md) one with a stamp overtakes the late request, which would then not reach the rule of N1410. No assertion has changed.

A reader who had not written them finds both as strict. The first plays the same steps twice. The second would pass by the overtaking alone if it kept its stamp, and without it still tests N1410's rule.

## The changes of 1390 and 1391

- `a_first_volume_on_new_servers_does_not_help_a_revoked_admin` was expected to fail, and must now pass. Its body is unchanged.
- `untold_servers_do_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume` was expected to fail, and must now pass. Its steps have moved into a function, with the same numbers.
- The thief is now also in the manager's file in every test that uses `forget_a_thief` or `force_on_with_untold_servers`, in `a_liar_does_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume`,
  in `a_revoked_admin_cannot_outrun_the_servers_of_a_cluster_without_volumes` and in `a_revoked_admin_gains_nothing_by_showing_a_group_to_a_back_up_without_any`. Otherwise the new rule would refuse it before the rules that they test. Nothing else in them has changed.

**Verdicts of a second reader,** who wrote none of these changes. All are at least as strict as before.

- The first two have lost only their marks. With two untold servers, the new function adds the servers 2 to 7 and leaves the first two running, as the old test did, and its thief is not in the file.
- A thief that is in the file as well as joined is the stronger one, since the new rule does not apply to it. So these tests still rest on the rules that they were written for. The thief that has only joined has its own tests.
- `World` starts its manager with the same one admin as before, unless a test lists another.

## N1376

- `a_write_is_read_that_a_former_liar_has_falsely_acknowledged` and `a_false_commit_does_not_undo_a_rewrite` must now pass. After the lie, a writer that still sends its Commit now reaches server 4. `it_is_after_a_sync_check` shares that step.
- Many stories began with a write that was acknowledged though only m members had committed it, which no longer happens. They now use `write_at_m_members`. The same messages are lost, the writer dies once m have committed, and the checks take the write
  for acknowledged. They are in `beyond_the_bound.rs`, `move_beside_an_old_disk.rs`, `old_answers.rs`, `replayed_notice.rs` and `twice_lost_record.rs`, and the stories of N892, N1337 and N1365.
- The two tests of `retired_key.rs` have the same schedule, and now assert that their write still waits. Its Commit stays lost during the read, which must still not return the old value.
- `a_member_without_room_for_a_record_does_not_acknowledge_its_commit` lets the Commit reach one more member, so that the full member's acknowledgement would again be the deciding one.
- `also_one_that_was_dated_ahead` is unchanged, but its false acknowledgement no longer suffices for a write. Its mutant is now given to `a_read_counts_no_vote_that_was_dated_ahead`, and `a_withdrawn_acknowledgement_ends_no_write` takes its place for writes.
- Seed 600009246, without surveys, was an expected failure of N1120, and must now pass. It fails as before with the mutant `writes_end_at_m_commits`. Without that, no version is destroyed in its run. N1120 is not fixed, and keeps its story and its other seed.

A reader who had not written these changes accepts them all.

- The two stories of the false commit are stricter, and fail with `writes_end_at_m_commits`. Their added step only lets the write end.
- The stories with `write_at_m_members` are as strict. They reach the same state, and the checks demand the same of it. The mutants of `move_beside_an_old_disk.rs`, `old_answers.rs`, `replayed_notice.rs` and `twice_lost_record.rs` are still caught.
  The expected failures of N892, N931, N1337 and N1365 now rest on a write that m members have committed and nobody has acknowledged. Whether each can still befall an acknowledged write was not tried.
- `retired_key.rs` is as strict. With `last_endpoint_wins`, and without the earlier check of the key, its read still returns the old value and fails. So the waiting write does not hold that read up.
- The story of the full member is as strict, and catches `acknowledges_without_room`.
- `also_one_that_was_dated_ahead` no longer catches its mutant, but the test that takes its place does, and `answers_outlive_disks` too.
- Seed 600009246 has the same run and a stronger demand. It does fail as before with `writes_end_at_m_commits`. That it passes says nothing of N1120.

## N1460

- Seed 3600200049, without surveys, was an expected failure of N1130, and must now pass. It fails as before with the mutant `unheard_peers_are_not_asked_about`. N1130 is not fixed, and keeps its two other seeds, neither of which has a move.

A reader who had not written that change accepts it. The seed is the same, and must now pass every check. It shows no cure of N1130.

## N1480

- `a_change_of_key_that_is_found_in_one_group_is_not_confirmed_without_the_others` was an expected failure, and must now pass. Its body is the same.

A reader who had not written that change finds it stricter, since the same steps must now pass.
