//! More than f servers are down or gone, or fail one after the other.

use stonework_lab_sim::{Action, Lie, NodeId, Setup, Site, Story};
use stonework_map::ServerId;
use stonework_volume::Role;

use crate::quorums::BEYOND_THE_SLACK;

fn must_read(story: &mut Story, host: NodeId, block: u64) {
    let read = story.read(host, block);
    story.wait(2 * BEYOND_THE_SLACK);
    story.must_succeed(read);
}

#[test]
fn a_holder_reads_beside_2f_dead_servers_while_its_commit_for_a_new_log_is_stuck() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.write(holder, 1);
        story.cut_off([0, 1]);
        story.step(Action::Move);
        story.step(Action::Notify);
        (0..4).for_each(|block| must_read(story, holder, block));
    });
}

#[test]
fn a_closer_that_cannot_do_without_it_asks_a_reformed_liar_again() {
    for lie in [Lie::Corrupt, Lie::Invent] {
        Story::tell(|story| {
            let holder = story.takeover();
            story.write(holder, 0);
            story.hold_for(holder, Site::Append, 3..6);
            story.write(holder, 1);

            story.corrupt(0, lie);
            story.cut_off([5]);
            let closer = story.takeover();
            story.wait(BEYOND_THE_SLACK);
            story.world.reform(ServerId(0));
            must_read(story, closer, 0);
        });
    }
}

#[test]
fn a_sharer_that_cannot_do_without_it_asks_a_reformed_liar_again() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        story.corrupt(0, Lie::Invent);
        story.cut_off([5]);
        let writes = Vec::from_iter((0..16).map(|block| story.write(writer, block)));
        story.world.reform(ServerId(0));
        story.wait(3);
        for write in writes {
            story.must_succeed(write);
        }
    });
}

#[test]
fn a_reformed_liar_that_has_voted_for_a_false_catalog_is_asked_again() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        let ballot = story.delay(Site::Amend, 0..6, |story| story.step(Action::Move));
        story.world.stop_server(ServerId(5));
        story.corrupt(0, Lie::Invent);
        story.go(ballot);

        story.world.reform(ServerId(0));
        story.wait(3);
        let write = story.write(holder, 0);
        story.must_succeed(write);
    });
}

fn write_and_release(story: &mut Story) {
    let holder = story.takeover();
    story.write_large(holder);
    story.write(holder, 1);
    story.step(Action::Release);
    assert!(story.record().is_idle());
}

#[test]
fn a_released_volume_is_opened_and_read_beside_2f_dead_servers() {
    for is_read_only in [false, true] {
        Story::tell(|story| {
            write_and_release(story);
            story.step(Action::Detach);
            story.cut_off([0, 1]);
            let host = match is_read_only {
                true => story.join(Role::Reader),
                false => story.takeover(),
            };
            (0..4).for_each(|block| must_read(story, host, block));
        });
    }
}

#[test]
fn the_reader_of_a_log_without_room_does_not_believe_a_liar_and_a_straggler() {
    Story::tell(|story| {
        let reader = story.join(Role::Reader);
        must_read(story, reader, 0);
        assert_eq!(story.record().log.quota_bytes, 0);
        story.hold_for(reader, Site::Learn, Story::ALL);
        story.hold_for(reader, Site::Name, 1..5);

        story.corrupt(0, Lie::Deny);
        story.cut_off([5]);
        story.place_logs_on(6..12);
        let writer = story.world.join(Role::Sharer).unwrap();
        story.ready(writer);
        story.wait(BEYOND_THE_SLACK);
        assert!(story.write(writer, 0).is_done());

        story.cut_off([]);
        story.read(reader, 0);
    });
}

#[test]
fn a_close_that_waits_for_2f_members_ends_once_they_are_given_up() {
    for (code, faults) in [("4+2", 1), ("8+4", 2)] {
        let (code, width) = (code.parse().unwrap(), 6 * faults);
        Story::tell_with(
            Setup {
                code,
                ..Story::setup()
            },
            |story| {
                story.place_logs_on(0..width);
                let holder = story.takeover();

                // The last f members store the segment too late for its certificate, and miss the entries.
                let last = width - faults..width;
                story.hold_for(holder, Site::Append, last.clone());
                let late = story.delay(Site::Put, last, |story| {
                    assert!(story.write_large(holder).is_done());
                });
                story.go(late);
                assert!(story.write(holder, 1).is_done());
                story.world.kill(holder);

                story.cut_off(0..2 * faults);
                story.replace(0, width);
                (1..2 * faults).for_each(|dead| story.abandon(dead as u8, width + dead));
                story.place_logs_on(2 * faults..width + 2 * faults);
                let closer = story.takeover();
                story.wait(BEYOND_THE_SLACK);
                assert!(story.record().log.is_fenced);

                // Every survivor that has the entries is needed, however slow.
                let slow = story.hold(Site::List, [2 * faults]);
                story.give_up(0..2 * faults);
                story.wait(3 * BEYOND_THE_SLACK);
                story.go(slow);
                (0..2).for_each(|block| must_read(story, closer, block));
            },
        );
    }
}

#[test]
fn a_segment_survives_a_false_acknowledger_and_then_another_liar() {
    for is_committed in [false, true] {
        Story::tell(|story| {
            let holder = story.takeover();
            story.corrupt(0, Lie::Deny);

            // The write is acknowledged before member 5 has it, whose column is the fourth true one.
            let late = story.delay(Site::Put, [5], |story| {
                assert!(story.write_large(holder).is_done());
            });
            story.go(late);
            if is_committed {
                story.commit(holder);
            }
            story.world.reform(ServerId(0));
            story.corrupt(1, Lie::Corrupt);

            let closer = story.takeover();
            (0..4).for_each(|block| must_read(story, closer, block));
        });
    }
}

#[test]
fn a_joiner_and_a_member_that_missed_a_segment_rebuild_it_beside_each_liar() {
    for lie in Lie::ALL {
        Story::tell(|story| {
            let holder = story.takeover();
            story.hold_for(holder, Site::Put, [0]);
            assert!(story.write_large(holder).is_done());
            story.commit(holder);
            story.corrupt(1, lie);
            story.replace(5, 6);
        });
    }
}

#[test]
fn every_disk_in_turn_is_emptied_or_rolled_back_and_is_rebuilt() {
    for is_emptied in [true, false] {
        Story::tell(|story| {
            let holder = story.takeover();
            story.write_large(holder);
            story.commit(holder);
            story.step(Action::Backup);
            story.write_large(holder);
            for server in 0..6 {
                assert!(story.write(holder, server.into()).is_done());
                story.heartbeats(Story::ALL);
                // The manager takes a moment to see that the last disk has been rebuilt.
                story.wait(1);
                story.world.lose_disk(ServerId(server), is_emptied);
                for _ in 0..3 {
                    story.heartbeats(Story::ALL);
                    story.step(Action::Notify);
                    story.wait(1);
                }
                story.world.reform(ServerId(server));
            }
            story.cut_off([0, 1]);
            (0..8).for_each(|block| must_read(story, holder, block));
        });
    }
}

#[test]
fn no_commit_rests_on_blank_disks_that_stand_in_for_unmounted_ones() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.step(Action::Backup);
        for is_emptied in [true, false] {
            for server in (0..4).map(ServerId) {
                story.world.lose_disk(server, is_emptied);
                story.world.reform(server);
            }
            story.commit(holder);
            story.wait(1);
        }
    });
}

#[test]
fn a_liar_that_is_given_up_does_not_stand_in_for_a_slow_survivor() {
    for site in [Site::List, Site::Fetch] {
        Story::tell(|story| {
            let holder = story.takeover();
            story.corrupt(0, Lie::Deny);
            story.hold_for(holder, Site::Append, [5]);
            assert!(story.write(holder, 0).is_done());
            story.world.kill(holder);

            story.hold(site, [1]);
            story.give_up([0, 1]);
            let slow = story.hold(site, [2]);
            let closer = story.takeover();
            story.wait(3 * BEYOND_THE_SLACK);
            story.go(slow);
            must_read(story, closer, 0);
        });
    }
}

#[test]
fn servers_that_lie_in_turn_do_not_convince_a_holder_that_it_is_revoked() {
    Story::tell(|story| {
        let holder = story.takeover();
        for server in 0..6 {
            story.corrupt(server, Lie::Disown);
            let write = story.write(holder, 0);
            story.must_succeed(write);

            story.world.reform(ServerId(server));
            story.step(Action::Move);
            story.heartbeats(Story::ALL);
        }
    });
}
