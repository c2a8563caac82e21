//! A deposed holder gets nothing more, and a holder reads only what every later one will.

use stonework_lab_sim::{Action, Lie, NodeId, Site, Story};

#[test]
fn a_deposed_holder_cannot_read_on_the_word_of_a_liar_and_a_straggler() {
    Story::tell(|story| {
        let old = story.takeover();
        story.write(old, 0);
        story.corrupt(0, Lie::Deny);
        story.cut_off([5]);
        let new = story.takeover();
        assert!(story.write(new, 0).is_done());

        story.cut_off(1..5);
        story.read(old, 0);
    });
}

#[test]
fn a_read_does_not_join_a_fence_check_that_was_sent_before_it() {
    Story::tell(|story| {
        let old = story.takeover();
        story.write(old, 0);
        let confirmations = story.hold_for(old, Site::Answer, Story::ALL);
        story.read(old, 0);

        let new = story.takeover();
        story.write(new, 0);
        story.read(old, 0);
        story.go(confirmations);
    });
}

#[test]
fn a_member_that_has_given_its_list_takes_no_more_entries() {
    Story::tell(|story| {
        let old = story.takeover();
        story.hold(Site::Submit, []);
        story.takeover();
        story.write(old, 0);
    });
}

#[test]
fn a_holder_does_not_read_a_write_that_a_close_may_pass_over() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.hold_for(holder, Site::Append, 1..6);
        story.write(holder, 0);
        story.read(holder, 0);
        story.takeover();
    });
}

#[test]
fn a_write_of_one_sector_does_not_undo_a_write_that_is_on_its_way() {
    Story::tell(|story| {
        let holder = story.takeover();
        let first = story.delay(Site::Append, Story::ALL, |story| _ = story.write(holder, 0));
        story.patch(holder, 0..1);
        story.go(first);
    });
}

/// The holder has asked for a new log, and never hears that it has got one. Nobody tells the old log
/// anything either, since it is on other servers than the group.
fn take_over_during_an_unheard_move(story: &mut Story) -> NodeId {
    story.place_logs_on(6..12);
    let old = story.takeover();

    story.place_logs_on(0..6);
    let commit = story.delay(Site::Submit, [], |story| story.step(Action::Move));
    story.hold_for(old, Site::Learn, []);
    story.go(commit);
    let new = story.takeover();
    assert!(story.write(new, 0).is_done());
    old
}

#[test]
fn a_holder_that_is_leaving_its_log_does_not_read() {
    Story::tell(|story| {
        let old = take_over_during_an_unheard_move(story);
        story.read(old, 0);
    });
}

#[test]
fn a_holder_that_is_leaving_its_log_does_not_write() {
    Story::tell(|story| {
        let old = take_over_during_an_unheard_move(story);
        story.write(old, 1);
    });
}

#[test]
fn a_holder_keeps_its_log_if_the_manager_has_died_since_its_demand() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        let log = story.record().log.id;
        let votes = story.delay(Site::Amend, Story::ALL, |story| story.step(Action::Move));
        story.step(Action::Outage);
        story.go(votes);

        let calls = [story.write(holder, 1), story.read(holder, 0)];
        story.wait(1);
        calls.into_iter().for_each(|call| story.must_succeed(call));

        story.step(Action::Outage);
        story.wait(3);
        assert!(story.record().log.id > log);
    });
}

#[test]
fn an_interrupted_write_is_not_repeated_over_another_holders() {
    Story::tell(|story| {
        let old = story.takeover();
        story.delay(Site::Answer, Story::ALL, |story| _ = story.write(old, 0));

        // The host stays attached, so the old holder could open the volume again.
        let new = story.reopen();
        story.read(new, 0);
        story.write(new, 0);
        story.wait(2);
    });
}

#[test]
fn an_interrupted_write_is_repeated_if_only_the_steward_has_had_the_volume() {
    Story::tell(|story| {
        let holder = story.takeover();
        let appends = story.hold_for(holder, Site::Append, Story::ALL);
        let write = story.write(holder, 0);
        story.step(Action::Reclose);
        story.go(appends);
        story.must_succeed(write);
    });
}

#[test]
fn a_dead_process_that_opens_late_deposes_nobody() {
    Story::tell(|story| {
        story.takeover();
        let late = story.delay(Site::Open, [], |story| {
            let dead = story.reopen();
            story.world.kill(dead);
        });
        let holder = story.reopen();
        story.go(late);
        story.step(Action::Notify);

        let write = story.write(holder, 0);
        story.must_succeed(write);
    });
}
