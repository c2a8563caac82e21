# 1685. A second reading of the changed checks

**The problem.** The first engine's checks were ported to the second by the people who wrote that engine. Each had to stay as strict, but for the exceptions to P6, P14, P19, P35, P40, P43 and P56.
Someone who had changed none of them read the diffs, and compared the lists of tests, reproducers, stories and faults. Where a check had been eased, its strict form was run again.

**The verdict.** No limit, seed or assertion was eased in the judges of lost writes and wrong answers, beyond the exceptions. But two reproducers of undone writes had been turned round to assert their defect, and
ten other checks were looser. A star marks a change that its author had not declared. The machine's load was 100 to 180.

## Looser

| check | what was eased | its strict form | now |
|---|---|---|---|
| `sharer_repeats_a_write.py werror` | asserted that the undone write is right | fails | expected failure |
| `reconnect_behind_proxy.py told hasty` | the same | fails | expected failure |
| `two_f`, one disk old or empty and f servers down | sharers might wait, though n − f were up | failed | restored, with `sharers_beside_an_emptied_disk.py`; the product was then fixed |
| torture's `manager-*` | excused a holder that was told to leave its log, which is no close | failed: even reads waited | the product was fixed (`a_holder_reads_on_if_the_manager_goes…`). A change of logs that has begun is still excused, like a close |
| `dead_sources.py` | waits for the removal, and not just for "in sync" | hangs in 1 run of 3, and in 2 of 2 with a paused gateway | kept; `hasty` is an expected failure |
| `lies/bench.rs`, nearly full | 1 GiB for 256 MiB (80% for 85% is P35's) | ENOSPC at 256 and 400 MiB | kept; 256 MiB is an expected failure |
| `standby.rs`, the first write | the standby is being read when the manager dies | its first read waits | no exception names this, but it follows from a standby that slows nobody. A new test sees a pause, no error, and the holder at work |
| `decisions/space.rs`, a liar's quota | it may keep what any holder gets ahead, until a neighbour needs it | not run: it contradicts writing without a manager | kept; it guarded no promise |
| `intruders.rs`, a forced manager | the fence alone satisfied it | passes | demands `Revoked` again |
| `keys.rs`, a revoked server | its rights were tried only once its former seat had gone* | passes | tried at once; the seat stays until a commit, by design |
| `space_comes_back` | small disks kept the journal from growing | the old baseline races with the allocation ahead: 849 MiB stay, of which 618 are journals, where 502 may | disks of 4 GiB; the baseline is the journals before any data (174 MiB), and 407 stay where 430 may |
| `stuck_collection.py` | 10 reads for 120 | passes at 4+2 and 8+2 | restored |

## Allowed by an exception

| exception | checks |
|---|---|
| P6 | `two_f` and `no_quorum` with m − 1 servers; "the cuts are real" |
| P14 | `round_trips` |
| P19 | `two_f`, `late_reports`, `reads_without_2f`, `every_member_is_whole`; torture's last reads; `library.rs`, the new holder and the reader without two servers; `every_original_server…`; `restart_beside_2f_dead.py`, `close_beside_2f_dead.py`, the wait in `stuck_collection.py`; junk hashes from any four; the lying clients' proof; the demo |
| P35 | `overwriting_a_nearly_full_cluster…`: 736 of 918 slots leaves the cleaner a fifth. That is 72% of `capacity_bytes` |
| P40 | `check_first_reads` and its planted record; `closing.rs`, the standby no longer reads before the holder dies* |
| P43 | `sharers`, both steps without a manager; `old_copy`; `an_attached_volume_keeps_working…` |
| P56 | `rights.rs`. Seven of its tests fail on a rolled-back snapshot, which is an ordinary start; one expected failure stands for them. `restores.rs`, `service.rs`, `backups.rs`, `joining.rs`, `name_used_again.py`, `write_after_detach.py`, and `restore` in the audit and in `setup.py`. `histories.rs` has forgotten hosts join again, and resumes again if a late server shows a lost record |

## As strict, or stricter

| checks | why, where it was in doubt |
|---|---|
| The lying client's three false alarms: `write_falsely`, the committed index, and receipts | With a server that checks no fragment, 9 of 9 runs of three modes still failed. A receipt now counts by its signature. |
| `a_new_server_takes_its_share` | Without its wait it failed 3 runs of 4, but the test was wrong. For a second the new server reported 13,465 MiB and the others 15,880, since they divide one file system. |
| `hoarders.rs` | Its hoarders' volumes have 4 MiB for 4 GiB*, but the disks are now small too. With 4 GiB the dozen hosts pass, and in `…two_restarts…` a new block waits while no manager runs. That overcommits the disks, as the old test did not. |
| `neighbours.rs`, `starved_holder.py`, `fences.rs`, `a_trim_costs…`, `stalled_group.py`, `successive_losses.py`, `thirteenth-source`, `old_disk.rs` | The mechanism is gone, and the successor has the same verdict. Only unit tests assert the order of service. |
| `move-strands-group.sh` | It is unchanged. A move that strands with no spare has no test any more. |
| `lies/clients.rs` | A hoarding sharer is no longer named, since a correct one is refused alike. A hoarding holder must be. |
| End to end: `appends`, `attachments`, `closing`, `full_disks`, `gateway`, `healing`, `library`, `managers`, `rot`, `trust`, `volumes`, `configuration`, and the rest of `intruders`, `keys`, `membership` and `standby` | Triggers, counters and names. `a_drain_ends_without_force…` has a liar that is never admitted; the manager's own test has one that is. |
| Promises and audit: `coded_space`, `refusals`, `bad_requests`, `turns_staged`, `liars_in_turn`, late appends, `hoarders`, `steward_fences`, `full_and_forgetful`, `floods`, `sharers`' collection, the storms' moments and start, and the three controls | |
| `cuts.py`, `late_write.py`; `fence_is_a_pause.py`, `late_open.py`, `pause_gives_io_errors.py`, `sharers_of_one_block.py` and its discards, `reader_detach_lost_with_manager.py`, `slow_rebuild.py` | `cuts.py` always ends beside 2f dead servers. |
| Torture's faults, load, `hot` and `migrate`; the guests' migration; `lies/{servers,closing,space}.rs` | No fault was dropped. New ones make seeds 1 and 2 draw other rounds. |
| The manager's `attachments`, `doubts`, `membership`, `retirement`, `full_clusters` and the rest of `space`; the simulator's stories, holds and steward | Expected failures that now pass. Scripts with one writer now play an exclusive one*. A close beside a dead and an emptied member no longer waits for the admin: the rule changed, and its test with it. |
| The simulator's judge, in six commits | It excuses a late write only for a process that has sent nothing, and two inspections now read the same blocks. The rest adds verdicts. |
| fio's `--verify=pattern`; the blackout's disks | The first has a control that fails on the last round's data. The second shrank by the 21 MiB that the journal did. |
| Deleted with what they guarded: `ballast.py`, `intake.rs`, `removal_upgrade.py`, `swell`, `hoard`, and the units of flow control* and of the gateway's repeats* | The simulator's stories of interrupted writes succeed the last. |
| Deleted as doubles: `real_cluster`'s two library tests, and `no_crash_takeover…` | The last counted fenced reads from the fence, and torture counts from the successor's first answer. So `write_after_detach.py takeover read` is now a case, and passes. |

## The first engine's known issues

Most concern half-committed writes, sources, budgets and the ballast, which are gone. Of the others, these had lost their tests without a word.

| issue | ported | result |
|---|---|---|
| N1243, N1450: a scrub's count | `decisions/reports.rs` | still there; expected failures |
| T2: `ok` while a library's calls hang | `decisions/reports.rs` | still there; expected failure |
| N542, N1053, N1338 | `an_empty_disk_is_rebuilt_while…`, `a_holder_that_keeps_opening…`, `all_members_are_drained_at_once…` | pass |
| N872, N1260 | had their expected failures, but no entry among the open bugs | entered |
| N304, N911, N1320, N1386, N1411 | no | not known |

**Not read against their predecessors:** the fuzz targets, the lying clients' other modes, and the unit tests of the ledger of writes and of slow links.

## Later changes

Each was read by someone other than its author.

| check | what changed | verdict |
|---|---|---|
| `fence_is_a_pause.py twin` | A paused twin keeps the volume, and the first process reopens only once that has stopped. | **Narrower, under no exception:** if the twin is dead, the first process needs a restart. |
| the simulator's `record_read` | A liar's write may date from the start of a read that spans the liar's attachment. | **Looser** in that case ([1687](1687-two-stalls-among-fresh-seeds.md)). |
| the simulator's judge, on `Body::Records`; its manager, on `Share` and on litter | They follow the product. | As strict. |
| `sharer_without_manager.py` | Calls may wait while the close has no manager. | P43's exception. |
| `control_plane.py old-copy-reuses-id` and `revocation-undone` | New set-ups. | As strict. |
| `stalled_group.py deep`, the fleet's placement, a liar's first heartbeat | Races in their set-ups. | No assertion changed. |
| `liars_in_turn`, `is_recovering` | The story had left no quorum; a word matched a server's name. | The checks were wrong. |
| the benchmark's rows `intake` and `verification` | Deleted with the crash-only build. | **No successor,** so P17 is unmeasured. |

## Four files, read again

Someone else compared these with 1c2f3c5, at 11cc0c81, by reading. No limit of patience changed.

| file | what changed | verdict |
|---|---|---|
| `pending_budget.rs`, now `hoarders.rs` | The four tests keep their assertions and their 30, 60 and 120 s. Hoarders must now have been refused, and the guest writes and checks 256 MiB for 8. | As strict in its verdicts. **Narrower in its attack:** volumes of 4 MiB for 4 GiB, as above, and no hoard is aimed at only some servers. |
| `nbdkit.rs` | Each of two clients has a server of its own. | As strict. It tests the load generator, with the same faults and assertions. |
| `manager_stories.py` | `spoiled_opens` counts a renamed line of the log. `late_reports` reads the shared volume through a holder. `is_recovering` matches "recovers". | As strict, but for P19's exception. `resume` still fails if the manager does not say that it recovers. |
| `stories.py`: `two_f` | Sharers and restarted gateways may wait, and m − 1 servers may answer. It adds reads of detached volumes. | P6's and P19's exceptions. The judge still sees every answer. |
| `stories.py`: `sharers` | It begins on an empty log, and its first load only reads. | **Looser than P43's exception needs:** sharers still write without a manager, but none has a write in flight as it dies. `without_manager` and `hot_blocks` are new, and write for longer. |
| `stories.py`: `liars_in_turn` | After 20 s a waiting heir hears the servers that were cut off. | The old form left no quorum. But the new one does so without proving that, so a close that needs over 20 s with a quorum would pass. |
| `stories.py`: `refusals` | A sharer's bad requests are of 256 bytes for 512, and its trim is no longer one. | It follows P49. A shared volume of sectors is now in the record. |
| `stories.py`: `guests` | P13 counts all written pages, and P14 has moved to `round_trips`. | Stricter. |
| `stories.py`: `turns_staged`, `full_and_forgetful`, `control` | New steps and files for the same faults. | As strict. The planted record for P40 follows its exception. |
