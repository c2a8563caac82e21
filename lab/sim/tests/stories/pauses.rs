//! A read does not wait for a server that its host has already found silent.

use stonework_lab_sim::{Action, Site, Story};
use stonework_volume::Reply;

#[test]
fn a_read_goes_round_a_server_that_an_append_has_found_paused() {
    Story::tell(|story| {
        story.world.has_crews = false;
        let holder = story.takeover();
        let large = story.write_large(holder);
        story.must_succeed(large);

        let pause = story.hold(Site::Answer, [0]);
        let small = story.write(holder, 0);
        story.must_succeed(small);
        story.step(Action::Notify);

        // The member's column is a data column in at least one of the segments or tellings.
        for block in 1..32 {
            let read = story.read(holder, block);
            assert!(story.must_end(read.clone()));
            let Some(Ok(Reply::Read { rounds, .. })) = read.outcome() else {
                unreachable!("the read has succeeded");
            };
            story.must_fit(rounds.into(), 1);
        }
        story.go(pause);
    });
}
