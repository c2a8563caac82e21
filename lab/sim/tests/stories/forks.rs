//! Two managers sign records that contradict each other.

use stonework_lab_sim::{Action, Lie, NodeId, Provenance, Site, Story, World};
use stonework_map::ServerId;

/// Server 6 replaces member 5. Only the holder hears of that before the manager is restored and resumed.
fn lose_a_replacement(story: &mut Story) -> NodeId {
    let holder = story.takeover();
    story.step(Action::Backup);
    story.hold_for(holder, Site::Submit, []);
    story.replace(5, 6);
    story.step(Action::Notify);

    story.restore(Provenance::Backup);
    for _ in 0..2 {
        story.heartbeats(Story::ALL);
        story.step(Action::Notify);
    }
    story.heartbeats(Story::ALL);
    holder
}

/// Member 0 is slow, so the write needs the receipt of the holder's joiner.
fn write_and_hand_over(story: &mut Story, holder: NodeId) {
    story.hold_for(holder, Site::Put, [0]);
    assert!(story.write_large(holder).is_done());
    story.world.kill(holder);
    story.reopen();
}

#[test]
fn a_write_outlives_a_replacement_of_which_only_its_holder_has_heard() {
    Story::tell(|story| {
        let holder = lose_a_replacement(story);
        write_and_hand_over(story, holder);
    });
}

#[test]
fn a_write_outlives_a_replacement_that_a_restored_manager_makes_again_with_another_joiner() {
    Story::tell(|story| {
        let holder = lose_a_replacement(story);
        if story.member(5) == 5 {
            story.replace(5, 7);
        }
        story.heartbeats(Story::ALL);
        write_and_hand_over(story, holder);
    });
}

/// Two managers run on copies of one database, and each proposes the next record.
fn race_two_managers(start_the_second: fn(&mut World, Provenance)) {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.step(Action::Backup);
        story.restore(Provenance::Snapshot);
        let first = story.delay(Site::Propose, 0..6, |story| story.commit(holder));
        story.world.kill(holder);

        start_the_second(&mut story.world, Provenance::Snapshot);
        story.wait(1);
        let second = story.delay(Site::Propose, 0..6, |story| story.step(Action::Grow));
        story.go(first);
        story.go(second);
    });
}

#[test]
fn of_two_managers_that_begin_one_after_the_other_only_one_signs() {
    race_two_managers(World::restore_manager);
}

#[test]
fn of_two_managers_that_begin_in_one_millisecond_only_one_signs() {
    race_two_managers(World::restore_twin_manager);
}

#[test]
fn a_member_that_restarts_knows_to_which_process_it_has_promised_a_term() {
    race_two_managers(|world, provenance| {
        for server in (0..6).map(ServerId) {
            world.stop_server(server);
            world.start_server(server);
        }
        world.restore_twin_manager(provenance);
        world.heartbeats(true);
    });
}

/// The members have reported nothing newer, and the second record has yet to reach them. So it would not help if
/// a `Put` named its record.
#[test]
fn a_write_outlives_a_replacement_that_a_restored_manager_makes_again_on_earlier_reports() {
    Story::tell(|story| {
        let holder = lose_a_replacement(story);
        story.hold(Site::Report, Story::ALL);
        story.hold_for(holder, Site::Put, [0]);
        assert!(story.write_large(holder).is_done());
        story.begin_replacing(5, 7);
        story.ballots(4, Story::ALL);
        story.world.kill(holder);
        story.reopen();
    });
}

#[test]
fn a_late_request_for_a_promise_does_not_cost_a_manager_the_member() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.step(Action::Backup);
        let late = story.delay(Site::Promise, [0], |story| {
            story.restore(Provenance::Snapshot)
        });
        let holder = story.takeover();
        story.write(holder, 1);
        story.go(late);

        // The end of a close needs all five others.
        story.corrupt(5, Lie::Silent);
        story.takeover();
    });
}

#[test]
fn a_restored_manager_finishes_a_lost_replacement_unasked() {
    Story::tell(|story| {
        lose_a_replacement(story);
        must_have_seated(story, 6);
    });
}

fn must_have_seated(story: &Story, joiner: u32) {
    let member = story.member(5);
    assert_eq!(member, joiner, "a promise is broken: Fork: the last seat");
}

/// A volume with a write, of which there is a back-up.
fn back_up_a_volume(story: &mut Story) {
    let holder = story.takeover();
    story.write_large(holder);
    story.heartbeats(Story::ALL);
    story.step(Action::Backup);
}

/// A manager starts on the back-up and wants server 7 in place of member 5. It hears only these servers.
fn replace_after_a_restore(story: &mut Story, heard: [u32; 4]) {
    let unheard = story.hold(Site::Report, (0..6).filter(|it| !heard.contains(it)));
    story.restore(Provenance::Snapshot);
    story.begin_replacing(5, 7);
    story.ballots(4, heard);
    story.lose(unheard);
}

#[test]
fn one_member_that_has_restarted_shows_a_groups_proposal_beside_a_liar() {
    Story::tell(|story| {
        back_up_a_volume(story);
        story.begin_replacing(5, 6);
        story.ballots(4, 0..4);
        must_have_seated(story, 6);

        story.corrupt(2, Lie::Deny);
        story.restart([3]);
        replace_after_a_restore(story, [2, 3, 4, 5]);
        must_have_seated(story, 6);
    });
}

#[test]
fn three_members_do_not_decide_a_groups_record() {
    Story::tell(|story| {
        back_up_a_volume(story);
        story.begin_replacing(5, 6);
        story.ballots(4, 0..3);
        story.corrupt(2, Lie::Deny);
        replace_after_a_restore(story, [2, 3, 4, 5]);
        must_have_seated(story, 7);
    });
}

#[test]
fn a_groups_record_is_not_signed_on_promises_alone() {
    Story::tell(|story| {
        back_up_a_volume(story);
        story.begin_replacing(5, 6);
        story.ballots(1, 0..6);
        let proposals = story.hold(Site::Orders, Story::ALL);
        story.ballots(3, 0..6);
        story.lose(proposals);
        replace_after_a_restore(story, [0, 1, 2, 3]);
        must_have_seated(story, 7);
    });
}

#[test]
fn a_groups_proposal_counts_only_from_the_disk() {
    Story::tell(|story| {
        back_up_a_volume(story);
        story.begin_replacing(5, 6);
        story.ballots(2, 0..4);
        story.stall_disks(0..3);
        story.ballots(2, 0..4);
        story.restart(0..3);
        replace_after_a_restore(story, [0, 1, 2, 4]);
    });
}

#[test]
fn of_two_proposals_for_a_group_a_third_manager_signs_the_later() {
    Story::tell(|story| {
        back_up_a_volume(story);
        // The fourth promise is answered with the proposal, so only member 3 has that.
        story.begin_replacing(5, 6);
        story.ballots(2, 0..4);
        replace_after_a_restore(story, [0, 1, 2, 4]);
        must_have_seated(story, 7);

        replace_after_a_restore(story, [2, 3, 4, 5]);
        must_have_seated(story, 7);
    });
}

/// Two managers run side by side, and the servers go from one to the other. Only ballots tell of the second.
fn race_for_a_seat(start_the_second: fn(&mut World, Provenance)) {
    Story::tell(|story| {
        back_up_a_volume(story);
        let checks = story.hold(Site::Promise, Story::ALL);
        story.restore(Provenance::Snapshot);
        let first = story.world.leader();
        story.begin_replacing(5, 6);
        story.ballots(2, 0..4);

        let unheard = story.hold(Site::Report, [3]);
        start_the_second(&mut story.world, Provenance::Snapshot);
        story.begin_replacing(5, 7);
        story.ballots(2, [0, 1, 2, 4]);
        story.lose(unheard);

        let second = story.world.switch_to_manager(first);
        story.ballots(3, 0..4);
        story.world.switch_to_manager(second);
        story.ballots(3, [0, 1, 2, 4]);
        story.lose(checks);
    });
}

#[test]
fn an_overtaken_manager_replaces_no_member() {
    race_for_a_seat(World::restore_manager);
}

#[test]
fn two_managers_of_one_millisecond_do_not_both_replace_a_member() {
    race_for_a_seat(World::restore_twin_manager);
}

/// A second manager wants another joiner, and none of its ballots arrives before the first has signed.
fn decide_in_between(has_first_asked: bool) {
    Story::tell(|story| {
        back_up_a_volume(story);
        let checks = story.hold(Site::Promise, Story::ALL);
        let first = story.world.leader();
        story.begin_replacing(5, 6);
        story.ballots(has_first_asked.into(), 0..6);

        let questions = story.hold(Site::Orders, Story::ALL);
        story.restore(Provenance::Snapshot);
        story.begin_replacing(5, 7);
        story.ballots(1, 0..6);
        story.lose(questions);

        let second = story.world.switch_to_manager(first);
        story.ballots(4, 0..6);
        must_have_seated(story, 6);
        story.world.switch_to_manager(second);
        story.ballots(4, 0..6);
        must_have_seated(story, 6);
        story.lose(checks);
    });
}

#[test]
fn a_manager_proposes_nothing_for_a_group_before_it_has_promises() {
    decide_in_between(false);
}

#[test]
fn a_manager_does_not_take_the_promises_to_another_for_its_own() {
    decide_in_between(true);
}
