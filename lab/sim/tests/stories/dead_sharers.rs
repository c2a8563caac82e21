//! A cluster file system powers a host off, and replays its journal from another. What the survivor then reads
//! must stay, and what it writes must win, wherever the dead host's last writes have got to.

use std::time::Duration;

use stonework_lab_sim::{Action, Call, FalseWrite, Lie, NodeId, Site, Story};
use stonework_map::ServerId;
use stonework_volume::Role;

use crate::sharing::close;

/// Puts the host's guesses above all that the others will make.
pub fn hurry(story: &mut Story, host: NodeId) {
    story.world.skew_clock(host, Duration::from_secs(3600));
}

/// The dead host's writes of block 0 have reached the first `reached` members, and member 5 has not even their
/// names. The survivor does not hear member 0.
fn after_each_death(recover: impl Fn(&mut Story, NodeId)) {
    for (reached, has_liar) in (0..6).flat_map(|it| [(it, false), (it, true)]) {
        Story::tell(|story| {
            let [dead, survivor] = story.writers();
            hurry(story, dead);
            story.write(dead, 0);
            let late = story.hold_for(dead, Site::Append, reached..6);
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
            story.go(late);

            story.hold_for(survivor, Site::Name, [5]);
            let read = story.read(survivor, 0);
            story.must_end(read);
            close(story);
        });
    }
}

fn read(story: &mut Story, survivor: NodeId) {
    let read = story.read(survivor, 0);
    story.must_end(read);
}

fn write(story: &mut Story, survivor: NodeId) {
    let write = story.write(survivor, 0);
    story.must_end(write);
}

#[test]
fn what_the_survivor_of_a_dead_sharer_reads_stays() {
    after_each_death(read);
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
        story.hold_for(dead, Site::Name, [5]);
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

/// A write of block 0 is on its way when its host dies, and arrives once the survivor has recovered.
fn outlive_a_sharer(
    before: impl Fn(&mut Story, NodeId, NodeId),
    recover: impl Fn(&mut Story, NodeId),
) {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        before(story, dead, survivor);
        let late = story.hold_for(dead, Site::Append, 0..6);
        story.write(dead, 0);
        story.power_off(dead);

        recover(story, survivor);
        story.go(late);
        read(story, survivor);
    });
}

#[test]
fn a_dead_sharers_entry_that_arrives_after_a_survivors_read_has_no_effect() {
    outlive_a_sharer(|_, _, _| {}, read);
}

#[test]
fn a_dead_sharers_entry_that_arrives_after_a_survivors_write_has_no_effect_without_the_manager() {
    let before = |story: &mut Story, dead, _| {
        hurry(story, dead);
        story.step(Action::Outage);
    };
    outlive_a_sharer(before, write);
}

#[test]
fn an_entry_is_not_sent_on_four_answers_to_its_announcement() {
    let before = |story: &mut Story, dead, survivor| {
        story.corrupt(0, Lie::Deny);
        story.hold_for(dead, Site::Name, [4, 5]);
        story.hold_for(survivor, Site::Name, [1]);
    };
    outlive_a_sharer(before, read);
}

/// The survivor's last entry is above the dead host's guess, and below the number that has replaced it.
#[test]
fn a_survivor_waits_for_the_name_that_has_replaced_a_dead_sharers_guess() {
    let before = |story: &mut Story, _, survivor| {
        hurry(story, survivor);
        write(story, survivor);
    };
    outlive_a_sharer(before, read);
}

/// Both writers go above the same entry, and either may win by its digest.
#[test]
fn a_survivor_waits_for_a_dead_sharers_entry_that_has_the_number_of_a_stored_one() {
    for earlier_reads in 0..4 {
        Story::tell(|story| {
            let [dead, other, survivor] = story.writers();
            hurry(story, survivor);
            write(story, survivor);
            // The bytes of a write, and so its digest, depend on the calls before it.
            (0..earlier_reads).for_each(|_| read(story, survivor));

            let late = story.hold_for(dead, Site::Append, 0..6);
            let answers = story.hold_for(dead, Site::Answer, 0..6);
            story.write(dead, 0);
            write(story, other);
            story.go(answers);
            story.power_off(dead);

            read(story, survivor);
            story.go(late);
            read(story, survivor);
        });
    }
}

/// The dead host's entry is on the members that keep running. The manager has the log closed for the restart, and
/// its fence is slow.
#[test]
fn members_that_have_restarted_do_not_hide_a_dead_sharers_announcement() {
    for call in [Story::read, Story::write] {
        Story::tell(|story| {
            let [dead, survivor] = story.writers();
            hurry(story, dead);
            story.hold_for(dead, Site::Append, 3..6);
            story.write(dead, 0);
            story.power_off(dead);

            let fence = story.hold(Site::Propose, Story::ALL);
            story.restart(3..6);
            (0..2).for_each(|_| story.heartbeats(0..6));
            story.hold_for(survivor, Site::Name, [0]);
            let call = call(story, survivor, 0);
            story.wait(1);
            story.go(fence);
            story.must_end(call);
            close(story);
            read(story, survivor);
        });
    }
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
        story.must_end(read);
    });
}

#[test]
fn a_hole_that_the_survivor_of_a_dead_sharer_is_told_of_stays() {
    for late in [Some(0), None] {
        beside_a_hidden_entry(0, late, |story, survivor| {
            story.world.status(survivor, 0..4)
        });
    }
}

#[test]
fn a_block_status_does_not_wait_for_what_a_dead_sharer_has_announced() {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        story.step(Action::Outage);
        let late = story.hold_for(dead, Site::Append, 0..6);
        story.write(dead, 0);
        story.power_off(dead);

        let status = story.world.status(survivor, 0..4);
        story.world.run_for(Duration::from_millis(30));
        story.must_succeed(status);
        story.go(late);
        read(story, survivor);
    });
}

#[test]
fn what_a_survivor_reads_behind_more_entries_than_an_answer_encloses_stays() {
    beside_a_hidden_entry(4, Some(0), |story, survivor| {
        story.world.read(survivor, 0..40)
    });
}

/// Member 1 shows a high number only to the host that dies.
#[test]
fn a_replayed_number_does_not_lift_a_dead_sharer_beyond_its_survivor() {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        let author = story.join_lying(Role::Sharer);
        let old = FalseWrite {
            reaches: story.positions([1, 5]),
            ..FalseWrite::new(0..8, FalseWrite::AHEAD)
        };
        story.write_falsely(author, old);
        story.hold_for(dead, Site::Name, [4]);
        story.hold_for(dead, Site::Append, 3..6);
        story.write(dead, 0);
        story.power_off(dead);

        story.corrupt(1, Lie::Deny);
        story.hold_for(survivor, Site::Name, [5]);
        let write = story.write(survivor, 0);
        story.must_succeed(write);
        story.world.reform(ServerId(1));
        close(story);
    });
}

#[test]
fn a_dead_sharers_entry_that_the_members_can_decode_or_that_is_overwritten_needs_no_manager() {
    for reached in 0..5 {
        Story::tell(|story| {
            let [dead, survivor] = story.writers();
            story.step(Action::Outage);
            story.hold_for(dead, Site::Append, reached..6);
            story.write(dead, 0);
            story.power_off(dead);
            let read = story.read(survivor, 0);
            if reached < 3 {
                write(story, survivor);
            }
            story.wait(1);
            story.must_succeed(read);
        });
    }
}

#[test]
fn a_liar_that_leaves_an_entry_in_doubt_in_every_log_does_not_detain_a_reader() {
    Story::tell(|story| {
        let [_, reader] = story.writers();
        let liar = story.join_lying(Role::Sharer);
        let leave_doubt = |story: &mut Story| story.announce_falsely(liar, 0..8, 1, 0..6);
        leave_doubt(story);
        let (read, log) = (story.read(reader, 0), story.record().log.id);
        while story.record().log.id == log {
            story.world.run_for(Duration::from_micros(100));
        }

        leave_doubt(story);
        story.step(Action::Notify);
        story.must_succeed(read);
    });
}

/// The survivor cannot tell this entry from one that only two members have, so it waits for the third.
#[test]
fn what_a_survivor_reads_without_the_manager_and_a_member_stays() {
    Story::tell(|story| {
        let [dead, survivor] = story.writers();
        story.step(Action::Outage);
        story.hold_for(dead, Site::Append, 3..6);
        story.write(dead, 0);
        story.power_off(dead);

        story.cut_off([0]);
        let first = story.read(survivor, 0);
        story.wait(30);
        story.cut_off([]);
        assert!(story.must_end(first));
        read(story, survivor);
    });
}
