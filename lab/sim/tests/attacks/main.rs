//! Attacks that once broke a promise. Each module's header tells how the attack worked, and its
//! tests assert the promise. Some name rules that closing a generation has since replaced:
//! journal/0056 explains those. A few are not cured, and their tests show the limit that the
//! documents state.

mod beyond_the_bound;
mod colliding_sharers;
mod commit_at_a_source;
mod dead_write_among_moves;
mod dropped_sources;
mod endless_notices;
mod escaped_close;
mod false_first_start;
mod fence_and_moves;
mod filled_quota;
mod hidden_piece;
mod kept_out_of_sync;
mod losses_after_recovery;
mod missed_notice;
mod move_beside_an_old_disk;
mod old_answers;
mod old_disk_returns;
mod over_quota_at_one_server;
mod overfilled_members;
mod past_members;
mod rank_of_a_dead_write;
mod replayed_notice;
mod resumed_on_full_disks;
mod retired_key;
mod returning_source;
mod seconded_by_a_source;
mod successive_losses;
mod twice_lost_record;
mod two_liars_in_turn;
mod unlisted_commit;
mod unnoticed_stale_disks;
mod waiting_reader;
