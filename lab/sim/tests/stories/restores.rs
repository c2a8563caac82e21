//! A manager that is restored from a back-up must find every record that its predecessor has signed.
//!
//! Growing the volume makes a record of which no server hears but through its proposal. A restored
//! manager that misses that record uses its revision again, for the notice of its recovery.

use stonework_lab_sim::{Action, Lie, Provenance, Site, Story, World};
use stonework_map::ServerId;
use stonework_volume::Role;

fn hold_and_back_up(story: &mut Story) {
    let holder = story.takeover();
    story.write(holder, 0);
    story.step(Action::Backup);
}

/// Restores the manager while it cannot hear these servers.
fn restore_without(story: &mut Story, servers: impl stonework_lab_sim::Servers) {
    story.delay(Site::Promise, servers, |story| story.step(Action::Restore));
}

#[test]
fn a_restored_manager_asks_the_log_and_not_the_group() {
    Story::tell(|story| {
        story.place_logs_on(6..12);
        hold_and_back_up(story);
        story.step(Action::Grow);
        story.step(Action::Restore);
        story.takeover();
    });
}

#[test]
fn a_restored_manager_finds_a_record_that_members_know_only_as_a_proposal() {
    Story::tell(|story| {
        hold_and_back_up(story);
        story.step(Action::Grow);
        story.step(Action::Restore);
        story.takeover();
    });
}

#[test]
fn a_record_that_a_liar_and_one_member_have_stored_is_not_signed() {
    Story::tell(|story| {
        hold_and_back_up(story);
        story.corrupt(0, Lie::Deny);
        story.delay_record(Action::Grow, 2..6);
        restore_without(story, [1]);
        story.takeover();
    });
}

#[test]
fn a_restored_manager_does_not_make_do_with_four_answers() {
    Story::tell(|story| {
        hold_and_back_up(story);
        story.corrupt(0, Lie::Deny);
        story.delay_record(Action::Grow, 3..6);
        restore_without(story, [1, 2]);
        story.step(Action::Takeover);
    });
}

#[test]
fn two_sets_of_four_decide_the_next_record_in_a_log_without_room() {
    for (stored, unheard) in [(3, 1..3), (4, 1..4)] {
        Story::tell(|story| {
            let reader = story.join(stonework_volume::Role::Reader);
            story.read(reader, 0);
            assert_eq!(story.record().log.quota_bytes, 0);
            story.step(Action::Backup);
            story.corrupt(0, Lie::Deny);
            story.delay_record(Action::Grow, stored..6);
            restore_without(story, unheard.clone());
            story.step(Action::Takeover);
        });
    }
}

#[test]
fn the_old_manager_signs_nothing_once_the_restored_one_has_asked() {
    Story::tell(|story| {
        hold_and_back_up(story);
        let late = story.delay_record(Action::Grow, 0..6);
        story.step(Action::Restore);
        story.go(late);
    });
}

fn overtake_a_manager_while_it_relearns(start_the_second: fn(&mut World, Provenance)) {
    Story::tell(|story| {
        hold_and_back_up(story);
        let slow = story.delay(Site::Promise, 0..6, |story| story.step(Action::Restore));
        story.step(Action::Grow);

        // The second restored manager moves the log to servers of which it has asked no promise. It does not reach
        // server 0 either, which so shows the first manager the way there.
        story.delay(Site::Promise, [0], |story| {
            start_the_second(&mut story.world, Provenance::Backup);
            story.wait(1);
        });
        story.place_logs_on(6..12);
        let holder = story.takeover();
        story.heartbeats(Story::ALL);
        story.write(holder, 0);
        story.go(slow);
        story.commit(holder);
    });
}

#[test]
fn a_manager_that_is_overtaken_while_it_relearns_signs_nothing_in_its_successors_log() {
    overtake_a_manager_while_it_relearns(World::restore_manager);
}

#[test]
fn a_manager_signs_nothing_in_a_log_that_another_has_made_in_the_same_term() {
    overtake_a_manager_while_it_relearns(World::restore_twin_manager);
}

#[test]
fn a_proposal_that_was_found_at_one_member_is_proposed_again() {
    Story::tell(|story| {
        hold_and_back_up(story);
        story.delay(Site::Propose, 1..6, |story| story.step(Action::Commit));
        story.step(Action::Kill);
        let answers = story.delay(Site::Answer, 0..5, |story| restore_without(story, [5]));

        // The restored manager has its answers, and then reaches nobody.
        story.cut_off(Story::ALL);
        story.go(answers);
        story.cut_off([]);
        restore_without(story, [0]);
        story.takeover();
    });
}

#[test]
fn of_two_proposals_that_of_the_later_term_is_taken() {
    Story::tell(|story| {
        hold_and_back_up(story);
        story.delay_record(Action::Grow, 1..6);
        story.delay(Site::Propose, [0], |story| restore_without(story, [0]));
        restore_without(story, [5]);
    });
}

#[test]
fn a_generation_is_not_given_out_twice() {
    Story::tell(|story| {
        hold_and_back_up(story);
        story.delay(Site::List, 0..6, |story| _ = story.takeover());
        story.step(Action::Restore);
        story.takeover();
    });
}

#[test]
fn a_member_does_not_act_on_a_commit_that_is_never_signed() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.step(Action::Backup);
        story.delay(Site::Propose, 1..6, |story| story.commit(holder));
        story.world.kill(holder);
        restore_without(story, [0]);

        // The closer now depends on the member that has seen the proposal.
        story.corrupt(1, Lie::Silent);
        let closer = story.takeover();
        let read = story.read(closer, 0);
        story.must_succeed(read);
    });
}

#[test]
fn the_records_of_a_detached_volume_are_found_too() {
    Story::tell(|story| {
        story.takeover();
        story.step(Action::Release);
        story.step(Action::Backup);
        story.step(Action::Grow);
        story.step(Action::Restore);
        story.takeover();
    });
}

#[test]
fn a_manager_from_before_the_servers_starts_makes_a_log_that_they_speak_for() {
    Story::tell(|story| {
        for server in (6..12).map(ServerId) {
            story.world.lose_disk(server, true);
            story.world.reform(server);
        }
        story.wait(1);
        story.heartbeats(Story::ALL);

        story.hold(Site::Report, 6..12);
        story.step(Action::Restore);
        story.wait(1);
        story.place_logs_on(6..12);
        let holder = story.takeover();
        let write = story.write(holder, 0);
        story.must_succeed(write);
    });
}

#[test]
fn a_member_that_has_lost_its_disk_does_not_stand_in_for_the_survivor_with_the_proposal() {
    Story::tell(|story| {
        story.takeover();
        story.give_up([0, 1]);
        story.step(Action::Backup);
        story.delay_record(Action::Grow, 3..6);

        story.world.lose_disk(ServerId(1), true);
        restore_without(story, [0, 2]);
        story.step(Action::Takeover);
    });
}

#[test]
fn a_closer_keeps_a_write_for_which_a_member_that_a_restored_manager_does_not_know_has_signed() {
    for provenance in [Provenance::Backup, Provenance::Snapshot] {
        Story::tell(|story| {
            let holder = story.takeover();
            story.step(Action::Backup);
            story.hold(Site::Submit, []);
            story.replace(5, 6);
            story.step(Action::Notify);
            story.hold_for(holder, Site::Put, [0]);
            assert!(story.write_large(holder).is_done());
            story.world.kill(holder);

            // The host's next process opens the volume before the servers have shown the group's record.
            story.hold(Site::Report, Story::ALL);
            story.restore(provenance);
            story.reopen();
            story.wait(3);
        });
    }
}

#[test]
fn nobody_writes_to_a_group_that_is_older_than_the_record() {
    Story::tell(|story| {
        story.takeover();
        story.step(Action::Backup);
        story.corrupt(5, Lie::Deny);
        story.replace(5, 6);
        story.step(Action::Notify);
        story.step(Action::Release);

        // The liar has left the group, and still gives receipts.
        let reports = story.hold(Site::Report, Story::ALL);
        story.restore(Provenance::Backup);
        let holder = story.reopen();
        story.hold_for(holder, Site::Put, [0]);
        story.write_large(holder);
        story.world.kill(holder);
        story.go(reports);
        (0..4).for_each(|_| story.heartbeats(Story::ALL));
    });
}

#[test]
fn a_member_that_has_come_and_gone_since_the_back_up_discards_its_shard() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.step(Action::Backup);
        story.replace(5, 6);
        story.world.settle();
        story.cut_off([6]);
        story.replace(5, 7);
        story.world.settle();

        // Server 5 has heard of both moves, so only 6 has a record that names 6.
        story.heartbeats(Story::ALL);
        story.step(Action::Restore);
        story.world.settle();
        (0..4).for_each(|_| story.heartbeats(Story::ALL));
    });
}

#[test]
fn a_detached_holder_whose_claim_is_refused_gets_an_error() {
    Story::tell(|story| {
        let holder = story.world.join(Role::Holder).expect("a manager is up");
        story.ready(holder);
        story.step(Action::Backup);
        story.step(Action::Detach);
        story.world.settle();

        // The first detach after a restore begins an epoch of grants, whose record lists no earlier end.
        story.step(Action::Restore);
        story.step(Action::Detach);
        story.world.settle();
        story.step(Action::Restore);
        story.step(Action::Notify);

        let read = story.read(holder, 0);
        story.world.settle();
        story.must_end(read);
    });
}

/// The new holder has yet to open the volume, so no record names it.
#[test]
fn a_takeover_that_a_restored_manager_has_forgotten_is_claimed() {
    for restore in [Action::Restore, Action::Revert] {
        Story::tell(|story| {
            let holder = story.world.join(Role::Holder).expect("a manager is up");
            story.ready(holder);
            assert!(story.write(holder, 0).is_done());
            let standby = story.join(Role::Standby);
            story.step(Action::Backup);

            let opening = story.hold_for(standby, Site::Open, Story::ALL);
            story.world.promote(standby).expect("a manager is up");
            story.wait(1);
            story.step(restore);
            story.lose(opening);

            let write = story.write(standby, 0);
            for _ in 0..20 {
                story.heartbeats(Story::ALL);
                story.step(Action::Notify);
                story.wait(1);
            }
            story.must_succeed(write);
        });
    }
}
