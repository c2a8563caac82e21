//! A commit gives up a member's seat while the guest goes on. Until the holder has the record, the word of a server
//! that may no longer be a member must not count.
//!
//! Server 0 lies, 5 leaves, and 6 joins.

use stonework_lab_sim::{Action, FalseEntry, Lie, NodeId, Provenance, Site, Spread, Story};
use stonework_map::ServerId;

use crate::quorums::BEYOND_THE_SLACK;

fn hold_beside_a_liar(story: &mut Story) -> NodeId {
    let holder = story.takeover();
    story.write(holder, 1);
    story.corrupt(0, Lie::Deny);
    story.place_logs_on([0, 1, 2, 3, 4, 6]);
    holder
}

fn has_seat(story: &Story, server: u32) -> bool {
    story.record().log.seat_of(ServerId(server)).is_some()
}

/// The write has a quorum only if the leaver counts. The holder then dies, so that no further commit covers it.
fn write_past_member_4(story: &mut Story, holder: NodeId) {
    story.hold_for(holder, Site::Append, [4]);
    story.write(holder, 0);
    story.world.kill(holder);
}

/// Of the members that the closer hears, only 1 and 2 have that write, unless the leaver is one.
fn close_without_member_3(story: &mut Story) {
    story.cut_off([3]);
    let closer = story.takeover();
    story.wait(BEYOND_THE_SLACK);
    story.read(closer, 0);
}

#[test]
fn a_guest_reads_and_writes_while_a_dead_members_seat_changes_and_no_manager_runs() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 1);
        let log = story.record().log.id;
        story.place_logs_on([0, 1, 2, 3, 4, 6]);
        story.cut_off([5]);
        let commit = story.delay(Site::Submit, [], |story| story.reseat([5]));
        story.step(Action::Outage);
        story.go(commit);

        let calls = [story.write(holder, 0), story.read(holder, 1)];
        calls.into_iter().for_each(|call| story.must_succeed(call));

        story.step(Action::Outage);
        story.wait(3);
        story.reseat([5]);
        assert!(story.record().log.id == log && has_seat(story, 6));
        story.cut_off([0, 5]);
        let write = story.write(holder, 0);
        story.must_succeed(write);
    });
}

#[test]
fn the_leavers_acknowledgement_does_not_count() {
    Story::tell(|story| {
        let holder = hold_beside_a_liar(story);
        let commit = story.delay(Site::Submit, [], |story| story.reseat([5]));
        write_past_member_4(story, holder);
        story.go(commit);
        assert!(has_seat(story, 6));
        close_without_member_3(story);
    });
}

#[test]
fn the_leaver_counts_no_more_once_the_commit_has_its_number() {
    Story::tell(|story| {
        let holder = hold_beside_a_liar(story);
        let votes = story.delay(Site::Amend, Story::ALL, |story| story.reseat([5]));
        story.hold_for(holder, Site::Append, [4, 6]);
        story.write(holder, 0);
        story.go(votes);
        story.world.kill(holder);
        assert!(has_seat(story, 6));
        close_without_member_3(story);
    });
}

#[test]
fn a_raised_quota_does_not_end_a_change_of_seats() {
    Story::tell(|story| {
        let holder = hold_beside_a_liar(story);
        let commit = story.hold(Site::Submit, []);
        story.reseat([5]);
        story.step(Action::Grow);
        story.step(Action::Notify);
        write_past_member_4(story, holder);
        story.go(commit);
        assert!(has_seat(story, 6));
        close_without_member_3(story);
    });
}

#[test]
fn a_holder_does_not_count_the_leaver_again_when_the_demand_is_taken_back() {
    Story::tell(|story| {
        let holder = hold_beside_a_liar(story);
        let proposal = story.delay(Site::Propose, Story::ALL, |story| story.reseat([5]));
        story.reseat([]);
        write_past_member_4(story, holder);
        story.go(proposal);
        assert!(has_seat(story, 6));
        close_without_member_3(story);
    });
}

#[test]
fn the_manager_fills_only_the_seats_that_the_commit_names() {
    Story::tell(|story| {
        let holder = hold_beside_a_liar(story);
        let commit = story.delay(Site::Submit, [], |story| story.reseat([4]));
        story.reseat([5]);
        write_past_member_4(story, holder);
        story.go(commit);
        close_without_member_3(story);
    });
}

/// The log is on other servers than the group, so that the leaver hears nothing of the takeover.
#[test]
fn the_leavers_confirmation_does_not_count() {
    Story::tell(|story| {
        story.place_logs_on(6..12);
        let old = story.takeover();
        story.corrupt(6, Lie::Deny);
        story.place_logs_on(5..11);
        let commit = story.delay(Site::Submit, [], |story| story.reseat([11]));
        assert!(story.write(old, 0).is_done());
        story.hold_for(old, Site::Learn, []);
        story.go(commit);
        assert!(has_seat(story, 5));

        story.cut_off([10]);
        story.place_logs_on(0..6);
        let new = story.takeover();
        assert!(story.write(new, 0).is_done());
        story.cut_off(7..10);
        story.read(old, 0);
    });
}

#[test]
fn an_entry_that_waits_for_a_silent_member_goes_to_the_joiner() {
    Story::tell(|story| {
        let holder = hold_beside_a_liar(story);
        story.corrupt(0, Lie::Silent);
        let commit = story.delay(Site::Submit, [], |story| story.reseat([5]));
        let write = story.write(holder, 0);
        assert!(write.outcome().is_none());
        story.go(commit);
        story.must_succeed(write);
    });
}

#[test]
fn a_holder_calls_a_member_slow_that_is_always_far_behind_its_quorum() {
    Story::tell(|story| {
        let holder = story.takeover();
        let write_for_seconds = |story: &mut Story, late_every: u32| {
            for count in 0..160 {
                let late = (count / 7 % late_every == 0).then_some(5);
                let hold = story.delay(Site::Append, late, |story| _ = story.write(holder, 0));
                story.go(hold);
            }
        };
        write_for_seconds(story, 2);
        assert_eq!(story.called_slow(), []);
        write_for_seconds(story, 1);
        assert_eq!(story.called_slow(), [ServerId(5)]);
    });
}

#[test]
fn a_restored_manager_finds_a_change_of_seats_that_is_only_a_proposal() {
    Story::tell(|story| {
        let holder = hold_beside_a_liar(story);
        story.step(Action::Backup);
        story.delay(Site::Propose, 3..6, |story| story.reseat([5]));
        story.hold_for(holder, Site::Append, [4]);
        assert!(story.write(holder, 0).is_done());
        story.world.kill(holder);

        story.step(Action::Restore);
        assert!(
            story
                .credentials()
                .volume
                .log
                .seat_of(ServerId(6))
                .is_some()
        );
        close_without_member_3(story);
    });
}

#[test]
fn an_overtaken_manager_signs_nothing_in_the_seats_that_its_successor_has_given() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.step(Action::Backup);
        let slow = story.delay(Site::Promise, 0..6, |story| story.step(Action::Restore));

        // The second restored manager asks no promise of server 0, nor of the joiners.
        story.delay(Site::Promise, [0], |story| {
            story.world.restore_manager(Provenance::Backup);
            story.wait(1);
        });
        story.step(Action::Notify);
        story.place_logs_on(6..12);
        (1..6).for_each(|leaver| story.reseat([leaver]));
        assert!(has_seat(story, 0) && (1..6).all(|it| !has_seat(story, it)));
        story.write(holder, 0);
        story.go(slow);
        story.commit(holder);
    });
}

#[test]
fn a_late_entry_does_not_convict_its_holder_at_a_member_that_has_another_position_by_now() {
    Story::tell(|story| {
        let holder = story.takeover();
        let position = |story: &Story| story.record().log.seat_of(ServerId(5)).unwrap().0;
        let first = position(story);
        let late = story.delay(Site::Append, [5], |story| _ = story.write(holder, 0));
        story.place_logs_on([0, 1, 2, 3, 4, 6]);
        story.reseat([5]);
        story.place_logs_on([1, 2, 3, 4, 5, 6]);
        story.reseat([0]);
        story.write(holder, 1);
        assert_ne!(position(story), first);
        story.go(late);
    });
}

#[test]
fn an_entry_that_is_sent_again_does_not_convict_its_holder_at_a_member_with_another_position() {
    Story::tell(|story| {
        let holder = story.takeover();
        // After so slow a quorum, the holder listens for the last member for seconds.
        let late = story.delay(Site::Append, [5], |story| {
            let slow = story.hold(Site::Append, 0..5);
            story.write(holder, 0);
            story.wait(3);
            story.go(slow);
        });
        story.place_logs_on([0, 1, 2, 3, 4, 6]);
        story.reseat([5]);
        story.place_logs_on([1, 2, 3, 4, 5, 6]);
        story.reseat([0]);
        story.write(holder, 1);
        story.lose(late);
        story.redial([5]);
        story.wait(5);
    });
}

#[test]
fn a_leaver_drops_the_entries_that_a_liar_has_left_above_its_commit() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.place_logs_on([0, 1, 2, 3, 4, 6]);
        story.reseat([5]);
        let news = story.credentials();
        story.lie(liar, async |liar| {
            liar.overhear(news);
            let entry = FalseEntry::new(9, &stonework_volume::Body::Trim(vec![0..1, 2..3]));
            liar.append(entry, &Spread::all()).await;
            liar.commit(2, &[]).await;
        });
        story.heartbeats(Story::ALL);
        assert!(has_seat(story, 6) && story.log_bytes(4) > 0);
        let kept_bytes = story.log_bytes(5);
        story.must_fit(kept_bytes, 0);
    });
}

#[test]
fn a_liar_does_not_meet_a_demand_by_a_commit_that_keeps_the_leaver() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.place_logs_on([0, 1, 2, 3, 4, 6]);
        story.reseat([5]);
        let (news, before) = (story.credentials(), story.record().view.commit);
        story.lie(liar, async |liar| {
            liar.overhear(news);
            let mut commit = liar.draft(liar.mark(2), Vec::new());
            commit.repair.leavers.clear();
            liar.submit(commit).await;
        });
        assert!(story.record().view.commit > before && has_seat(story, 5));
        assert!(
            story.credentials().demands.repair.is_due,
            "a promise is broken: Stall: a liar keeps a server in its log, and has no deadline"
        );
    });
}
