//! Requests that were lost together go on together, however many they are.

use stonework_lab_sim::{Call, Story};

const WRITES: usize = 24;

/// Begins writes, one after the other, whose requests to two members are lost. All must have ended after `mend`.
fn lose_writes(mend: impl Fn(&mut Story)) {
    let mut setup = Story::setup();
    (setup.tuning.entries_in_flight, setup.tuning.pack_blocks) = (WRITES as _, 64);
    for seconds in [0, 2, 5, 11] {
        Story::tell_with(setup, |story| {
            let holder = story.takeover();
            assert!(story.write(holder, 0).is_done());
            story.cut_off([0, 1]);
            let writes: [Call; WRITES] = std::array::from_fn(|it| story.write(holder, it as u64));
            story.wait(seconds);
            assert!(writes.iter().all(|it| it.outcome().is_none()));

            story.cut_off([]);
            mend(story);
            writes.into_iter().for_each(|it| story.must_succeed(it));
        });
    }
}

/// The latest request is repeated within four seconds, and its answer releases all others within one.
#[test]
fn requests_that_a_server_has_swallowed_do_not_wait_for_each_other() {
    lose_writes(|story| story.wait(6));
}

#[test]
fn requests_that_were_lost_with_their_links_wait_for_no_timer() {
    lose_writes(|story| story.redial([0, 1]));
}
