//! Beyond the bound: beside a liar, other servers lose their logs. That may stall the volume, but must
//! never give a wrong answer.

use stonework_lab_sim::{Action, Lie, NodeId, Setup, Site, Story};
use stonework_map::ServerId;

use crate::quorums::{close_without_the_last_witness, write_to_a_bare_quorum};

fn tell(story: impl Fn(&mut Story)) {
    let setup = Setup {
        loses_logs: true,
        ..Story::setup()
    };
    Story::tell_with(setup, story);
}

/// Member 1 forgets a write that only 1 to 4 have, after a heartbeat has told of it.
fn forget_a_write(story: &mut Story) {
    let holder = story.takeover();
    story.step(Action::Backup);
    write_to_a_bare_quorum(story, holder);
    story.heartbeats(Story::ALL);
    story.roll_back([1]);
}

#[test]
fn a_server_denies_nothing_before_it_is_admitted() {
    tell(|story| {
        forget_a_write(story);
        close_without_the_last_witness(story);
    });
}

#[test]
fn an_old_disk_is_not_admitted_to_its_old_logs() {
    tell(|story| {
        forget_a_write(story);
        story.heartbeats([1]);
        close_without_the_last_witness(story);
    });
}

#[test]
fn an_old_disk_cannot_catch_up_while_it_waits() {
    tell(|story| {
        forget_a_write(story);
        for _ in 0..8 {
            story.restart([1]);
        }
        story.heartbeats([1]);
        close_without_the_last_witness(story);
    });
}

#[test]
fn a_clean_restart_does_not_make_an_old_disk_sound() {
    tell(|story| {
        forget_a_write(story);
        story.heartbeats([1]);
        story.heartbeats([1]);
        story.restart([1]);
        story.heartbeats([1]);
        close_without_the_last_witness(story);
    });
}

#[test]
fn an_admission_does_not_serve_the_next_run() {
    tell(|story| {
        story.restart([1]);
        let late = story.delay(Site::Orders, [], |story| story.heartbeats([1]));
        story.heartbeats([1]);
        forget_a_write(story);
        story.go(late);
        close_without_the_last_witness(story);
    });
}

#[test]
fn a_disk_that_comes_back_in_place_of_its_successor_is_not_sound() {
    tell(|story| {
        // The first disk does much work of which no heartbeat tells, and is then taken out.
        let holder = story.takeover();
        for _ in 0..30 {
            story.write(holder, 1);
        }
        story.step(Action::Backup);
        story.world.lose_rows(ServerId(1), true);
        story.wait(1);
        story.heartbeats([1]);

        // Its successor serves a new log, and has done less work when the first disk is put back.
        story.step(Action::Move);
        write_to_a_bare_quorum(story, holder);
        story.heartbeats(Story::ALL);
        story.roll_back([1]);
        story.heartbeats([1]);
        close_without_the_last_witness(story);
    });
}

#[test]
fn members_that_have_forgotten_the_fence_acknowledge_nothing() {
    tell(|story| {
        let old = story.takeover();
        story.step(Action::Backup);
        story.corrupt(0, Lie::Deny);
        story.place_logs_on(6..12);
        story.hold(Site::Propose, [5]);
        story.hold(Site::List, [5]);
        story.hold(Site::Submit, []);
        story.takeover();

        story.roll_back(1..4);
        story.cut_off([4]);
        story.write(old, 0);
    });
}

/// The log on 6 to 11 is closed, and the next holder writes. Member 6 lies, and 11 has heard nothing.
fn close_behind_the_holders_back(story: &mut Story, old: NodeId) {
    story.write(old, 0);
    story.corrupt(6, Lie::Deny);
    story.cut_off([11]);
    story.place_logs_on(0..6);
    let new = story.takeover();
    assert!(story.write(new, 0).is_done());
    story.cut_off(8..11);
}

#[test]
fn a_member_that_has_forgotten_the_fence_confirms_nothing() {
    tell(|story| {
        story.place_logs_on(6..12);
        let old = story.takeover();
        story.step(Action::Backup);
        close_behind_the_holders_back(story, old);
        story.roll_back([7]);
        story.read(old, 0);
    });
}

#[test]
fn a_member_that_has_forgotten_a_whole_volume_unnoticed_does_not_speak_for_its_retired_log() {
    tell(|story| {
        story.heartbeats(Story::ALL);
        story.step(Action::Backup);
        story.place_logs_on(6..12);
        let old = story.takeover();
        close_behind_the_holders_back(story, old);

        // The server reports no volume, and so gets no record with its admission.
        story.roll_back([7]);
        story.heartbeats([7]);
        story.read(old, 0);
    });
}

#[test]
fn a_live_holder_leaves_a_log_whose_members_have_all_lost_their_disks() {
    Story::tell(|story| {
        // The manager admits no blank disks in place of most of a group.
        story.place_logs_on(6..12);
        let holder = story.takeover();
        story.write(holder, 0);
        for server in 6..12 {
            story.world.lose_rows(ServerId(server), true);
        }
        story.wait(1);
        story.heartbeats(Story::ALL);
        story.heartbeats(Story::ALL);
        story.step(Action::Notify);

        let write = story.write(holder, 1);
        story.must_succeed(write);
    });
}
