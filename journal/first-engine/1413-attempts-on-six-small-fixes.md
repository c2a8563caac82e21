# 1413. Attempts to break six small fixes, and two seeds that show N1324

Somebody who had written none of these fixes attacked them. That found [N1410](1410-a-late-request-made-a-token-good-again.md), and nothing else.

| fix | attack | test |
|---|---|---|
| N1245 | The member removes a spare copy, and may quarantine its version. The power is cut at each of the next 40 changes. | `the_removal_of_a_spare_copy_costs_no_held_piece_in_a_power_cut_at_any_change` |
| N1246 | A stranded piece is quarantined after a start, with and without failing reads, and the power is cut in the same way. The test fails without the fix. | `a_stranded_piece_outlives_a_quarantine_after_a_start_and_a_power_cut_at_any_change` |
| N1251 | The source that has taken a shard dies, or becomes an overdue source again. | `an_overdue_source_that_has_taken_a_shard_counts_once_it_is_down_or_overdue_again` |
| N1263 | A client opens the name that is listed once, while either of its two volumes is open. | `a_name_that_two_volumes_have_opens_neither` |
| N1283 | The request comes again after a restart, or to an old copy. | `no_later_manager_says_that_a_repeated_token_request_did_nothing` |
| N1350 | Each block of a run in turn loses a trim at three servers. All 6,561 patterns of eight blocks are compared with a plain map. | `a_loss_is_found_at_any_place_in_a_run` and `no_difference_between_neighbours_is_hidden` |

The tests of the store do not run a real member. N1350's seed has more than f faults at times, but uses no excuse for that: no version is destroyed, nothing stalls, and no read goes unjudged.

## The two seeds

Seeds 1149 and 30033 of `hostile_schedules`, in mode 1507, are [N1324](1324-two-joiners-after-a-forced-resume.md). In both, m members of every group have reported, and one volume's record is held back only because new members do not count.
Both pass if that rule is taken out.

- In seed 30033 a restore has lost one member's new key, and each group has two or three new members. The wait ends once that member has its key again. It also ends if the member is removed with `--force` and servers are added.
- Seed 1149 has no lost key, though [1284](1284-a-report-that-was-given-up.md) says so. Two members of each group are gone and have been given up, which is more than f, and they are not replaced. The wait ends once servers are added.

`the_members_get_the_managers_records_in_seed_1149` and `the_members_get_the_managers_records_in_seed_30033` are expected to fail. Each accepts only that state, and only if its remedy then ends the wait.
