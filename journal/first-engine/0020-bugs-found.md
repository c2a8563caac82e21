# Bugs found by fault tests

One entry for each: what went wrong, what found it, the fix, and the test that keeps it out.

- **One liar had every server accuse honest gateways of far stamps.** Found by the audit, with a liar amid restarts. With
  only m reports in, the floor was the liar's, and writers restamped onto it. No answer was wrong, but the guide would have
  had the operator revoke those hosts. A writer now passes a floor only once f+1 reports reach it, as they must among m+f.
  Test: `a_liar_cannot_lead_a_writer_to_a_far_stamp_while_others_catch_up`, which fails without the fix.
- **A liar's flag outlived the liar, and spread.** Torture stalled at its end (8+4, seed 2), with 2f servers killed. The
  history named the read, and the disks showed one block with a mark of the highest stamp at four servers, and no dead write
  anywhere. A server had restarted while that block was being written. It rightly took over its peers' flag, but took the
  *highest*, a liar's, so the commit did not clear it. Three more servers then took it over in their own restarts, because
  they waited only a tick for m unflagged peers. With m members left the heir had to write back, and could not. We had
  suspected the day's changes; the fault was older. Now the mark is the m-th lowest, which is all that the argument needs.
  And a flag that only f peers give is a rumour: shown to clients, but not stored or passed on while others may refute it.
  Waiting for ever would let a silent liar stop a move, so after 20 s it is believed. Clearing false flags later was the
  other option, but once 2f+1 members carry one, nobody can refute it. Tests, which both failed without the fix:
  `a_liar_cannot_make_the_flag_of_a_write_in_flight_outlast_that_write`,
  `a_liars_flag_is_shown_but_not_kept_while_a_slow_peer_may_refute_it`. After 40 s of `--only lie-invent,storm-restarts`
  (seeds 101 and 102) each server had up to 288 and 17 false marks in one volume before the fix, and none after.
- **A promise that was taken over in a restart outlived its write-back**, since its mark had the highest stamp, and so the
  next holder had to write the block back again. Found by looking for the last bug's kin. The mark is now the write-back
  itself, where that says the same. `a_promise_that_is_taken_over_in_a_restart_ends_when_its_write_back_is_committed`.
- **A source could be dropped while a piece still depended on it.** Found by argument, never seen. The newcomer says
  "whole", then commits a version without its piece; the last member counts that commit, ends its handover and says "whole"
  too; and the manager still has the newcomer's old word. [0026](0026-the-write-back.md) judged that a second report would be
  no better, being as old. That was wrong: what matters is not its age, but that it was made *after* every handover ended.
  Test: `a_source_stays_for_a_newcomer_that_has_stopped_being_whole_since_it_last_spoke`, which fails without the fix.
- **A guest got ENOSPC and nothing told the admin why.** The full-disk test on real processes failed in one run of two:
  writes had been refused, yet `status` never spoke of a full disk and no log had a line. `full` is a sample taken once
  for each report, and a store at its limit can be back under it by then. Now `status` also names a disk with less than
  a fifth free, and its server logs that. Test: `a_disk_that_hovers_at_its_limit_is_named_between_its_refusals_too`.
- **One garbled notice set two members against each other for good.** Found by torture (seed 4), and told in
  [0019](0019-catching-up.md). Tests: `a_notice_without_its_senders_signature_is_not_recorded` and
  `a_member_passes_a_notice_that_a_thief_of_its_key_sent`.
- **A library client whose map named only removed servers stalled for up to 90 s**, until its pass was next renewed anyway:
  no server was left to forward it. The test of draining every server passed, but took 63 s, of which the moves were 20.
  A request that is a second overdue now has the pass renewed. Test: `asks_the_manager_when_no_server_answers`, in
  `every_original_server_is_drained_and_removed_and_a_client_with_the_old_map_finds_its_way`.
- **Every server accepted a run that mixed a trim with a write.** The seal's check took a trim's piece to have no bytes,
  while the server cut a run's pieces evenly, so it would store half a piece for each block and give its tags. Seen in
  reading the two side by side, and confirmed on real processes by adding it to `lie-client mixed-blocks`. The check now
  takes one whole piece for every digest. Tests: that mode, and
  `a_run_is_refused_for_one_bad_block_or_a_wrong_length_or_a_trim_among_its_writes`.
- **A library client that had not heard of the end of a move could not read from m members.** Torture failed three times
  at its end, with 2f servers killed. An exclusive holder does not count a position that has a source, so by its
  old record even an unwritten block was unsettled. It began a write-back, which needs m+f, and whose promise flagged the
  block at the m that were left; the newer record, which it fetches when a call is overdue, came too late. While its
  record names a source, a write-back now first waits for m+f members to answer, and gives way to a new read if a source
  goes meanwhile. That costs a round, during moves only.
  `a_holder_that_hears_late_of_a_source_going_still_reads_from_m_members`. A review found the same stall if the newer record
  came during the read just before the write-back, so such a read is now made again.
  `a_holder_reads_from_m_members_whenever_in_its_read_it_hears_of_a_source_going`.

## From the simulator

The stories are in `lab/sim/tests/stories`. Each but the last two and that of the rotted piece was seen to fail with its fix taken out.

- **A writer could chase the sweeps for ever** (158 of the first 10,000 seeds). It renewed only the tags that were called
  void, at its next timer, and by then others were. Now one void tag renews them all. It takes sweeps about as quick as a
  client's retries. `a_writer_that_was_cut_off_outruns_the_sweeps`.
- **A server that rejoined a group in another position served the pieces of its old one** (2 of 10,000), and vouched with
  them. It now gives them up first, and at a start checks the pending ones, which a crash can bring back.
  `a_server_that_takes_another_seat_keeps_no_piece_of_its_old_one`, `a_crash_brings_back_no_piece_of_an_old_seat`.
- **A member said that it was whole before what it had rebuilt was synced** (1 of 20,000), and the source was dropped on its
  word. `a_member_is_not_whole_until_what_it_rebuilt_is_durable`.
- **A block changed under its exclusive holder** (1 of 60,000). One read was writing an unsettled block back when a dead
  write surfaced, and a second read, which took no lock, returned that. Reads and probes then shared the lock, until
  the next fix made that needless. `a_holder_is_not_shown_a_dead_write_that_its_own_write_back_undoes`.
- **A read-only client saw A, B, A across a takeover** (34 of 950,000, at first excused as a limit): the write-back of A undid
  a dead write B that had just been read. Write-backs are now conditional ([0026](0026-the-write-back.md)).
  `a_write_back_gives_way_to_a_dead_write_that_a_reader_has_seen`, `a_reader_is_not_shown_a_dead_write_that_a_write_back_will_undo`.
- **A write never ended** (2 of about 240,000) when its holders were replaced by servers whose clocks were days behind: they
  refused its stamp, it could not restamp, and too few held it for a Vouch. A stamp that more than f hold is now accepted.
  `a_write_ends_though_its_holders_give_way_to_servers_whose_clocks_are_days_behind`.
- **A member's tags outlived a pending piece that rotted** (1 of a million). It became whole again, a second disk was rolled
  back, and the write was committed with three holders. Now that loss takes a new term, as a lost record does.
  `a_member_takes_back_its_tags_for_a_pending_piece_that_rots`.
- **A leaver took a version's m-th piece with it** (1 of a million). It alone had committed a higher version, and so given up
  its piece of the one before, which had no slack. Nobody asked a source what it had committed, and reads stalled for good.
  A member that cannot fill a hole now asks, and finishes the answer. A sweep that came first could still lose the block,
  so nothing is swept while a group has a source.
  `a_version_that_only_the_leaver_has_committed_is_finished_if_the_one_before_needed_its_piece`,
  `no_sweep_drops_a_version_that_a_source_may_have_committed`.
- **A source served the pieces of an earlier seat** (1 of 150,000), having missed the epoch in which it held the new one.
  `a_source_for_a_seat_that_it_never_heard_of_serves_no_piece_of_its_old_one`.
- **So did a member**, when the piece was one that a lost record had named (1 of 80,000): nothing but the store knew of it.
  `the_piece_that_a_lost_record_named_does_not_follow_a_server_to_another_seat`.
- **A liar could make readers wait for a block that no write-back would change** (seed 10,506,159). A restarting member heard
  of a promise from one correct peer and of another from the liar. That made f+1, and it took the spared digest from the
  higher of the two, so it contested the true contents and passed that on. Now a digest is contested only if f+1 contest it.
  `a_liar_that_seconds_one_promise_cannot_turn_it_against_the_contents_that_it_spares`, in `promise.rs`.
- **Four rare failures**, about five seeds in a million: a member that missed a notice took the tags of a lost disk, a rotted piece was
  forgotten in a crash, sharers collided on a quota for ever, and a lost block could not be overwritten once the budget was used up.
  [0077](0077-the-last-five-seeds-in-a-million.md) has the fixes and the tests.
- **A source that was seated again, and restarted before it had caught up, set aside a version that it had just committed.** Beside a liar that
  could lose an acknowledged write. One seed in two million; also in 0077.

## From a hostile reading

The test suite's random seeds passed with all of these in place. Each but the last has a story in
`lab/sim/tests/stories/ambushes.rs`, which failed before its fix.

- **A move could lose a block.** A dead writer's version, committed at one member, owed a piece to the leaver. All became
  whole by comparing with only m others, the source was dropped, and a liar had only to second the version for the others
  to follow it and retire the old one. Having the newcomer hear from every member would let a liar's invention block it,
  so those who have committed a version now hand it over (`handover.rs`).
- **So could a rejoin.** A source that took its old position again kept a version that it alone had committed, and that
  the others had swept meanwhile. It now starts empty. The simulator's invariant had counted such a disk as a member's
  before the server knew of its seat; it now counts it from the server's first answer there.
- **A sweep dropped a version that a newcomer had committed**, since a newcomer said nothing of any block, and that counted
  as "not committed". The reading passed over this one; 2 of 100,000 further seeds found it.
- **A write could stall for good in a new epoch.** Two members refused its stamp and had to pull it, the other four had
  swept it, and with only four tags there was no Commit whose refusal would say so. It now prepares at all again. One of
  120,000 further seeds found it.
- **A dead write could surface under the next holder during a move**, since the source was one holder more than m unflagged
  reports allow ([0026](0026-the-write-back.md)). `a_write_that_a_source_helps_to_hold_does_not_surface_under_the_next_holder`,
  in `takeover.rs`.
- **A liar could keep a restarted server from ever catching up**, with full pages of empty extents, sent before the
  slowest correct page. A round now waits up to 2 s to outvote a page that only f members make short.
- **A liar could answer one Read for ever**, each time with a new candidate: 296 rounds of fetches in one read.
- **Vouches for invented versions held a caller's 16 pulls for 1.2 s** if one member was silent.
- **A liar could flag a block as unsettled for good** at a restarting server, by listing the highest possible version.
- **A liar's notices made every read wait for a sync.**
- **A tenant that opened in a loop filled the table of grants**, and all older grants then shared one place in it.
- **A writer that left one member out of its Prepares kept it from being whole**, and so held up every move.
- **A liar's list of start numbers could be a megabyte long**, and a read copies it for each candidate of each block. It is
  now bounded when decoded (`term.rs`).
- **A report made while there was a source settled a block once the source had gone**, if the holder heard of that in
  mid-read, and a dead write then surfaced under it. A call now discounts every position that has had a source since it
  began. `reports_made_while_there_was_a_source_do_not_settle_a_block_once_it_has_gone`, in `takeover.rs`.

## From a hostile reading of the store

The tests are in `crates/store/src/log/tests`, and each failed before its fix.

- **A tenant could have a server wipe itself.** The catalog lists pending versions, whose locks a writer chooses, and two
  locks can spell a whole empty snapshot with a higher number. Inside a torn or damaged record, at the start of a sector, it
  won over both true copies, and the store, finding no root, deleted every segment. One power cut could have done that to
  a whole group. A snapshot now counts only at the start of its file. `a_tenants_bytes_in_a_torn_checkpoint_do_not_pass_for_a_catalog`.
- **So could a disk that failed its reads for a moment**, as it may when the store is opened again after a failed write:
  an unreadable catalog was taken for a lost one. The store now refuses to open.
  `a_disk_that_fails_its_reads_for_a_while_is_not_wiped`.
- **Writes outran collection.** It moved 128 pieces in a turn of the loop, however many were written in it. At 2,048 a turn
  the files had reached 15 times what was live when the test ended; they now peak at 5.9. A pass that is behind takes steps
  as large as the turn's writes, up to 32 times the usual. `collection_keeps_up_with_thousands_of_writes_in_each_turn`.
- **A removed piece came back as a committed one**, if its version was committed later and the journal replayed. After a
  change of seat that is a wrong piece, counted as held. Removing a pending piece is now journalled.
  `a_removed_piece_does_not_come_back_as_a_committed_one`.
- **Segments' numbers wrapped around** after 2^30 files, some 16 PB, and new files overwrote live ones. The store now stops
  first. `a_store_stops_before_it_runs_out_of_names_for_its_segments`.
- **Any short write through io_uring was taken for a full disk**, and so tried again for ever. A thread now writes on
  until it learns the cause. This one was only read, and has no test that is sure to meet it; the end-to-end test
  `a_server_whose_writes_fail_opens_its_store_again_and_catches_up` can.
- **The lab's own NBD client waited for ever on a gateway whose machine had lost its power**, if all its requests were
  already sent. Found on separate machines ([0023](0023-on-separate-machines.md)). It now sends keepalives. Test:
  `a_connection_that_only_waits_still_probes_its_host`.
- **After a live migration, the old QEMU never quit.** It flushes on its way out, its gateway had hung up on losing the
  volume, and `reconnect-delay` made it wait. Found by the first migration of a real guest ([0046](0046-real-guests.md)).
  A gateway now answers a flush without the volume, and hangs up at the first request that needs one. Test:
  `a_writing_guest_migrates_there_and_back_and_outlives_migrations_that_fail`.

## From changing keys

The last three came from `no_seed_breaks_a_promise_while_members_change_their_keys` ([0043](0043-joining-and-keys.md)).

- **A server that was started on another's disk emptied it**, since none of its groups named the server's key. Found by
  reading. It now refuses to start. `a_server_that_is_started_on_its_neighbours_disk_leaves_it_alone`.
- **A server with a new key was accused of trespass**, in half of all seeds: it greeted peers in the epoch that named its old
  one. It now waits for the new record.
- **It could panic at every start**, in 1 seed of 1,930, if its old process had stored a record that gave the new key a
  seat which the old had never held. It now takes that seat afresh, and empty.
- **A client could wait for ever**, in 28 seeds of 3,000, on members whose keys had changed since the others answered. Only
  the manager could have told it. A call that is stuck for 2 s now asks every member whether there is a newer record.
- **A server said that it was whole while it refused a block.** It had found the block's record lost before it knew the
  volume, and dropped the news; the survey that brought the volume missed the extent, which no peer had written. A move then
  went on too early, and with a second loss the block stalled. Found by the simulator's migrations, in 1 seed of 40,000. The
  news now waits for the volume's record. Test: `a_record_that_is_lost_before_its_volume_is_known_is_mended`.

## From a hostile reading of the manager and the standby

The first six are in `crates/manager/src/manager/tests/recovery.rs`, and each of their tests failed before its fix. Most had
one cause: a rule was checked where requests come in, by a list of their kinds, and later kinds were not on the list.

- **A restored manager signed two records under one number, and a volume shrank.** If the back-up had caught an import or an
  export, the timer that removes absent visitors fenced it off from the old record, before any server had answered. The true
  record then counted as no newer, so 8 GiB became 4. The timer now waits, and the tests' world checks every record's number.
  `a_visitor_that_has_left_is_not_fenced_off_from_an_old_copy`.
- **So did a takeover, a change of key, a revocation and a node's removal**, for a volume whose groups had not answered, after
  `resume --force` or a start on an old copy. `nothing_revises_a_volume_whose_servers_have_not_answered`.
- **A thief kept a shared or read-only grant through a change of key**, if it was opened after the back-up.
  `a_change_of_key_voids_a_grant_that_was_given_after_the_back_up`.
- **A holder that a restore had forgotten wrote on beside a new shared writer**, and `detach --node` said yes and did nothing.
  Both now move the fence. `a_forgotten_holder_is_fenced_by_the_next_writer_or_by_being_detached`. Revoking its key still does
  not: that would take a new fence for every volume, and end the grants of honest hosts that have yet to call.
- **A restore gave a volume back to a host that had lost it**, if it had never opened it, since ending such an attachment
  signed nothing. `a_restore_does_not_bring_back_an_attachment_that_was_ended_unopened`.
- **One liar could lock a correct server out of a recovery**, by showing true records in an order that retired its new key.
  `no_order_of_showing_records_gives_a_server_an_older_key_back`.
- **A gateway could fill etcd.** Each exclusive open is a commit, and history was kept for up to ten minutes whatever its size.
  By estimate, not by trial, a loop over a few volumes reaches the quota of 2 GiB. It is now compacted every 64 MiB too.
  `a_flood_of_commits_does_not_pile_up_history`.
- **The page's password could be guessed at 500 a second, not 2.** During the pause after a wrong one, the right one was let in
  at once, so a wait meant "wrong". Only a browser with a cookie from an earlier login now skips the pause.
  `during_a_pause_a_stranger_cannot_tell_the_right_password_from_a_wrong_one`.
- **A takeover leaked an eased volume's window**, for each read that started again.
  `reads_that_start_again_give_their_share_of_an_eased_window_back`.
- **No test noticed if those reads did not start again**, because the simulator excused every read that began before the
  takeover. The rule matters: without it a dead write surfaces over what the new holder has answered. Only reads of several
  blocks are excused now. With the rule taken out, the migrating seeds fail, and so does
  `a_read_that_outlasts_the_takeover_does_not_rest_on_what_it_heard_before`.
## From a hostile reading of the faster data path

- **A restored manager could miss volumes and fences.** A server shows its records page by page, each page after the last
  id. One change wrote that paging, another turned the ordered maps into hash maps, and the two merged without a conflict.
  With more than one page, which takes some hundreds of volumes, records were skipped and the server still counted as heard.
  The page now sorts for itself. `the_pages_show_every_record_once_in_whatever_order_the_server_keeps_them`.
- **A census under load left a count too high.** The store's power-cut test, run on 1,479 further seeds,
  lost no data, but in seed 1172 a segment counted 2,560 bytes too many. Pieces that die after the walk has seen them hide
  as much of the old excess. It cost that garbage, and one walk of the whole index when the segment was collected. The
  census now follows the changes in the pages that it has passed.
- **After an outage under load, servers with many volumes took 50 s to serve again, and a storm of handshakes never ended.**
  Found by `stonework-lab fleet`; see [0039](0039-storms.md). Test: `a_fleet_answers_rightly_through_a_stall_an_outage_and_a_lost_machine`
  takes that path, but only the full run shows the time.

## Known, and left for a while

[0055](0055-known-defects.md) tells of each.

- **A command gave up between two failovers.** `a_call_outlasts_its_timeout_while_one_takeover_follows_another`.
- **A restore made revoked keys good again**, and a revoked admin could act before the servers had reported.
  `a_restore_brings_back_no_key_that_was_revoked_or_changed`, `a_revoked_admin_gains_nothing_by_calling_before_the_servers_do`.
- **A gateway took up to five times its `memory_bytes`.** `many_large_writes_at_once_stay_within_the_gateways_memory`,
  `links_that_stall_share_one_allowance_and_leave_the_others_alone`.
- **A test's guest waited for ever after every process was killed**, in 4 runs of 108 on a busy machine and none of 182 later. The gateway served the
  other three connections, and had never seen the fourth. Linux can leave a client connected, with no reset, to a listener that is being killed: a bare
  listener did that to 16 of 29,003. The test's client now sends keepalives, which left none of 25,982. A gateway that lives and is silent still fails it.
- **Torture's relay held up links that no fault had cut**, for up to a minute, on a machine with very many sockets.

## From tests that failed now and then

- **At 8+4, two dead servers kept each other from being replaced.** After a power cut with f members dead, a quick write that has
  reached exactly m-1 survivors waits for a replacement ([QUICK-WRITES](0101-a-quick-write-was-destroyed.md)). The manager
  shortened a dead server's grace only once *every* other member had caught up, and the second dead server never does. So the guest
  waited ten minutes, not five seconds. `two_dead_servers_at_8_plus_4_do_not_prolong_each_others_grace_beside_an_unsure_peer`.
- **The test that found it was wrong, too.** `a_whole_group_comes_back_by_itself_...` is older than quick writes and has no spare
  server, so it met the documented wait in 4 of 15 runs at 8+4. It now runs unchanged with quick writes off. A twin runs with them on,
  and adds one spare only if `status` has named that wait for 10 s.
- **A test assumed that a TCP connection holds under 12 MB.** Recent kernels grow a receive buffer to 32 MiB, and did in 8 of 64 runs on
  two crowded cores, while the gateway itself had read 1,024 to 1,045 writes every time.
  `the_writes_of_a_client_whose_going_is_hidden_...` now takes its bound from the kernel's settings, and asks the gateway how many writes it holds.
- **A quiet store could grow and shrink its journal for ever.** The file grew because a third of it was in use, and shrank because the store was
  quiet. A frame that had to go beyond its end waited for each step in turn, and so did the checkpoint behind that frame. A change in the
  write-back's timing made `versions_that_go_down_survive_crashes_on_a_file_system_that_keeps_filling` meet that state. Both steps now have one limit.
- **A takeover on full disks waited 30 s and then failed its calls,** and **a full server grew without bound**
  ([0079](0079-takeovers-and-records-on-full-disks.md)). `a_volume_whose_gateway_died_amid_overwrites_...` had hidden the first by reconnecting.
- **A lightly loaded gateway took 160 MiB in one step,** which failed the audit's `bounds` ([0080](0080-a-roll-call-and-stronger-liars.md)).
- **A hoarder could go unnamed.** `a_siege_of_six_servers_stops_only_the_besieger` failed once on an overloaded machine. A member found that the
  start of a hoard was abandoned, which was too little to accuse anyone of, and reported it. The steward then collected all of it. A first report now waits up to
  two seconds while more versions are being compared. A hoard that is laid down more slowly is still collected without a name, and does no harm.
- **Torture demanded that sharers get a new generation without the manager,** and the README promised as much ([0088](0088-sharers-without-the-manager.md)).
- **A group that restarted on cold disks under load stopped catching up** (which is only partly cured), a sync check stopped the writes of servers that could not reach each other, and a second start forgot
  damaged files ([0094](0094-catching-up-on-cold-disks.md)).
