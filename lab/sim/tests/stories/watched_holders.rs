//! An exclusive guest goes on reading beside 2f dead servers, whatever its readers do.

use stonework_lab_sim::{Action, Lie, NodeId, Site, Story};
use stonework_volume::Role;

use crate::sharing::close;

/// The guest has block 0 in the last commit, and block 1 in a log that it shares with a reader.
fn with_a_reader(story: &mut Story) -> [NodeId; 2] {
    let guest = story.world.join_exclusively().expect("a manager is up");
    story.ready(guest);
    story.write(guest, 0);
    let reader = story.join(Role::Reader);
    story.wait(1);
    story.step(Action::Notify);
    assert!(story.record().is_shared());
    for _ in 0..2 {
        assert!(story.write(guest, 1).is_done());
    }
    [guest, reader]
}

fn read_everything(story: &mut Story, guest: NodeId) {
    let calls = [
        story.world.read(guest, 0..32),
        story.world.status(guest, 0..4),
    ];
    story.wait(1);
    calls.into_iter().for_each(|call| story.must_succeed(call));
}

#[test]
fn a_guest_with_a_reader_reads_beside_two_dead_servers() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        story.write(guest, 2);
        story.trim(guest, 2);
        story.cut_off([4, 5]);
        story.write(guest, 1);
        read_everything(story, guest);
        let read = story.read(guest, 1);
        story.must_succeed(read);
    });
}

#[test]
fn a_reader_that_comes_beside_two_dead_servers_waits_in_place_of_the_guest() {
    Story::tell(|story| {
        let guest = story.world.join_exclusively().expect("a manager is up");
        story.ready(guest);
        story.write(guest, 0);
        story.cut_off([4, 5]);
        let reader = story.join(Role::Reader);
        let read = story.read(reader, 0);
        story.wait(1);
        read_everything(story, guest);

        story.cut_off([]);
        story.wait(10);
        story.step(Action::Notify);
        assert!(story.must_end(read));
    });
}

#[test]
fn a_reader_that_leaves_beside_two_dead_servers_does_not_stop_the_guest() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.cut_off([4, 5]);
        story.detach(reader);
        story.wait(1);
        read_everything(story, guest);

        story.cut_off([]);
        story.wait(10);
        assert!(story.record().log.sharing.is_none());
    });
}

#[test]
fn the_steward_fences_no_shared_log_beside_two_silent_servers() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        story.cut_off([4, 5]);
        close(story);
        read_everything(story, guest);
    });
}

#[test]
fn a_guest_without_a_quorum_does_not_miss_its_own_write_that_a_reader_has_seen() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        let acknowledgements = story.hold_for(guest, Site::Append, 4..6);
        story.write(guest, 1);
        let read = story.read(reader, 1);
        assert!(story.must_end(read));

        story.cut_off([4, 5]);
        story.read(guest, 1);
        story.wait(1);
        story.cut_off([]);
        story.go(acknowledgements);
    });
}

#[test]
fn a_guest_without_a_quorum_does_not_miss_what_its_successor_has_written() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        read_everything(story, guest);
        story.wait(3);
        story.corrupt(0, Lie::Deny);
        story.hold_for(guest, Site::Learn, Story::ALL);
        story.hold_for(guest, Site::Name, 1..5);
        story.place_logs_on(6..12);
        story.cut_off([5]);
        let twin = story.world.start_twin(guest).expect("a manager is up");
        for _ in 0..3 {
            story.wait(1);
            story.step(Action::Notify);
        }
        let write = story.write(twin, 2);
        assert!(story.must_end(write));

        story.cut_off([]);
        story.world.status(guest, 2..3);
        story.wait(2);
    });
}

#[test]
fn a_restarted_guest_without_a_quorum_does_not_miss_what_it_wrote_before() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        story.cut_off([4, 5]);
        let guest = story.world.restart_handle(guest).expect("a manager is up");
        story.read(guest, 1);
        story.wait(2);
    });
}

#[test]
fn a_guest_whose_log_is_older_than_its_claim_reads_beside_two_dead_servers() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        story.detach(guest);
        let successor = story.world.join_exclusively().expect("a manager is up");
        let claim = story.hold_for(successor, Site::Open, []);
        story.step(Action::Reclose);
        story.wait(1);
        assert!(story.record().is_shared() && story.record().log.quota_bytes > 0);

        story.go(claim);
        story.ready(successor);
        story.step(Action::Notify);
        let write = story.write(successor, 2);
        assert!(story.must_end(write));
        story.cut_off([4, 5]);
        read_everything(story, successor);
    });
}

#[test]
fn a_guest_takes_no_quorum_from_before_it_has_waited_for_the_manager() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.cut_off([4, 5]);
        story.detach(reader);
        story.step(Action::Outage);
        story.cut_off([]);
        story.wait(15);
        story.cut_off([4, 5]);
        story.wait(15);
        story.step(Action::Outage);
        story.wait(5);
        read_everything(story, guest);
    });
}

/// An open bug. The reader may have returned the entry, and a close may drop it.
#[test]
#[should_panic(expected = "a promise is broken: Stall: a call has the outcome None")]
fn a_guest_with_a_reader_reads_a_block_whose_write_two_deaths_have_interrupted() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        story.hold_for(guest, Site::Append, 4..6);
        story.write(guest, 1);
        story.cut_off([4, 5]);
        read_everything(story, guest);
    });
}
