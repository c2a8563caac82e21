//! Open bugs: calls that wait for a manager, although no quota or log is used up.

use stonework_lab_sim::{Action, Site, Story};
use stonework_volume::Role;

#[test]
#[should_panic(expected = "the guest waits for a manager")]
fn a_guest_goes_on_when_the_manager_dies_during_a_change_of_logs() {
    Story::tell(|story| {
        let holder = story.takeover();
        assert!(story.write(holder, 0).is_done());
        let commit = story.hold(Site::Submit, Story::ALL);
        story.step(Action::Move);
        story.step(Action::Notify);
        story.step(Action::Outage);
        story.go(commit);

        let write = story.write(holder, 0);
        story.wait(60);
        assert!(write.outcome().is_some(), "the guest waits for a manager");
        story.must_succeed(write);
    });
}

#[test]
#[should_panic(expected = "the guest waits for a manager")]
fn a_guest_goes_on_when_the_manager_and_another_member_die_during_a_change_of_seats() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.delay(Site::Submit, [], |story| story.reseat([5]));
        story.step(Action::Outage);
        story.cut_off([0]);

        let write = story.write(holder, 0);
        story.wait(60);
        assert!(write.outcome().is_some(), "the guest waits for a manager");
    });
}

#[test]
#[should_panic(expected = "the standby waits for a manager")]
fn a_standby_is_read_while_no_manager_runs_and_a_write_is_uncommitted() {
    Story::tell(|story| {
        let holder = story.world.join(Role::Holder).expect("a manager is up");
        story.ready(holder);
        assert!(story.write(holder, 0).is_done());
        let standby = story.join(Role::Standby);
        story.wait(5);
        story.step(Action::Outage);

        let read = story.read(standby, 0);
        story.step(Action::Notify);
        story.wait(60);
        assert!(read.outcome().is_some(), "the standby waits for a manager");
        story.must_succeed(read);
    });
}

#[test]
#[should_panic(expected = "the sharer waits for a manager")]
fn a_sharer_reads_on_when_the_manager_dies_during_a_close() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        let write = story.write(writer, 0);
        story.must_succeed(write);
        let lists = story.hold(Site::List, Story::ALL);
        story.step(Action::Move);
        story.step(Action::Notify);
        story.wait(5);
        story.step(Action::Outage);
        story.go(lists);

        let read = story.read(reader, 0);
        story.wait(60);
        assert!(read.outcome().is_some(), "the sharer waits for a manager");
        story.must_succeed(read);
    });
}
