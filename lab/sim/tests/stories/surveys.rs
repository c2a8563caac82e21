//! What a survey finds in a large volume, and what it costs. The attacks that it stops are in `half_committed` and
//! `hidden_writes`.

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::member::Settings;
use stonework_protocol::wire::{PAGE_ENTRIES, RequestBody, ResponseBody};

use crate::SECOND;

const EXTENTS: usize = 2 * PAGE_ENTRIES + 1;

fn large_volume() -> Group {
    let mut group = Group::with_extents("4+2", EXTENTS as u32);
    let writer = group.attach(Access::Shared);
    for extent in 0..EXTENTS {
        group.begin_write_in(writer, extent);
        group.end(writer).unwrap();
    }
    group.crash(writer);
    group.wait(5 * SECOND);
    group
}

fn count_listings(group: &mut Group) -> Rc<Cell<usize>> {
    let listings = Rc::new(Cell::new(0));
    let seen = listings.clone();
    group.lose(move |it| {
        seen.set(seen.get() + usize::from(it.kind == Kind::ListVersions));
        false
    });
    listings
}

#[test]
fn a_survey_beside_a_dead_member_needs_no_listing_of_an_extent_that_agrees() {
    let mut group = large_volume();
    group.silence(5);
    let listings = count_listings(&mut group);
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    assert!(group.has_closed_generation(holder));
    assert_eq!(listings.get(), 0);
}

/// The closer hears only members that have committed the write or never had it, and can read nothing.
#[test]
fn a_survey_finds_a_half_committed_write_on_its_last_page() {
    let mut group = large_volume();
    let flaws = Flaws {
        skipped: [5].into_iter().collect(),
        ..Flaws::default()
    };
    let version = group.lying_write_in(EXTENTS as u32 - 1, group.rank_in(1), flaws);
    for server in 0..4 {
        let answer = group.lying_commit(&version, server);
        assert!(
            matches!(answer, ResponseBody::Committed { .. }),
            "{answer:?}"
        );
    }
    group.silence(4);
    group.lose(|it| matches!(it.requester.node, Node::Host(_)) && it.kind == Kind::Read);
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    assert!(group.has_all_lists(holder));
    assert!(!group.has_closed_generation(holder));
}

/// Server 0 has had no room for the block, and server 5 is dead. The other four agree.
fn read_beside_a_dead_member_and_a_full_one(mut group: Group) {
    group.overfill(0);
    let value = group.write();
    group.silence(5);
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(60 * SECOND);
    assert!(!group.is_waiting(holder), "the read has waited a minute");
    assert_eq!(group.end_read(holder), value);
}

/// N1270.
/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one() {
    read_beside_a_dead_member_and_a_full_one(Group::new("4+2"));
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn it_is_without_surveys() {
    read_beside_a_dead_member_and_a_full_one(Group::without_surveys("4+2", 0));
}

/// A known issue, N1271. No server is down, so the sources do not become dormant.
#[test]
#[should_panic(expected = "the close has waited a minute")]
fn a_volume_is_opened_at_8_4_beside_three_sources_and_a_member_that_sends_no_list() {
    let mut group = Group::new("8+4");
    group.write();
    (0..3).for_each(|position| group.shard(position, 12 + u32::from(position)));
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 3);
    let holder = group.attach(Access::Exclusive);
    group.wait(60 * SECOND);
    let has_closed = group.has_closed_generation(holder);
    assert!(has_closed, "the close has waited a minute");
}

/// N1273. A listing reads all of an extent from disk.
#[test]
fn volumes_that_are_closed_at_once_need_no_listings() {
    let mut group = Group::with_volumes("4+2", 8);
    let holders = group.take_over_all();
    group.wait(SECOND);
    for (volume, holder) in holders.into_iter().enumerate() {
        group.begin_write_in(holder, volume);
        group.end(holder).unwrap();
        group.crash(holder);
    }
    group.wait(5 * SECOND);
    (1..=6).for_each(|server| group.put_under_load(server));
    let listings = count_listings(&mut group);
    let holders = group.take_over_all();
    group.wait(5 * SECOND);
    assert!(holders.iter().all(|&it| group.has_closed_generation(it)));
    assert_eq!(listings.get(), 0);
}

/// Server 0 has been cut off while a block of each extent was written. It is back, and server 5 is dead.
fn behind_and_dead(extents: usize, settings: Settings) -> Group {
    let mut group = Group::with_extents_and("4+2", extents as u32, settings);
    let writer = group.attach(Access::Shared);
    group.silence(0);
    for extent in 0..extents {
        group.begin_write_in(writer, extent);
        group.end(writer).unwrap();
    }
    group.wait(5 * SECOND);
    group.crash(writer);
    group.heal();
    group.silence(5);
    group
}

fn with_rare_cycles() -> Settings {
    Settings {
        anti_entropy_interval: 1600 * SECOND,
        ..Settings::default()
    }
}

/// The same, with more such blocks than a survey lists.
fn far_behind_and_dead(mut settings: Settings) -> Group {
    settings.unsettled_blocks = 16;
    behind_and_dead(100, settings)
}

/// N1274.
#[test]
fn a_survey_does_not_wait_for_a_dead_member_in_each_extent() {
    let mut group = behind_and_dead(EXTENTS, with_rare_cycles());
    let holder = group.attach(Access::Exclusive);
    group.wait(10 * SECOND);
    assert!(group.has_all_lists(holder));
}

/// N1275.
#[test]
fn a_member_for_which_a_close_waits_does_not_wait_for_its_routine_cycle() {
    let mut group = far_behind_and_dead(with_rare_cycles());
    let holder = group.attach(Access::Exclusive);
    group.wait(300 * SECOND);
    assert!(group.has_all_lists(holder));
}

/// N1275. Four members compare eight extents each, and ask every three seconds.
#[test]
fn a_survey_that_waits_asks_a_silent_peer_only_now_and_then() {
    let mut group = far_behind_and_dead(with_rare_cycles());
    group.heal();
    let requests = Rc::new(Cell::new(0));
    let seen = requests.clone();
    group.lose(move |it| {
        seen.set(seen.get() + usize::from(it.kind == Kind::ListVersions && it.server.0 == 5));
        it.server.0 == 5
    });
    group.attach(Access::Exclusive);
    group.wait(3 * SECOND);
    requests.set(0);
    group.wait(9 * SECOND);
    assert!((1..=4 * 8 * 3).contains(&requests.get()), "{requests:?}");
}

fn open_beside_a_dead_member_and_a_slow_one(surveys: bool) {
    let settings = Settings {
        surveys,
        ..Settings::default()
    };
    let mut group = far_behind_and_dead(settings);
    group.set_rebuild_rate(0, 1);
    let holder = group.attach(Access::Exclusive);
    group.wait(60 * SECOND);
    assert!(group.has_all_lists(holder), "the close has waited a minute");
}

/// A known issue, N1272.
#[test]
#[should_panic(expected = "the close has waited a minute")]
fn a_volume_is_opened_beside_a_dead_member_and_one_that_is_far_behind() {
    open_beside_a_dead_member_and_a_slow_one(true);
}

#[test]
fn that_volume_is_opened_without_surveys() {
    open_beside_a_dead_member_and_a_slow_one(false);
}

/// Each liar at once denies every extent, again and again, and sends nothing else. One correct member is late.
#[test]
fn liars_that_agree_to_nothing_stop_no_survey() {
    for (code, liars) in [("4+2", &[1][..]), ("8+4", &[1, 2])] {
        let settings = Settings {
            unsettled_blocks: 4,
            ..Settings::default()
        };
        let mut group = Group::with_extents_and(code, 40, settings);
        let writer = group.attach(Access::Shared);
        for extent in 0..40 {
            group.begin_write_in(writer, extent);
            group.end(writer).unwrap();
        }
        group.crash(writer);
        group.wait(5 * SECOND);
        let denial = ResponseBody::Digests {
            entries: Vec::new(),
            inherited: Vec::new(),
            has_joined: true,
            is_caught_up: true,
        };
        group.play_each(liars, move |_, request| match request.body {
            RequestBody::ListDigests { .. } | RequestBody::ListVersions { .. } => {
                vec![(request.id, denial.clone()); 3]
            }
            _ => Vec::new(),
        });
        group.delay(SECOND, |it| it.server.0 == 0);
        let holder = group.attach(Access::Exclusive);
        group.wait(60 * SECOND);
        assert!(group.has_closed_generation(holder), "at {code}");
    }
}

#[test]
fn a_holder_that_keeps_asking_for_lists_gets_one_survey() {
    let mut group = Group::new("4+2");
    group.write();
    let first = group.attach(Access::Exclusive);
    group.wait(SECOND);
    group.crash(first);
    let pages = Rc::new(Cell::new(0));
    let seen = pages.clone();
    group.lose(move |it| {
        seen.set(seen.get() + usize::from(it.kind == Kind::ListDigests));
        false
    });
    let holder = group.ephemeral(Access::Exclusive);
    for _ in 0..100 {
        let request = RequestBody::ListPending {
            volume: group.block().extent.volume,
            group_revision: group.record().revision,
        };
        let answer = group.ask(&holder, 0, request);
        assert!(matches!(answer, ResponseBody::Pending { .. }), "{answer:?}");
    }
    assert_eq!(pages.get(), 0);
}

/// Only servers 1 to 4 have the blocks, so a survey that no longer waits for the dead member must list them all.
#[test]
fn a_survey_that_does_not_wait_lists_every_block_that_is_not_complete() {
    let mut group = behind_and_dead(EXTENTS, with_rare_cycles());
    group.lose(|it| it.requester.node == Node::Server(ServerId(0)));
    group.fence_sparing(&[]);
    let holder = group.ephemeral(Access::Exclusive);
    let request = RequestBody::ListPending {
        volume: group.block().extent.volume,
        group_revision: group.record().revision,
    };
    group.try_to_ask(&holder, 1, request.clone());
    group.wait(10 * SECOND);
    let ResponseBody::Pending { blocks, .. } = group.ask(&holder, 1, request) else {
        panic!("the survey has not ended");
    };
    assert_eq!(blocks.len(), EXTENTS);
}

/// The surveys wait for server 0. Then each peer in turn restarts, and the requests that it had are lost.
#[test]
fn a_survey_that_waits_outlasts_lost_requests_and_restarts() {
    let mut group = far_behind_and_dead(Settings::default());
    group.lose(|it| it.kind == Kind::ListVersions && it.server.0 == 0);
    group.set_rebuild_rate(0, 1);
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    assert!(!group.has_all_lists(holder));
    for server in [2, 3, 0] {
        group.restart(server);
        group.wait(2 * SECOND);
    }
    group.set_rebuild_rate(0, 64 << 20);
    group.heal();
    group.silence(5);
    group.wait(60 * SECOND);
    assert!(group.has_closed_generation(holder));
}
