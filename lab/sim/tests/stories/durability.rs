//! A member vouches only for what is on its disk. In each story the group's disks take nothing more, and
//! then the power goes everywhere.

use std::time::Duration;

use stonework_lab_sim::{Action, NodeId, Setup, Site, Story};
use stonework_map::ServerId;
use stonework_store::Stall;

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
fn a_close_ends_beside_three_members_with_an_ended_logs_entries() {
    Story::tell(|story| {
        let first = story.takeover();
        for _ in 0..5 {
            story.write(first, 0);
        }
        story.step(Action::Backup);
        let second = story.takeover();
        story.write(second, 1);
        for server in 0..3 {
            story.world.revive_rows(ServerId(server));
            story.wait(1);
            story.heartbeats(Story::ALL);
        }

        let third = story.takeover();
        let read = story.read(third, 1);
        story.must_end(read);
    });
}

fn with_real_stores() -> Setup {
    Setup {
        has_real_stores: true,
        ..Story::setup()
    }
}

#[test]
fn a_receipt_waits_for_the_announcement_of_its_slots() {
    Story::tell_with(with_real_stores(), |story| {
        let holder = hold_with_the_log_elsewhere(story);
        story.stall_stores(Stall::Journal, 0..6);
        story.write_large(holder);
        cut_the_power(story, holder);
    });
}

#[test]
fn a_start_finds_an_acknowledged_part_by_its_announcement() {
    Story::tell_with(with_real_stores(), |story| {
        let holder = hold_with_the_log_elsewhere(story);
        let large = story.write_large(holder);
        story.must_succeed(large);
        cut_the_power(story, holder);
    });
}

#[test]
fn a_put_that_is_sent_again_gets_no_receipt_for_parts_that_were_only_announced() {
    Story::tell_with(with_real_stores(), |story| {
        let holder = hold_with_the_log_elsewhere(story);
        story.stall_stores(Stall::Slots, 0..6);
        story.write_large(holder);

        // A start reads some parts at random, and would soon find these missing.
        story.restart_stalled(Stall::Slots, 0..6);
        (0..2).for_each(|_| story.heartbeats(Story::ALL));
        story.wait(2);
        cut_the_power(story, holder);
    });
}

#[test]
fn real_stores_keep_what_they_have_acknowledged_through_power_cuts() {
    Story::tell_with(with_real_stores(), |story| {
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
