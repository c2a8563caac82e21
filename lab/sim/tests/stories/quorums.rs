//! Each quorum of the log is only just large enough.

use stonework_lab_sim::{Lie, NodeId, Site, Story};
use stonework_map::ServerId;

/// Longer than a closer waits for the members beyond its quorum.
pub const BEYOND_THE_SLACK: u64 = 3;

/// A write is acknowledged on the word of the liar 0, and without 5. Only 1 to 4 have it.
pub fn write_to_a_bare_quorum(story: &mut Story, holder: NodeId) {
    story.corrupt(0, Lie::Deny);
    story.hold_for(holder, Site::Append, [5]);
    assert!(story.write(holder, 0).is_done());
}

/// A closer has to do without 4.
pub fn close_without_the_last_witness(story: &mut Story) {
    story.cut_off([4]);
    let closer = story.takeover();
    story.wait(BEYOND_THE_SLACK);
    story.read(closer, 0);
}

#[test]
fn a_write_that_three_correct_members_have_is_not_acknowledged() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.corrupt(0, Lie::Deny);
        story.hold_for(holder, Site::Append, [1, 5]);
        story.write(holder, 0);
        close_without_the_last_witness(story);
    });
}

#[test]
fn an_entry_that_three_members_list_counts() {
    Story::tell(|story| {
        let holder = story.takeover();
        write_to_a_bare_quorum(story, holder);
        close_without_the_last_witness(story);
        assert!(!story.record().log.is_fenced);
    });
}

#[test]
fn a_closer_does_not_make_do_with_four_lists() {
    Story::tell(|story| {
        let holder = story.takeover();
        write_to_a_bare_quorum(story, holder);
        story.hold(Site::List, [3, 4]);
        story.takeover();
        story.wait(BEYOND_THE_SLACK);
    });
}

#[test]
fn a_closer_does_not_pass_over_an_entry_on_four_answers() {
    Story::tell(|story| {
        let holder = story.takeover();
        write_to_a_bare_quorum(story, holder);
        story.hold(Site::Fetch, [3, 4]);
        story.takeover();
        story.wait(BEYOND_THE_SLACK);
    });
}

#[test]
fn a_closer_applies_the_entries_in_order() {
    Story::tell(|story| {
        let holder = story.takeover();
        for _ in 0..10 {
            story.write(holder, 0);
        }
        story.takeover();
    });
}

#[test]
fn a_write_survives_a_false_acknowledger_and_then_another_liar() {
    for slow in [Site::List, Site::Fetch] {
        Story::tell(|story| {
            let holder = story.takeover();
            write_to_a_bare_quorum(story, holder);
            story.world.reform(ServerId(0));
            story.corrupt(1, Lie::Deny);

            // Five members answer at once, and only two of them own to having the entry.
            let last_witness = story.hold(slow, [4]);
            story.takeover();
            story.wait(1);
            story.go(last_witness);
        });
    }
}

#[test]
fn a_write_survives_two_members_that_forget_it_unnoticed() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.step(stonework_lab_sim::Action::Backup);
        story.hold_for(holder, Site::Append, [5]);
        assert!(story.write(holder, 0).is_done());
        story.world.kill(holder);
        story.roll_back([0, 1]);
        story.heartbeats([0, 1]);

        let last_witness = story.hold(Site::List, [4]);
        story.takeover();
        story.wait(1);
        story.go(last_witness);
    });
}

#[test]
fn a_close_ends_although_a_liar_lists_an_entry_and_withholds_it() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.corrupt(0, Lie::Boast);
        story.hold_for(holder, Site::Append, 3..6);
        story.write(holder, 0);

        let closer = story.takeover();
        story.wait(BEYOND_THE_SLACK);
        let read = story.read(closer, 0);
        story.must_succeed(read);
    });
}
