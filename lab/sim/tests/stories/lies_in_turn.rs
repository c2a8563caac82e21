//! Two servers lie one after the other, in a fleet whose commits are further apart than the lies.

use std::time::Duration;

use stonework_lab_sim::{Call, Lie, NodeId, Setup, Site, Story};
use stonework_map::ServerId;
use stonework_volume::Tuning;

use crate::quorums::BEYOND_THE_SLACK;

fn tell_in_a_fleet(story: impl Fn(&mut Story, NodeId)) {
    let tuning = Tuning {
        commit_after: Duration::from_secs(60),
        ..Story::setup().tuning
    };
    let setup = Setup {
        tuning,
        ..Story::setup()
    };
    Story::tell_with(setup, |told| {
        told.count_volumes_as(40_000);
        let holder = told.takeover();
        story(told, holder);
    });
}

/// Server 0 drops a change that server 5 misses, and 70 s later server 1 denies all in a close that lacks server 4.
/// Gives the number of commits in between.
fn lie_in_turn(story: &mut Story, change: impl FnOnce(&mut Story) -> Call) -> u64 {
    let before = story.record().view.commit;
    story.corrupt(0, Lie::Deny);
    let missed = [Site::Append, Site::Put].map(|site| story.hold(site, [5]));
    assert!(change(story).is_done());
    story.wait(1);
    missed.into_iter().for_each(|it| story.lose(it));
    story.world.reform(ServerId(0));

    story.wait(70);
    story.heartbeats(0..6);
    story.wait(5);
    let commits = story.record().view.commit - before;

    story.corrupt(1, Lie::Deny);
    story.cut_off([4]);
    let closer = story.takeover();
    story.wait(2 * BEYOND_THE_SLACK);
    story.cut_off([]);
    // These span the large write, and so every data column.
    for block in 0..32 {
        let read = story.read(closer, block);
        story.must_end(read);
    }
    commits
}

#[test]
fn a_small_write_outlasts_two_lies_over_a_minute_apart_with_no_commit() {
    tell_in_a_fleet(|story, holder| {
        assert_eq!(lie_in_turn(story, |story| story.write(holder, 0)), 0);
    });
}

#[test]
fn a_trim_outlasts_two_lies_over_a_minute_apart_with_no_commit() {
    tell_in_a_fleet(|story, holder| {
        story.write(holder, 0);
        story.commit(holder);
        assert_eq!(lie_in_turn(story, |story| story.trim(holder, 0)), 0);
    });
}

#[test]
fn a_large_write_that_a_liar_has_dropped_outlasts_another_lie_over_a_minute_later() {
    tell_in_a_fleet(|story, holder| {
        lie_in_turn(story, |story| story.write_large(holder));
    });
}

#[test]
fn a_fleets_holder_needs_no_early_commit_beside_a_dead_server() {
    tell_in_a_fleet(|story, holder| {
        let before = story.record().view.commit;
        story.write_large(holder);
        story.cut_off([5]);
        story.wait(200);
        assert_eq!(story.record().view.commit, before);
        story.cut_off([]);
    });
}

#[test]
fn a_lie_after_the_first_minute_is_noticed_in_the_next() {
    tell_in_a_fleet(|story, holder| {
        let before = story.record().view.commit;
        story.write_large(holder);
        story.wait(70);
        assert_eq!(story.record().view.commit, before);
        story.corrupt(0, Lie::Deny);
        story.cut_off([5]);
        story.wait(60);
        story.cut_off([]);
        story.world.reform(ServerId(0));
        story.wait(10);
        assert_eq!(story.record().view.commit, before + 1);
    });
}
