//! A host's couriers and keepers do what its holder would have done itself.

use stonework_lab_sim::{
    Action, FIRST_CLONED_SEED, FIRST_SHARED_SEED, Lie, Site, Story, play_with_crew, search_with,
};
use stonework_volume::Error;

fn tell(story: impl Fn(&mut Story)) {
    Story::tell(|told| {
        told.world.has_crews = true;
        story(told);
    });
}

#[test]
fn the_first_seeds_break_no_promise_when_hosts_have_crews() {
    for (first, count) in [
        (0, 1000),
        (FIRST_SHARED_SEED, 200),
        (FIRST_CLONED_SEED, 200),
    ] {
        if let Some((seed, violation)) =
            search_with(play_with_crew, first..first + count, 1).first()
        {
            panic!("a promise is broken: {violation}\nin seed {seed}, with CREWS=1");
        }
    }
}

#[test]
fn a_couriers_put_goes_on_with_the_members_of_a_new_record() {
    tell(|story| {
        let holder = story.takeover();
        story.hold(Site::Put, [0, 1]);
        let write = story.write_large(holder);
        assert!(write.outcome().is_none());

        story.replace(0, 6);
        story.heartbeats(Story::ALL);
        story.step(Action::Notify);
        story.wait(3);
        story.must_succeed(write);
    });
}

#[test]
fn a_holder_hears_from_its_courier_that_it_is_deposed() {
    tell(|story| {
        let old = story.takeover();
        story.write(old, 0);
        story.hold_for(old, Site::News, Story::ALL);
        let new = story.takeover();
        story.write(new, 0);
        story.step(Action::Outage);

        let outcome = story.write(old, 0).outcome();
        assert!(
            outcome == Some(Err(Error::Fenced)),
            "a promise is broken: Stall: the write has the outcome {outcome:?}"
        );
    });
}

#[test]
fn a_courier_reads_round_a_liar() {
    tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.commit(holder);
        story.corrupt(0, Lie::Corrupt);

        let read = story.world.read(holder, 0..8 * 8);
        story.wait(1);
        story.must_succeed(read);
    });
}
