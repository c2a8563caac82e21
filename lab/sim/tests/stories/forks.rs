//! Two managers sign records that contradict each other.

use stonework_lab_sim::{Action, NodeId, Provenance, Site, Story, World};
use stonework_map::ServerId;

/// Server 6 replaces member 5. Only the holder hears of that before the manager is restored and resumed.
fn lose_a_replacement(story: &mut Story) -> NodeId {
    let holder = story.takeover();
    story.step(Action::Backup);
    story.hold_for(holder, Site::Submit, []);
    story.replace(5, 6);
    story.step(Action::Notify);

    story.restore(Provenance::Backup);
    for _ in 0..2 {
        story.heartbeats(Story::ALL);
        story.step(Action::Notify);
    }
    story.heartbeats(Story::ALL);
    holder
}

/// Member 0 is slow, so the write needs the receipt of the holder's joiner.
fn write_and_hand_over(story: &mut Story, holder: NodeId) {
    story.hold_for(holder, Site::Put, [0]);
    assert!(story.write_large(holder).is_done());
    story.world.kill(holder);
    story.reopen();
}

#[test]
fn a_write_outlives_a_replacement_of_which_only_its_holder_has_heard() {
    Story::tell(|story| {
        let holder = lose_a_replacement(story);
        write_and_hand_over(story, holder);
    });
}

#[test]
#[should_panic(expected = "a read missed an acknowledged write")]
fn a_write_outlives_a_replacement_that_a_restored_manager_makes_again_with_another_joiner() {
    Story::tell(|story| {
        let holder = lose_a_replacement(story);
        story.replace(5, 7);
        story.heartbeats(Story::ALL);
        write_and_hand_over(story, holder);
    });
}

/// Two managers run on copies of one database, and each proposes the next record.
fn race_two_managers(start_the_second: fn(&mut World, Provenance)) {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.step(Action::Backup);
        story.restore(Provenance::Snapshot);
        let first = story.delay(Site::Propose, 0..6, |story| story.commit(holder));
        story.world.kill(holder);

        start_the_second(&mut story.world, Provenance::Snapshot);
        story.wait(1);
        let second = story.delay(Site::Propose, 0..6, |story| story.step(Action::Grow));
        story.go(first);
        story.go(second);
    });
}

#[test]
fn of_two_managers_that_begin_one_after_the_other_only_one_signs() {
    race_two_managers(World::restore_manager);
}

#[test]
fn of_two_managers_that_begin_in_one_millisecond_only_one_signs() {
    race_two_managers(World::restore_twin_manager);
}

#[test]
fn a_member_that_restarts_knows_to_which_process_it_has_promised_a_term() {
    race_two_managers(|world, provenance| {
        for server in (0..6).map(ServerId) {
            world.stop_server(server);
            world.start_server(server);
        }
        world.restore_twin_manager(provenance);
        world.heartbeats(true);
    });
}

/// The members have reported nothing newer, and the second record has yet to reach them. So it would not help if
/// a `Put` named its record.
#[test]
#[should_panic(expected = "a read missed an acknowledged write")]
fn a_write_outlives_a_replacement_that_a_restored_manager_makes_again_on_earlier_reports() {
    Story::tell(|story| {
        let holder = lose_a_replacement(story);
        story.hold(Site::Report, Story::ALL);
        story.hold_for(holder, Site::Put, [0]);
        assert!(story.write_large(holder).is_done());
        story.replace(5, 7);
        story.world.kill(holder);
        story.reopen();
    });
}
