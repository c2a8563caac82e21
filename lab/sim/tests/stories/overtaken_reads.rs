//! A read or a block status ends although closes keep interrupting it, and misses no write.

use stonework_lab_sim::{Action, Call, Lie, NodeId, Site, Story};

use crate::sharing::close;

/// Each log lasts for one of the reader's round trips. It always has an entry of block 0 that member 5 lacks.
fn close_after_each_round_trip(look: fn(&mut Story, NodeId) -> Call) {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        let hold = |story: &mut Story| {
            [Site::Name, Site::Fetch, Site::Append].map(|site| story.hold_for(reader, site, 0..6))
        };
        story.hold_for(writer, Site::Append, [5]);
        story.hold_for(reader, Site::Name, [0]);
        assert!(story.write(writer, 0).is_done());
        let mut held = hold(story);
        let call = look(story, reader);

        for _ in 0..4 {
            close(story);
            let trim = story.trim(writer, 0);
            assert!(story.must_end(trim));
            let next = hold(story);
            for hold in std::mem::replace(&mut held, next) {
                story.go(hold);
            }
        }
        story.must_succeed(call);
    });
}

#[test]
fn a_read_ends_although_each_log_lasts_for_only_one_of_its_round_trips() {
    close_after_each_round_trip(|story, reader| story.read(reader, 0));
}

#[test]
fn a_status_ends_although_each_log_lasts_for_only_one_of_its_round_trips() {
    close_after_each_round_trip(|story, reader| story.world.status(reader, 0..1));
}

#[test]
fn a_reader_that_has_slept_through_a_close_does_not_miss_the_next_logs_write() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        let news = story.hold_for(reader, Site::Learn, Story::ALL);
        story.step(Action::Reclose);
        let write = story.write(writer, 0);
        assert!(story.must_end(write));

        let questions = story.hold_for(reader, Site::Name, 0..6);
        let read = story.read(reader, 0);
        story.go(news);
        story.step(Action::Notify);
        story.go(questions);
        assert!(story.must_end(read));
    });
}

#[test]
fn an_interrupted_read_does_not_take_a_liar_and_a_straggler_for_an_open_log() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.corrupt(0, Lie::Deny);
        let handle = story.world.handle_of(reader).expect("it has one");
        story.hold_for(reader, Site::Learn, Story::ALL);
        story.step(Action::Reclose);
        let mut second_log = (*handle.credentials()).clone();
        second_log.volume = story.record();

        story.cut_off([5]);
        story.place_logs_on(6..12);
        story.step(Action::Reclose);
        let write = story.write(writer, 0);
        assert!(story.must_end(write));
        story.cut_off([]);

        story.hold_for(reader, Site::Name, 1..5);
        let straggler = story.hold_for(reader, Site::Name, [5]);
        let read = story.read(reader, 0);
        handle.update(second_log);
        story.read(reader, 1);
        story.go(straggler);
        story.tell_only(reader);
        assert!(story.must_end(read));
    });
}
