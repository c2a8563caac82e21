//! The answers to `Get`s and `Append`s count for a fence check, but only as a `Confirm`'s would.

use stonework_lab_sim::{Action, Lie, NodeId, Setup, Site, Story};

/// A holder whose first blocks are in a segment, and whose members have all just said that its log is open.
fn store_a_segment(story: &mut Story) -> NodeId {
    let holder = story.takeover();
    let write = story.write_large(holder);
    story.must_succeed(write);
    holder
}

/// Begins reads whose `Get`s go to four members.
fn read_a_row(story: &mut Story, holder: NodeId) {
    (0..4).for_each(|column| _ = story.read(holder, 8 * column));
}

#[test]
fn a_read_needs_no_confirm_if_later_gets_or_appends_are_answered() {
    Story::tell(|story| {
        let holder = store_a_segment(story);
        story.hold_for(holder, Site::Confirm, Story::ALL);

        let lone = story.read(holder, 0);
        assert!(!lone.is_done());
        read_a_row(story, holder);
        assert!(lone.is_done());

        let hole = story.read(holder, 100);
        assert!(!hole.is_done());
        story.write(holder, 101);
        assert!(hole.is_done());
    });
}

#[test]
fn a_deep_queue_holds_a_check_back_only_while_its_reads_wait_for_disks() {
    Story::tell(|story| {
        let holder = store_a_segment(story);
        let gets = story.hold_for(holder, Site::Get, Story::ALL);
        let checked = [0, 1, 2, 3].map(|block| story.read(holder, block));
        assert!(story.read(holder, 100).is_done());

        let unchecked = story.read(holder, 4);
        let confirms = story.hold_for(holder, Site::Confirm, Story::ALL);
        story.go(gets);
        assert!(checked.iter().all(|it| it.is_done()) && !unchecked.is_done());
        story.go(confirms);
        assert!(unchecked.is_done());
    });
}

#[test]
fn a_late_answer_to_an_earlier_request_covers_no_read() {
    Story::tell(|story| {
        let old = store_a_segment(story);
        let answers = story.delay(Site::Answer, Story::ALL, |story| {
            read_a_row(story, old);
            story.write(old, 101);
        });
        story.hold_for(old, Site::Learn, []);
        let new = story.takeover();
        assert!(story.write(new, 100).is_done());

        // The earlier requests are sent again after the read has arrived.
        story.hold_for(old, Site::Confirm, Story::ALL);
        story.hold_for(old, Site::Append, Story::ALL);
        story.hold_for(old, Site::Get, Story::ALL);
        story.read(old, 100);
        story.wait(2);
        story.go(answers);
    });
}

/// The next holder has the same key, so the members still serve the old one's `Get`s.
fn read_behind_a_successor(story: &mut Story, next_log: std::ops::Range<u32>) {
    let old = store_a_segment(story);
    story.hold_for(old, Site::Learn, []);
    story.hold_for(old, Site::Confirm, Story::ALL);
    story.place_logs_on(next_log);
    let new = story.reopen();
    assert!(story.write(new, 0).is_done());
    read_a_row(story, old);
}

#[test]
fn a_get_at_a_member_that_has_the_fence_covers_no_read() {
    Story::tell(|story| read_behind_a_successor(story, 6..12));
}

#[test]
fn a_get_at_a_member_of_the_next_log_covers_no_read() {
    Story::tell(|story| read_behind_a_successor(story, 0..6));
}

#[test]
fn a_get_at_a_member_that_has_forgotten_the_fence_covers_no_read() {
    let setup = Setup {
        loses_logs: true,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let old = store_a_segment(story);
        story.step(Action::Backup);
        story.hold_for(old, Site::Learn, []);
        story.corrupt(0, Lie::Deny);
        story.cut_off([5]);
        story.place_logs_on(6..12);
        let new = story.takeover();
        assert!(story.write(new, 100).is_done());

        story.roll_back([1]);
        story.cut_off(2..5);
        story.read(old, 100);
        read_a_row(story, old);
    });
}
