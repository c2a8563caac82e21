//! Server 1 restarts on a disk that has gone back unnoticed, and keeps its seat. It is one of the f until the manager
//! says that the volume is no longer exposed. The moment that it does, server 0 begins to lie.

use stonework_lab_sim::{Action, Call, Lie, NodeId, Provenance, Setup, Site, Story};

use crate::quorums::close_without_the_last_witness;

fn tell(story: impl Fn(&mut Story, NodeId)) {
    let setup = Setup {
        loses_logs: true,
        ..Story::setup()
    };
    Story::tell_with(setup, |told| {
        let holder = told.takeover();
        told.heartbeats(Story::ALL);
        told.heartbeats(Story::ALL);
        story(told, holder);
    });
}

/// The write does not reach server 5, and server 1 will lose it.
fn write_after_the_last_heartbeat(story: &mut Story, holder: NodeId) -> Call {
    story.step(Action::Backup);
    story.hold_for(holder, Site::Append, [5]);
    story.write(holder, 0)
}

fn slip(story: &mut Story) {
    story.roll_back([1]);
    story.heartbeats([1]);
    story.heartbeats([1]);
}

/// A commit that names an earlier return of server 1 is on its way.
fn begin_a_commit_after_a_restart(story: &mut Story) -> stonework_lab_sim::HoldId {
    story.restart([1]);
    story.heartbeats([1]);
    story.heartbeats([1]);
    story.delay(Site::Submit, [], |story| story.step(Action::Notify))
}

fn lie_if_the_manager_says_so(story: &mut Story, holder: NodeId) {
    story.world.kill(holder);
    if !story.is_exposed() {
        story.corrupt(0, Lie::Deny);
    }
    close_without_the_last_witness(story);
}

#[test]
fn a_commit_that_names_the_return_ends_the_exposure_and_keeps_the_log() {
    tell(|story, holder| {
        let log = story.record().log.clone();
        assert!(write_after_the_last_heartbeat(story, holder).is_done());
        slip(story);
        story.step(Action::Notify);
        assert!(!story.is_exposed() && story.record().log == log);
        lie_if_the_manager_says_so(story, holder);
    });
}

#[test]
fn the_holders_own_commits_end_an_exposure_unasked() {
    tell(|story, holder| {
        story.step(Action::Backup);
        slip(story);
        for is_exposed in [true, false] {
            story.write(holder, 0);
            story.commit(holder);
            assert_eq!(story.is_exposed(), is_exposed);
        }
    });
}

#[test]
fn a_commit_that_began_before_the_return_does_not_end_the_exposure() {
    tell(|story, holder| {
        story.write(holder, 1);
        let commit = story.delay(Site::Submit, [], |story| story.commit(holder));
        assert!(write_after_the_last_heartbeat(story, holder).is_done());
        slip(story);
        story.go(commit);
        lie_if_the_manager_says_so(story, holder);
    });
}

#[test]
fn a_commit_that_names_an_earlier_return_of_the_server_does_not_end_the_exposure() {
    tell(|story, holder| {
        let commit = begin_a_commit_after_a_restart(story);
        assert!(write_after_the_last_heartbeat(story, holder).is_done());
        slip(story);
        story.go(commit);
        lie_if_the_manager_says_so(story, holder);
    });
}

#[test]
fn a_commit_that_names_a_return_of_an_earlier_term_does_not_end_the_exposure() {
    tell(|story, holder| {
        let (commit, before) = (
            begin_a_commit_after_a_restart(story),
            story.record().view.commit,
        );
        let repeats = story.hold(Site::Submit, []);
        story.step(Action::Outage);
        story.step(Action::Outage);
        assert!(write_after_the_last_heartbeat(story, holder).is_done());
        slip(story);
        story.go(commit);
        story.go(repeats);
        story.wait(20);
        assert_eq!(story.record().view.commit, before + 1);
        lie_if_the_manager_says_so(story, holder);
    });
}

#[test]
fn a_record_that_a_restored_manager_adopts_is_exposed() {
    tell(|story, holder| {
        story.step(Action::Backup);
        story.write(holder, 1);
        story.commit(holder);
        story.hold_for(holder, Site::Append, [5]);
        assert!(story.write(holder, 0).is_done());
        story.roll_back([1]);
        let promises = story.delay(Site::Promise, Story::ALL, |story| {
            story.restore(Provenance::Backup)
        });
        story.heartbeats([1]);
        story.go(promises);
        story.heartbeats([1]);
        story.heartbeats([1]);
        lie_if_the_manager_says_so(story, holder);
    });
}

#[test]
fn a_word_from_before_the_write_that_nothing_is_uncommitted_does_not_end_the_exposure() {
    tell(|story, holder| {
        assert!(write_after_the_last_heartbeat(story, holder).is_done());
        slip(story);
        story.review();
        lie_if_the_manager_says_so(story, holder);
    });
}

#[test]
fn a_word_that_nothing_is_acknowledged_does_not_end_the_exposure() {
    tell(|story, holder| {
        let last_acknowledgement = story.hold_for(holder, Site::Append, [0]);
        let write = write_after_the_last_heartbeat(story, holder);
        slip(story);
        story.heartbeats(Story::ALL);
        story.heartbeats(Story::ALL);
        story.review();
        assert!(write.outcome().is_none());
        story.go(last_acknowledgement);
        assert!(write.is_done());
        lie_if_the_manager_says_so(story, holder);
    });
}

/// Only servers 0 to 2 have the proposal of the last record, and nobody has the record. Server 1 is still waiting for it.
#[test]
fn a_word_that_the_log_is_empty_does_not_make_up_for_a_lost_proposal() {
    tell(|story, _| {
        story.step(Action::Backup);
        story.delay(Site::Propose, 3..6, |story| story.reseat([]));
        story.roll_back([1]);
        story.hold(Site::Orders, []);
        story.step(Action::Admit);
        story.review();
        story.step(Action::Kill);
        if !story.is_exposed() {
            story.corrupt(0, Lie::Deny);
        }
        story.delay(Site::Promise, [2], |story| {
            story.restore(Provenance::Backup)
        });
        story.wait(1);
    });
}
