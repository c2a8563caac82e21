//! Which writes wait for others, so as to be stored once.

use std::collections::VecDeque;
use std::time::Duration;

use stonework_lab_sim::{Action, Setup, Site};

use crate::guest::{BLOCK, Guest, MOMENT, Pending};
use crate::requests::full_size;

const WRITE_BLOCKS: u64 = 8;

fn begin(guest: &mut Guest, number: u64) -> Pending {
    let start = number * WRITE_BLOCKS * BLOCK;
    guest.begin_write(start..start + WRITE_BLOCKS * BLOCK)
}

/// Makes so many writes, of which each is sent in a turn of its own when an earlier one has ended.
fn stream(guest: &mut Guest, depth: usize, count: u64) {
    let mut pending = VecDeque::new();
    for number in 0..count {
        if pending.len() == depth {
            guest.finish(pending.pop_front().unwrap()).unwrap();
        }
        pending.push_back(begin(guest, number));
    }
    pending
        .into_iter()
        .for_each(|it| _ = guest.finish(it).unwrap());
}

#[test]
fn the_writes_of_a_deep_queue_are_stored_once_and_in_segments_of_several_parts() {
    let mut guest = Guest::new(full_size(64 << 20));
    stream(&mut guest, 64, 1000);
    let counters = guest.counters();
    assert!(counters.logged_blocks < 100 * WRITE_BLOCKS, "{counters:?}");
    assert!(counters.entries < 80, "{counters:?}");
    guest.crash();
    guest.check_all();
}

#[test]
fn the_writes_of_a_shallow_queue_wait_for_nothing() {
    let mut guest = Guest::new(full_size(64 << 20));
    for depth in [1, 8] {
        let earlier = guest.counters().logged_blocks;
        stream(&mut guest, depth, 50);
        assert_eq!(guest.counters().logged_blocks - earlier, 50 * WRITE_BLOCKS);
    }

    stream(&mut guest, 64, 200);
    guest.world.run_for(Duration::from_millis(30));
    let earlier = guest.counters().entries;
    let lone = begin(&mut guest, 0);
    assert_eq!(guest.counters().entries, earlier + 1);
    guest.finish(lone).unwrap();
}

#[test]
fn a_write_does_not_wait_for_segments_that_are_stuck() {
    let mut guest = Guest::new(full_size(64 << 20));
    guest.world.hold(Site::Put, Vec::new());
    let writes = (0..64).map(|it| guest.new_write(it * 8 * BLOCK..(it + 1) * 8 * BLOCK));
    let writes = writes.collect();
    let stuck = guest.begin_all(writes);

    let earlier = guest.counters().entries;
    let small = guest.begin_write(600 * BLOCK..601 * BLOCK);
    let patient = begin(&mut guest, 100);
    assert_eq!(guest.counters().entries, earlier + 1);
    [small, patient]
        .into_iter()
        .for_each(|it| _ = guest.finish(it).unwrap());

    assert!(stuck.iter().all(|it| it.outcome().is_none()));
}

#[test]
fn small_writes_that_fill_just_one_part_are_logged() {
    let mut guest = Guest::new(full_size(64 << 20));
    let writes = (0..64).map(|it| guest.new_write(2 * it * BLOCK..(2 * it + 1) * BLOCK));
    let writes = writes.collect();
    for write in guest.begin_all(writes) {
        guest.finish(write).unwrap();
    }
    assert_eq!(guest.counters().direct_blocks, 0);
}

#[test]
fn writes_go_round_a_full_log_though_they_overlap_and_cut_blocks() {
    let mut guest = Guest::new(Setup {
        log_quota_bytes: 512 << 10,
        ..full_size(64 << 20)
    });
    guest.world.hold(Site::Put, Vec::new());
    let mut pending = Vec::new();
    while guest.counters().log_waits == 0 {
        pending.push(begin(&mut guest, pending.len() as u64));
        guest.world.run_for(MOMENT);
    }

    let start = 1000 * BLOCK + 512;
    for (from, to) in [(0, 10), (5, 20), (8, 9), (30, 130), (0, 3)] {
        pending.push(guest.begin_write(start + from * BLOCK..start + to * BLOCK));
        guest.world.run_for(MOMENT);
    }
    assert!(guest.counters().direct_blocks >= 64);

    guest.step(Action::Go);
    for write in pending {
        guest.finish(write).unwrap();
    }
    guest.check_all();
    guest.crash();
    guest.check_all();
}
