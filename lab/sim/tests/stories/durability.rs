//! A member vouches only for what is on its disk. In each story the group's disks take nothing more, and
//! then the power goes everywhere.

use std::time::Duration;

use stonework_lab_sim::{Action, NodeId, Setup, Site, Story};

fn cut_the_power(story: &mut Story, holder: NodeId) {
    story.world.kill(holder);
    story.restart(Story::ALL);
}

fn hold_with_the_log_elsewhere(story: &mut Story) -> NodeId {
    story.place_logs_on(6..12);
    let holder = story.takeover();
    story.heartbeats(Story::ALL);
    holder
}

#[test]
fn an_entry_is_acknowledged_only_from_the_disk() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.stall_disks(0..6);
        story.write(holder, 0);
        cut_the_power(story, holder);
    });
}

#[test]
fn a_receipt_is_given_only_from_the_disk() {
    Story::tell(|story| {
        let holder = hold_with_the_log_elsewhere(story);
        story.stall_disks(0..6);
        story.write_large(holder);
        cut_the_power(story, holder);
    });
}

#[test]
fn a_vote_is_given_only_from_the_disk() {
    Story::tell(|story| {
        let holder = hold_with_the_log_elsewhere(story);
        story.write(holder, 0);
        let amends = story.delay(Site::Amend, 0..6, |story| story.commit(holder));
        story.stall_disks(0..6);
        story.go(amends);
        cut_the_power(story, holder);
    });
}

#[test]
fn a_proposal_is_acknowledged_only_from_the_disk() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.step(Action::Backup);
        story.stall_disks(0..6);
        story.step(Action::Grow);
        story.step(Action::Outage);
        cut_the_power(story, holder);
        story.step(Action::Restore);
    });
}

#[test]
fn real_stores_keep_what_they_have_acknowledged_through_power_cuts() {
    let setup = Setup {
        has_real_stores: true,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        for _ in 0..3 {
            let holder = story.takeover();
            let large = story.write_large(holder);
            story.must_succeed(large);
            story.commit(holder);
            let write = story.write(holder, 0);
            story.must_succeed(write);

            // The power goes in the middle of further writes.
            story.world.write(holder, 0..512);
            story.world.write(holder, 512..520);
            story.world.run_for(Duration::from_micros(300));
            story.world.kill(holder);
            story.restart(Story::ALL);
            (0..2).for_each(|_| story.heartbeats(Story::ALL));
        }
    });
}
