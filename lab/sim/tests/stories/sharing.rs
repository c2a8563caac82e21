//! Each sector of a shared volume is a register, whatever its members and its other clients do.

use std::time::Duration;

use stonework_lab_sim::{Action, FalseWrite, Lie, NodeId, Setup, Site, Story};
use stonework_map::ServerId;
use stonework_volume::Role;

use crate::dead_sharers::hurry;

/// Longer than members wait before they drop what is overwritten.
const BEYOND_THE_GRACE: u64 = 2;

/// Three writes are acknowledged on the word of the liar 0, and 5 hears nothing of them.
fn write_to_a_bare_quorum(story: &mut Story, writer: NodeId) {
    story.corrupt(0, Lie::Deny);
    for site in [Site::Name, Site::Append] {
        story.hold_for(writer, site, [5]);
    }
    (0..3).for_each(|_| assert!(story.write(writer, 0).is_done()));
}

/// Reads block 0, and does not hear which entries or announcements these members have.
fn read_without<const N: usize>(
    story: &mut Story,
    reader: NodeId,
    unheard: [u32; N],
) -> stonework_lab_sim::Call {
    story.hold_for(reader, Site::Name, unheard);
    story.read(reader, 0)
}

/// Lets the members drop what they may.
fn collect(story: &mut Story) {
    story.wait(BEYOND_THE_GRACE);
    story.heartbeats(0..6);
}

/// The steward closes the log, and everybody is told.
pub fn close(story: &mut Story) {
    story.step(Action::Reclose);
    story.step(Action::Notify);
}

/// A reader would wait for the member that this closer does not hear.
pub fn close_without(story: &mut Story, unheard: u32) {
    story.hold(Site::List, [unheard]);
    close(story);
    story.wait(3);
}

#[test]
fn a_shared_write_that_three_correct_members_have_is_not_acknowledged() {
    for closes in [false, true] {
        Story::tell(|story| {
            let [writer, reader] = story.writers();
            story.corrupt(0, Lie::Deny);
            story.hold_for(writer, Site::Append, [1, 5]);
            story.write(writer, 0);
            if closes {
                close_without(story, 4);
            }
            read_without(story, reader, [4]);
        });
    }
}

#[test]
fn a_reader_takes_the_third_highest_of_five_names() {
    Story::tell(|story| {
        let [writer, first, second] = story.writers();
        write_to_a_bare_quorum(story, writer);
        read_without(story, first, [3, 4]);
        let read = read_without(story, second, [4]);
        story.must_succeed(read);
    });
}

#[test]
fn a_writer_whose_clock_is_behind_goes_above_what_three_of_five_members_know() {
    for unheard in [3..5, 4..5] {
        Story::tell(|story| {
            let [first, second, reader] = story.writers();
            hurry(story, first);
            write_to_a_bare_quorum(story, first);
            story.hold_for(second, Site::Name, unheard.clone());
            story.write(second, 0);
            story.read(reader, 0);
        });
    }
}

#[test]
fn a_writer_follows_a_number_far_ahead_that_three_of_five_members_have() {
    for unheard in [3..5, 4..5] {
        Story::tell(|story| {
            let [writer, reader] = story.writers();
            story.corrupt(0, Lie::Deny);
            story.hold(Site::Append, [5]);
            let liar = story.join_lying(Role::Sharer);
            (0..6).for_each(|it| _ = story.world.advance_clock(ServerId(it)));
            story.write_falsely(liar, FalseWrite::new(0..8, FalseWrite::LEAP));
            assert!(story.read(reader, 0).is_done());
            story.hold_for(writer, Site::Name, unheard.clone());
            story.write(writer, 0);
            story.read(reader, 0);
        });
    }
}

/// The writer's first five answers are the liar's, the fast clock's, and three that know no such number.
#[test]
fn a_liar_and_a_fast_clock_do_not_stop_shared_writes() {
    for sectors in [0..8, 8..16] {
        Story::tell(|story| {
            let [writer, _] = story.writers();
            story.corrupt(0, Lie::Boast);
            story.world.advance_clock(ServerId(1));
            let liar = story.join_lying(Role::Sharer);
            story.write_falsely(liar, FalseWrite::new(sectors.clone(), FalseWrite::LEAP));
            story.step(Action::Outage);

            let last = story.hold_for(writer, Site::Name, [5]);
            let write = story.write(writer, 0);
            story.go(last);
            story.must_succeed(write);
        });
    }
}

#[test]
fn a_number_that_only_fast_clocks_allow_has_the_log_closed() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        (1..4).for_each(|it| _ = story.world.advance_clock(ServerId(it)));
        let liar = story.join_lying(Role::Sharer);
        story.announce_falsely(liar, 0..8, FalseWrite::LEAP, 0..6);
        let write = story.write(writer, 0);
        story.must_end(write);
    });
}

#[test]
fn members_whose_clocks_show_1970_take_a_writers_guess() {
    for years in [56, 100_000] {
        Story::tell(|story| {
            let [writer, _] = story.writers();
            (story.world).skew_clock(writer, Duration::from_secs(years * 365 * 86_400));
            let write = story.write(writer, 0);
            story.must_succeed(write);
        });
    }
}

#[test]
fn a_read_does_not_wait_for_writes_that_are_announced_after_it_has_begun() {
    Story::tell(|story| {
        let [first, second, reader] = story.writers();
        story.step(Action::Outage);
        let appends = [first, second].map(|it| story.hold_for(it, Site::Append, 0..6));
        story.write(first, 0);
        let read = story.read(reader, 0);
        story.write(second, 0);
        story.go(appends[0]);
        story.must_end(read);
    });
}

#[test]
fn a_lying_reader_makes_no_read_wait() {
    Story::tell(|story| {
        let [_, reader] = story.writers();
        let liar = story.join_lying(Role::Reader);
        story.announce_falsely(liar, 0..8, 1, 0..6);
        let read = story.read(reader, 0);
        story.must_succeed(read);
    });
}

#[test]
fn a_liars_announcements_stay_within_its_share_of_the_log() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        let (liar, quota) = (
            story.join_lying(Role::Sharer),
            story.record().log.quota_bytes,
        );
        for number in 1..quota / 20_000 + 10 {
            story.announce_falsely(liar, 128..256, number, 0..6);
        }
        let used = story.world.log_bytes(ServerId(0));
        story.must_fit(used, quota / 2);
        let write = story.write(writer, 0);
        story.must_succeed(write);
    });
}

#[test]
fn no_sharer_can_take_the_last_number() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        let liar = story.join_lying(Role::Sharer);
        story.write_falsely(liar, FalseWrite::new(0..8, u64::MAX));
        for _ in 0..8 {
            story.write(writer, 0);
            story.read(reader, 0);
        }
    });
}

#[test]
fn a_liar_that_names_one_invention_after_another_does_not_detain_a_reader() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.write(writer, 0);
        story.corrupt(0, Lie::Boast);
        let read = story.read(reader, 0);
        story.must_succeed(read);
        story.world.kill(reader);
    });
}

#[test]
fn a_reader_has_the_log_closed_for_an_entry_that_does_not_count() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.write(writer, 0);
        story.hold_for(writer, Site::Append, 1..6);
        story.write(writer, 0);
        let read = read_without(story, reader, [5]);
        story.wait(2);
        story.must_succeed(read);
    });
}

#[test]
fn a_reader_has_the_log_closed_for_an_entry_that_only_a_liar_could_make_count() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.corrupt(0, Lie::Corrupt);
        story.write(writer, 0);
        story.hold_for(writer, Site::Append, 3..6);
        story.write(writer, 0);
        let read = read_without(story, reader, [5]);
        story.wait(2);
        story.must_succeed(read);
    });
}

#[test]
fn a_reader_returns_an_entry_only_once_five_members_have_it() {
    Story::tell(|story| {
        let [writer, first, second] = story.writers();
        story.corrupt(0, Lie::Corrupt);
        story.hold(Site::Append, [4, 5]);
        story.write(writer, 0);
        read_without(story, first, [5]);

        story.corrupt(0, Lie::Deny);
        read_without(story, second, [3]);
        story.world.kill(writer);
        close_without(story, 3);
    });
}

#[test]
fn a_fetched_entry_needs_no_write_back_only_if_five_members_have_it() {
    Story::tell(|story| {
        let [writer, first, second] = story.writers();
        let late = story.hold_for(writer, Site::Append, 2..4);
        story.hold(Site::Append, [4, 5]);
        story.write(writer, 0);
        let fetches = story.hold_for(first, Site::Fetch, 0..4);
        story.hold_for(first, Site::Fetch, [4, 5]);
        story.read(first, 0);
        story.go(late);
        story.go(fetches);

        story.corrupt(0, Lie::Deny);
        read_without(story, second, [3]);
        story.world.kill(writer);
        close_without(story, 3);
    });
}

#[test]
fn a_member_names_an_entry_only_from_its_disk() {
    Story::tell(|story| {
        let [writer, first, second] = story.writers();
        story.stall_disks(0..6);
        (0..4)
            .rev()
            .for_each(|block| _ = story.write(writer, block));
        story.read(first, 0);

        story.world.kill(writer);
        story.restart(0..6);
        story.heartbeats(0..6);
        story.read(second, 0);
    });
}

#[test]
fn an_entry_with_a_junk_hash_counts_and_is_written_back() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.write(writer, 0);
        let liar = story.join_lying(Role::Sharer);
        let write = FalseWrite {
            junk: story.positions([5]),
            tags_reach: story.positions(0..6),
            ..FalseWrite::new(0..8, FalseWrite::AHEAD)
        };
        story.write_falsely(liar, write);
        collect(story);

        story.world.kill(writer);
        story.corrupt(0, Lie::Silent);
        let read = story.read(reader, 0);
        story.must_succeed(read);
        story.world.kill(reader);
    });
}

#[test]
fn only_a_writers_signature_makes_an_entry() {
    for (role, is_unsigned) in [(Role::Reader, false), (Role::Sharer, true)] {
        Story::tell(|story| {
            let [_, reader] = story.writers();
            let liar = story.join_lying(role);
            story.write_falsely(
                liar,
                FalseWrite {
                    is_unsigned,
                    ..FalseWrite::new(0..8, 1)
                },
            );
            story.read(reader, 0);
        });
    }
}

#[test]
fn an_entry_stays_until_all_its_sectors_are_overwritten() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.patch(writer, 0..8);
        story.patch(writer, 0..7);
        collect(story);
        let read = story.read(reader, 0);
        story.must_succeed(read);
    });
}

#[test]
fn an_entry_needs_five_true_tags_to_supersede_another() {
    for (forges_tags, closes) in [(false, false), (true, false), (false, true), (true, true)] {
        Story::tell(|story| {
            let [writer, reader] = story.writers();
            story.corrupt(0, Lie::Deny);
            story.write(writer, 0);
            let liar = story.join_lying(Role::Sharer);
            let write = FalseWrite {
                reaches: story.positions(0..4),
                tags_reach: story.positions(0..4),
                forges_tags,
                ..FalseWrite::new(0..8, FalseWrite::AHEAD)
            };
            story.write_falsely(liar, write);
            collect(story);

            if closes {
                close_without(story, 3);
                story.step(Action::Notify);
            }
            let read = read_without(story, reader, [3]);
            story.must_succeed(read);
        });
    }
}

#[test]
fn a_reader_concludes_nothing_from_the_denial_of_a_collected_entry() {
    Story::tell(|story| {
        let [first, second, third, reader] = story.writers();
        story.hold_for(first, Site::Collect, 0..6);
        write_to_a_bare_quorum(story, first);
        story.hold_for(second, Site::Append, [0, 1, 3, 4, 5]);
        story.write(second, 0);

        story.hold_for(reader, Site::Fetch, [1]);
        let fetches = story.hold_for(reader, Site::Fetch, [0, 2, 3, 4, 5]);
        let name = story.delay(Site::Name, [1], |story| _ = story.read(reader, 0));

        story.hold_for(third, Site::Collect, [0, 1, 2, 3, 5]);
        story.write(third, 0);
        collect(story);
        story.go(name);
        story.hold_for(reader, Site::Name, [4]);
        story.go(fetches);
    });
}

#[test]
fn a_reader_asks_again_once_most_members_have_collected_its_candidate() {
    Story::tell(|story| {
        let [first, second, reader] = story.writers();
        story.step(Action::Outage);
        let rest = story.hold_for(first, Site::Append, 2..6);
        story.write(first, 0);
        story.hold_for(reader, Site::Fetch, [2]);
        let fetches = story.hold_for(reader, Site::Fetch, 0..6);
        let read = story.read(reader, 0);
        story.go(rest);

        story.hold_for(second, Site::Collect, 0..3);
        story.write(second, 0);
        story.wait(BEYOND_THE_GRACE);
        story.go(fetches);
        story.must_succeed(read);
    });
}

#[test]
fn a_reader_does_not_fall_through_the_gap_that_collection_has_left() {
    for (restarts, reached) in [(false, 1), (true, 1), (false, 3), (true, 3)] {
        Story::tell(|story| {
            let [first, second, reader] = story.writers();
            story.corrupt(0, Lie::Corrupt);
            story.write(first, 0);
            story.hold_for(second, Site::Append, reached..6);
            story.write(second, 0);

            let fetches = story.hold_for(reader, Site::Fetch, 0..6);
            story.delay(Site::Name, [5], |story| _ = story.read(reader, 0));
            let questions = story.hold_for(reader, Site::Name, 0..6);
            story.go(fetches);

            (0..2).for_each(|_| _ = story.write(first, 0));
            collect(story);
            if restarts {
                story.restart(0..6);
                story.heartbeats(0..6);
            }
            story.go(questions);
            story.wait(1);
        });
    }
}

#[test]
fn a_member_denies_to_a_closer_what_it_has_collected() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        story.corrupt(0, Lie::Boast);
        story.write(writer, 0);
        story.hold(Site::Collect, 0..3);
        story.write(writer, 0);
        collect(story);

        story.hold(Site::List, [5]);
        close(story);
        story.wait(3);
        let read = story.read(writer, 0);
        story.must_succeed(read);
    });
}

#[test]
fn a_fenced_member_names_nothing() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.write(writer, 0);
        story.place_logs_on(6..12);
        story.step(Action::Reclose);
        assert!(story.write(writer, 0).is_done());
        story.read(reader, 0);
    });
}

#[test]
fn a_write_is_not_stamped_with_a_log_that_was_closed_before_it_began() {
    Story::tell(|story| {
        let [stale, other] = story.writers();
        story.step(Action::Reclose);
        assert!(story.write(other, 0).is_done());
        story.step(Action::Reclose);
        story.write(stale, 0);
    });
}

#[test]
fn an_interrupted_write_that_was_read_is_not_repeated() {
    Story::tell(|story| {
        let [first, second] = story.writers();
        story.delay(Site::Append, [4, 5], |story| _ = story.write(first, 0));
        story.hold_for(second, Site::Name, [5]);
        story.read(second, 0);
        story.write(second, 0);
        story.read(second, 0);

        close(story);
        story.read(second, 0);
    });
}

#[test]
fn an_interrupted_write_that_the_close_has_missed_is_repeated() {
    Story::tell(|story| {
        let [first, second] = story.writers();
        story.delay(Site::Append, 0..6, |story| _ = story.write(first, 0));
        story.patch(second, 0..1);
        close(story);
        story.read(second, 0);
    });
}

#[test]
fn an_interrupted_write_is_settled_when_its_writer_is_left_alone() {
    Story::tell(|story| {
        let [first, second] = story.writers();
        let mut writes = Vec::new();
        story.delay(Site::Append, [4, 5], |story| {
            writes.push(story.write(first, 0))
        });
        story.delay(Site::Append, 0..6, |story| {
            writes.push(story.write(first, 1))
        });
        story.hold_for(second, Site::Name, [5]);
        story.read(second, 0);
        story.write(second, 0);

        story.detach(second);
        assert!(story.record().is_shared());
        writes
            .into_iter()
            .for_each(|write| story.must_succeed(write));
    });
}

#[test]
fn an_interrupted_write_fails_once_a_holder_has_discarded_its_stamp() {
    Story::tell(|story| {
        let [stale, other] = story.writers();
        story.delay(Site::Append, [4, 5], |story| _ = story.write(stale, 0));
        let news = story.hold_for(stale, Site::Learn, 0..6);
        story.hold_for(other, Site::Name, [5]);
        story.read(other, 0);
        story.write(other, 0);

        let holder = story.join(Role::Holder);
        story.ready(holder);
        assert!(story.read(holder, 0).is_done() && story.record().user.is_some());
        let [reader] = story.writers();

        // The answers that are held up tell of the stamp, and must have been given up.
        story.wait(3);
        story.go(news);
        story.wait(3);
        story.read(reader, 0);
    });
}

#[test]
fn a_deposed_holder_does_not_repeat_a_write_after_sharers() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.delay(Site::Append, [4, 5], |story| _ = story.write(holder, 0));
        let news = story.hold_for(holder, Site::Learn, 0..6);

        let [first, second] = story.writers();
        story.read(first, 0);
        let write = story.write(first, 0);
        story.must_succeed(write);
        story.world.detach(first);
        story.detach(second);

        story.go(news);
        story.wait(3);
        story.read(holder, 0);
    });
}

#[test]
fn a_writers_entries_are_settled_when_it_is_detached() {
    Story::tell(|story| {
        let [writer, reader, _] = story.writers();
        story.delay(Site::Append, 3..6, |story| _ = story.write(writer, 0));
        story.detach(writer);
        let read = read_without(story, reader, [5]);
        story.must_succeed(read);
    });
}

#[test]
fn a_detached_reader_is_turned_away_by_a_log_that_stays_open() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        let reader = story.join(Role::Reader);
        story.write(writer, 0);
        assert!(story.read(reader, 0).is_done());

        let log = story.record().log.clone();
        story.detach(reader);
        story.heartbeats(0..6);
        let read = story.read(reader, 0);
        story.must_not_succeed(read);
        assert_eq!(story.record().log, log);
    });
}

#[test]
fn a_hoarder_leaves_the_others_room_in_the_log() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        let liar = story.join_lying(Role::Sharer);
        story.step(Action::Outage);
        for (start, sectors) in (1..14)
            .map(|at| (at * 128, 128))
            .chain((0..15).map(|at| (8 + at * 8, 8)))
        {
            story.write_falsely(liar, FalseWrite::new(start..start + sectors, 1));
        }
        let write = story.write(writer, 0);
        story.must_succeed(write);
    });
}

#[test]
fn reads_go_on_in_a_full_log_whose_members_have_given_their_room_to_different_writers() {
    Story::tell(|story| {
        let [one, other] = story.writers();
        story.step(Action::Outage);
        let blocks = story.record().log.quota_bytes / 3000;
        story.hold_for(one, Site::Append, 3..6);
        let late = story.hold_for(other, Site::Append, 0..3);
        for block in 0..blocks {
            story.write(one, block);
            story.write(other, blocks + block);
        }

        story.go(late);
        for block in 0..2 * blocks {
            let read = story.read(other, block);
            story.must_succeed(read);
        }
    });
}

/// Liars fill member 5, so that it refuses the announcement. The reader cannot do without it.
#[test]
fn a_member_that_is_full_for_writers_takes_a_write_back() {
    Story::tell(|story| {
        let [dead, reader] = story.writers();
        let (liars, quota) = (
            [(); 12].map(|()| story.join_lying(Role::Sharer)),
            story.record().log.quota_bytes,
        );
        story.step(Action::Outage);
        for (liar, round) in liars.into_iter().zip(1..) {
            for number in 0..(quota >> round) / 2000 + 2 {
                story.announce_falsely(liar, 8..16, 1 + number, [5]);
            }
        }
        story.hold_for(dead, Site::Append, 4..6);
        story.write(dead, 0);
        story.power_off(dead);

        story.corrupt(0, Lie::Silent);
        let read = story.read(reader, 0);
        story.must_end(read);
    });
}

/// Half of the writers reach only half of the members at these sites, and the others only the rest.
fn fill_each_half_of_a_log(sites: &[Site]) {
    Story::tell(|story| {
        let [reader, writers @ ..] = story.writers::<9>();
        story.step(Action::Outage);
        let blocks = story.record().log.quota_bytes / 8000;
        for (index, writer) in (0..).zip(writers) {
            for &site in sites {
                story.hold_for(writer, site, if index < 4 { 3..6 } else { 0..3 });
            }
            (0..blocks).for_each(|block| _ = story.write(writer, index * blocks + block));
        }

        for block in 0..8 * blocks {
            let read = story.read(reader, block);
            story.must_succeed(read);
        }
    });
}

#[test]
fn an_announcement_keeps_room_for_its_entrys_write_back() {
    fill_each_half_of_a_log(&[Site::Append]);
}

/// An open bug. Each half gives all its writers' room to announcements that the other half lacks.
#[test]
#[should_panic(expected = "a call has the outcome None")]
fn reads_go_on_in_a_full_log_whose_members_have_no_entry_in_common() {
    fill_each_half_of_a_log(&[Site::Name, Site::Append]);
}

#[test]
fn large_blocks_that_sharers_have_written_in_part_are_trimmed_and_overwritten_on_full_disks() {
    let setup = Setup {
        blocks: 4096,
        unit_blocks: 16,
        quota_parts: 40,
        max_quota_parts: 40,
        log_quota_bytes: 44 << 10,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let [writer, _] = story.writers();
        let written = Vec::from_iter((0..4096).step_by(16).take_while(|&block| {
            let write = story.write(writer, block);
            story.wait(2);
            write.is_done()
        }));
        assert!(written.len() > 2);

        let trim = story.world.trim(writer, 8..248);
        story.wait(5);
        story.must_succeed(trim);

        let holder = story.join(Role::Holder);
        for block in written {
            let write = story.write(holder, block);
            story.wait(2);
            story.must_succeed(write);
        }
        assert!(story.record().user.is_some());
    });
}

#[test]
fn a_trim_of_a_vast_empty_volume_ends_in_a_log_without_room() {
    let setup = Setup {
        blocks: 1 << 41,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let [_, writer] =
            [(); 2].map(|()| story.world.join(Role::Sharer).expect("a manager is up"));
        let trim = story.world.trim(writer, 0..1 << 44);
        story.wait(1);
        story.must_succeed(trim);
        assert_eq!(story.record().log.quota_bytes, 0);
    });
}
