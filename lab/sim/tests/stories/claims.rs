//! An attachment has one process at a time, also while its volume is shared.

use stonework_lab_sim::{Action, Site, Story};
use stonework_volume::Role;

#[test]
fn a_second_process_stops_the_first_while_the_volume_is_shared() {
    Story::tell(|story| {
        let [first, _] = story.writers();
        let second = story.world.start_twin(first).expect("a manager is up");
        story.ready(second);
        let write = story.write(second, 0);
        story.must_succeed(write);

        let late = story.write(first, 0);
        story.wait(3);
        story.must_not_succeed(late);
    });
}

#[test]
fn a_second_process_stops_the_first_while_no_manager_runs() {
    Story::tell(|story| {
        let [first, other] = story.writers();
        let second = story.world.start_twin(first).expect("a manager is up");
        story.ready(second);
        story.write(second, 0);
        story.step(Action::Outage);

        let (late, write) = (story.write(first, 0), story.write(other, 1));
        story.wait(5);
        story.must_not_succeed(late);
        story.must_succeed(write);
    });
}

#[test]
fn a_dead_processs_late_claim_does_not_stop_its_successor() {
    Story::tell(|story| {
        let [mut node, _] = story.writers();
        let claim = story.delay(Site::Open, [], |story| {
            node = story.world.restart_handle(node).expect("a manager is up");
            story.step(Action::Notify);
        });
        let successor = story.world.restart_handle(node).expect("a manager is up");
        story.ready(successor);

        story.go(claim);
        story.step(Action::Notify);
        let write = story.write(successor, 0);
        story.must_succeed(write);
    });
}

#[test]
fn one_record_voids_a_holders_claim_and_opens_the_volume_for_its_successor() {
    Story::tell(|story| {
        let first = story.join(Role::Holder);
        story.ready(first);
        assert!(story.write(first, 0).is_done());
        let before = story.record();
        let claim = (story.world.handle_of(first).expect("it has one"))
            .credentials()
            .demands
            .claim;

        let second = story.world.start_twin(first).expect("a manager is up");
        story.ready(second);
        let read = story.read(second, 0);
        story.must_succeed(read);

        let closed = story.record();
        assert_eq!(closed.revision, before.revision + 2);
        assert!(closed.grants.fenced.contains(&claim.id()));
        let late = story.write(first, 0);
        story.wait(3);
        story.must_not_succeed(late);
    });
}

#[test]
fn a_predecessors_half_stored_entry_is_settled_before_its_successor_writes() {
    Story::tell(|story| {
        let ([first, _], mut writes) = (story.writers(), Vec::new());
        let rest = story.delay(Site::Append, 2..6, |story| {
            writes.push(story.write(first, 0))
        });
        let second = story.world.start_twin(first).expect("a manager is up");
        story.write(second, 0);
        story.read(second, 0);

        story.go(rest);
        writes
            .into_iter()
            .for_each(|late| story.must_not_succeed(late));
    });
}

#[test]
fn an_exclusive_holder_that_is_deposed_for_a_reader_only_pauses() {
    for held_up in [0..6, 4..6] {
        Story::tell(|story| {
            let holder = story.world.join(Role::Holder).expect("a manager is up");
            story.ready(holder);
            let mut writes = Vec::new();
            let rest = story.delay(Site::Append, held_up.clone(), |story| {
                writes.extend([story.write(holder, 0), story.patch(holder, 1..9)])
            });

            let reader = story.world.join(Role::Reader).expect("a manager is up");
            story.step(Action::Reclose);
            story.read(reader, 0);
            story.go(rest);
            story.wait(3);

            writes
                .into_iter()
                .for_each(|write| story.must_succeed(write));
            story.read(reader, 0);
            assert!(story.record().log.sharing.is_none());
        });
    }
}

#[test]
fn a_deposed_holder_that_is_cut_off_keeps_no_reader_waiting() {
    Story::tell(|story| {
        let holder = story.world.join(Role::Holder).expect("a manager is up");
        story.ready(holder);
        let cuts = [Site::Append, Site::Name, Site::List, Site::Put]
            .map(|site| story.hold_for(holder, site, 0..6));
        let write = story.write(holder, 0);

        let reader = story.join(Role::Reader);
        story.step(Action::Reclose);
        story.wait(3);
        let read = story.read(reader, 0);
        story.wait(3);
        story.must_succeed(read);

        cuts.into_iter().for_each(|cut| story.go(cut));
        story.wait(3);
        story.must_succeed(write);
    });
}

#[test]
fn a_holder_goes_on_if_it_hears_of_a_reader_from_a_dead_manager() {
    Story::tell(|story| {
        let holder = story.world.join(Role::Holder).expect("a manager is up");
        story.ready(holder);
        story.world.join(Role::Reader).expect("a manager is up");

        // A slow write makes the holder ask for news.
        let slow = story.delay(Site::Append, Story::ALL, |story| _ = story.write(holder, 0));
        let news = story.delay(Site::Learn, [], |story| story.wait(1));
        story.go(slow);
        story.step(Action::Outage);
        story.go(news);

        let calls = [story.write(holder, 0), story.read(holder, 0)];
        calls.into_iter().for_each(|call| story.must_succeed(call));
    });
}

#[test]
fn a_sharer_goes_on_if_it_hears_from_a_dead_manager_that_it_is_alone() {
    for hears_of_the_next_log in [true, false] {
        Story::tell(|story| {
            let [last, other] = story.writers();
            story.write(other, 0);
            let mut close = Some(story.hold(Site::List, Story::ALL));
            let news = story.hold_for(last, Site::Learn, []);
            story.world.detach(other);
            story.step(Action::Reclose);
            close
                .take_if(|_| hears_of_the_next_log)
                .into_iter()
                .for_each(|it| story.go(it));

            let slow = story.hold_for(last, Site::Name, Story::ALL);
            let read = story.read(last, 0);
            story.wait(1);
            close.into_iter().for_each(|it| story.go(it));
            story.heartbeats(0..6);
            story.step(Action::Outage);
            story.go(news);
            story.go(slow);

            let write = story.write(last, 1);
            story.wait(5);
            [read, write]
                .into_iter()
                .for_each(|call| story.must_succeed(call));
        });
    }
}

#[test]
fn a_deposed_holder_that_is_cut_off_from_its_group_keeps_no_reader_waiting() {
    Story::tell(|story| {
        story.place_logs_on(6..12);
        let holder = story.world.join(Role::Holder).expect("a manager is up");
        story.ready(holder);
        let cut = story.hold_for(holder, Site::Answer, 0..3);
        let write = story.write_large(holder);

        let reader = story.join(Role::Reader);
        story.step(Action::Reclose);
        story.wait(3);
        let read = story.read(reader, 0);
        story.wait(3);
        story.must_succeed(read);

        story.go(cut);
        story.wait(3);
        story.must_succeed(write);
    });
}
