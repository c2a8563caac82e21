//! A cluster file system powers a host off, and replays its journal from another. What the survivor then reads
//! must stay, and what it writes must win, wherever the dead host's last writes have got to.

use stonework_lab_sim::{Action, Call, FalseWrite, Lie, NodeId, Site, Story};
use stonework_map::ServerId;
use stonework_volume::Role;

use crate::sharing::close;

/// The dead host's writes of block 0 have reached the first `reached` members. The survivor does not hear member 0.
fn after_each_death(recover: impl Fn(&mut Story, NodeId)) {
    for (reached, has_liar) in (1..6).flat_map(|it| [(it, false), (it, true)]) {
        Story::tell(|story| {
            let [dead, survivor] = story.writers();
            story.write(dead, 0);
            story.hold_for(dead, Site::Append, reached..6);
            story.hold_for(dead, Site::Name, [5]);
            (0..3).for_each(|_| _ = story.write(dead, 0));
            story.power_off(dead);

            if has_liar {
                story.corrupt(1, Lie::Deny);
            }
            let unheard = story.hold_for(survivor, Site::Answer, [0]);
            recover(story, survivor);
            story.world.reform(ServerId(1));
            story.go(unheard);

            story.hold_for(survivor, Site::Name, [5]);
            let read = story.read(survivor, 0);
            assert!(story.must_end(read));
            close(story);
        });
    }
}

#[test]
fn what_the_survivor_of_a_dead_sharer_reads_stays() {
    after_each_death(|story, survivor| {
        let read = story.read(survivor, 0);
        assert!(story.must_end(read));
    });
}

#[test]
fn what_the_survivor_of_a_dead_sharer_writes_wins() {
    after_each_death(|story, survivor| {
        let write = story.write(survivor, 0);
        story.must_succeed(write);
    });
}

#[test]
fn the_survivor_of_a_dead_sharer_reads_nothing_on_four_names() {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        story.hold_for(dead, Site::Append, 3..6);
        story.write(dead, 0);
        story.power_off(dead);

        story.corrupt(0, Lie::Deny);
        story.hold_for(survivor, Site::Name, [1, 2]);
        story.read(survivor, 0);
        story.world.reform(ServerId(0));
        close(story);
    });
}

/// The dead host's write of a hole has reached members 0 to 2. The second hides it, and the `late` one answers late.
/// The blocks before it have many entries that overlap.
fn beside_a_hidden_entry(block: u64, late: Option<u32>, look: impl Fn(&mut Story, NodeId) -> Call) {
    let mut setup = Story::setup();
    // The log is then large enough for those entries.
    setup.tuning.commit_blocks = setup.blocks;
    Story::tell_with(setup, |story| {
        let [dead, survivor] = story.writers();
        for sector in 0..block * 8 {
            let write = story.patch(survivor, sector..block * 8);
            story.must_succeed(write);
        }
        story.hold_for(dead, Site::Append, 3..6);
        story.write(dead, block);
        story.power_off(dead);

        story.corrupt(1, Lie::Deny);
        let unheard = story.hold_for(survivor, Site::Name, late);
        let call = look(story, survivor);
        story.wait(1);
        story.world.reform(ServerId(1));
        story.go(unheard);
        assert!(story.must_end(call));

        let read = story.read(survivor, block);
        assert!(story.must_end(read));
    });
}

#[test]
fn a_hole_that_the_survivor_of_a_dead_sharer_is_told_of_stays() {
    beside_a_hidden_entry(0, Some(0), |story, survivor| {
        story.world.status(survivor, 0..4)
    });
}

/// Block status gets no signatures, and a single name is believed only among five answers.
#[test]
fn the_survivor_of_a_dead_sharer_is_told_of_no_hole_against_two_of_six_names() {
    beside_a_hidden_entry(0, None, |story, survivor| {
        story.world.status(survivor, 0..4)
    });
}

#[test]
fn what_a_survivor_reads_behind_more_entries_than_an_answer_encloses_stays() {
    beside_a_hidden_entry(4, Some(0), |story, survivor| {
        story.world.read(survivor, 0..40)
    });
}

/// A signed timestamp does not say of which log it is. So this one stands for any that member 1 has kept from an
/// older log, and shows only to the host that dies.
#[test]
fn a_replayed_timestamp_does_not_lift_a_dead_sharer_beyond_its_survivor() {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        let author = story.join_lying(Role::Sharer);
        let old = FalseWrite {
            reaches: story.positions([1]),
            ..FalseWrite::new(8..16, 1 << 20)
        };
        story.write_falsely(author, old);
        story.hold_for(dead, Site::Name, [5]);
        story.hold_for(dead, Site::Append, 3..6);
        story.write(dead, 0);
        story.power_off(dead);

        story.corrupt(1, Lie::Deny);
        let write = story.write(survivor, 0);
        story.must_succeed(write);
        story.world.reform(ServerId(1));
        close(story);
    });
}

#[test]
fn a_dead_sharers_entry_that_the_members_can_settle_needs_no_manager() {
    for (reached, seconds) in [(1, 0), (2, 5), (3, 0), (4, 0)] {
        Story::tell(|story| {
            let [dead, survivor] = story.writers();
            story.step(Action::Outage);
            story.hold_for(dead, Site::Append, reached..6);
            story.write(dead, 0);
            story.world.kill(dead);
            let read = story.read(survivor, 0);
            story.wait(seconds);
            story.must_succeed(read);
        });
    }
}

#[test]
fn a_liar_that_leaves_an_entry_in_doubt_in_every_log_does_not_detain_a_reader() {
    Story::tell(|story| {
        let [_, reader] = story.writers();
        let liar = story.join_lying(Role::Sharer);
        let leave_doubt = |story: &mut Story| {
            let write = FalseWrite {
                reaches: story.positions(0..2),
                ..FalseWrite::new(0..8, 1)
            };
            story.write_falsely(liar, write);
        };
        leave_doubt(story);
        let (read, log) = (story.read(reader, 0), story.record().log.id);
        let questions = story.hold_for(reader, Site::Name, 0..6);
        story.wait(2);
        assert!(story.record().log.id > log);

        leave_doubt(story);
        story.go(questions);
        story.step(Action::Notify);
        story.must_succeed(read);
    });
}

/// An open bug. The survivor cannot tell this entry from one that only two members have, and must not wait.
#[test]
#[should_panic(expected = "a promise is broken: Wrong")]
fn what_a_survivor_reads_without_the_manager_and_a_member_stays() {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        story.step(Action::Outage);
        story.hold_for(dead, Site::Append, 3..6);
        story.write(dead, 0);
        story.power_off(dead);

        story.cut_off([0]);
        let read = story.read(survivor, 0);
        assert!(story.must_end(read));
        story.cut_off([]);
        story.wait(5);
        story.read(survivor, 0);
    });
}

/// An open bug. No member can tell this entry from a slow writer's.
#[test]
#[should_panic(expected = "a promise is broken: Wrong")]
fn a_dead_sharers_entry_that_arrives_after_a_survivors_read_has_no_effect() {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        let late = story.hold_for(dead, Site::Append, 0..6);
        story.write(dead, 0);
        story.power_off(dead);

        story.read(survivor, 0);
        story.go(late);
        story.read(survivor, 0);
    });
}
