//! Writes, trims, reads and block status.

use std::time::Duration;

use rand::Rng;
use stonework_lab_sim::{Action, Setup, Site};
use stonework_volume::{Error, Holder, Reply, Request, Span, Tuning};

use crate::guest::{BLOCK, Guest, MOMENT};

const MIB: u64 = 1 << 20;

/// A volume with the sizes and times that ship.
pub fn full_size(size_bytes: u64) -> Setup {
    Setup {
        blocks: size_bytes / BLOCK,
        tuning: Tuning::default(),
        log_quota_bytes: 16 * MIB,
        ..Setup::default()
    }
}

fn status(guest: &mut Guest, offset: u64, length: u64) -> Vec<(u64, bool)> {
    let Ok(Reply::Status(spans)) = guest.call(Request::Status { offset, length }) else {
        panic!("the status has failed");
    };
    let pair = |Span { length, hole }| (length, hole);
    spans.into_iter().map(pair).collect()
}

#[test]
fn the_small_writes_at_hand_share_one_entry() {
    let mut guest = Guest::new(full_size(MIB));
    let writes = (0..30).map(|n| guest.new_write(2 * n * BLOCK..(2 * n + 1) * BLOCK));
    let writes = writes.collect();
    for write in guest.begin_all(writes) {
        guest.finish(write).unwrap();
    }
    assert_eq!(guest.counters().entries, 1);
    guest.crash();
    guest.check_all();
}

#[test]
fn small_writes_that_fill_a_part_together_skip_the_log_unless_they_overlap() {
    for (stride_blocks, direct_blocks) in [(7, 128), (2, 0)] {
        let mut guest = Guest::new(full_size(16 * MIB));
        guest.write(0..20 * BLOCK).unwrap();
        let starts = (0..30).rev().map(|n| n * stride_blocks * BLOCK);
        let writes = starts.map(|start| guest.new_write(start..start + 5 * BLOCK));
        let writes = writes.collect();
        for write in guest.begin_all(writes) {
            guest.finish(write).unwrap();
        }
        assert_eq!(guest.counters().direct_blocks, direct_blocks);
        guest.check_all();
        guest.crash();
        guest.check_all();
    }
}

#[test]
fn only_the_whole_parts_of_a_large_write_go_straight_into_a_segment() {
    let mut guest = Guest::new(full_size(16 * MIB));
    guest.write(0..(2 * 64 + 10) * BLOCK).unwrap();
    let counters = guest.counters();
    assert_eq!((counters.direct_blocks, counters.logged_blocks), (128, 10));

    // It has only 255 whole blocks, which nearly fill their last part.
    guest.write(MIB + 512..2 * MIB + 512).unwrap();
    let counters = guest.counters();
    assert_eq!(
        (counters.direct_blocks, counters.logged_blocks),
        (128 + 255, 12)
    );

    guest.write(3 * MIB..16 * MIB).unwrap();
    guest.crash();
    guest.check_all();
}

#[test]
fn a_slow_large_write_holds_up_no_small_write_and_no_read() {
    let mut guest = Guest::new(full_size(MIB));
    guest.write(0..2 * BLOCK).unwrap();

    guest.world.hold(Site::Put, Vec::new());
    let large = guest.begin_write(0..MIB);
    guest.step(Action::Mend);
    let small = guest.new_write(0..BLOCK);
    guest.call(small.clone()).unwrap();
    guest.check(0..MIB);
    assert_eq!(large.outcome(), None);

    // The small write began later, so it wins although it ended first.
    guest.step(Action::Go);
    guest.finish(large).unwrap();
    let Request::Write { data, .. } = small else {
        unreachable!()
    };
    assert_eq!(guest.read(0..BLOCK), data);
    guest.crash();
    assert_eq!(guest.read(0..BLOCK), data);
    guest.check(BLOCK..MIB);
}

#[test]
fn concurrent_writes_to_parts_of_one_block_all_take_effect() {
    let mut guest = Guest::new(full_size(MIB));
    guest.fill(0..MIB);
    guest.crash();

    let mut writes = Vec::new();
    for n in 0..120 {
        writes.push(guest.begin_write(n * 100 + 7..n * 100 + 90));
        let pause = guest.rng.random_range(0..60);
        guest.world.run_for(Duration::from_micros(pause));
    }
    for write in writes {
        guest.finish(write).unwrap();
    }
    guest.check_all();
    guest.crash();
    guest.check_all();
}

#[test]
fn a_write_is_logged_while_one_that_shares_its_edge_is_not_acknowledged() {
    let mut guest = Guest::new(full_size(MIB));
    guest.fill(0..MIB);
    guest.crash();

    let writes = [0, 1, 2].map(|n| {
        guest.world.hold(Site::Append, Vec::new());
        let write = guest.begin_write(512 + n * BLOCK..512 + (n + 1) * BLOCK);
        guest.step(Action::Mend);
        assert_eq!(guest.counters().logged_blocks, 2 * (n + 1));
        write
    });
    assert!(writes.iter().all(|write| write.outcome().is_none()));

    for write in writes {
        guest.step(Action::Go);
        guest.finish(write).unwrap();
    }
    guest.check_all();
}

#[test]
fn unaligned_sequential_writes_do_not_wait_for_each_other() {
    let mut guest = Guest::new(full_size(MIB));
    guest.fill(0..MIB);
    guest.crash();

    let writes = (0..30).map(|n| guest.new_write(512 + n * BLOCK..512 + (n + 1) * BLOCK));
    let writes = writes.collect();
    guest.world.hold(Site::Append, Vec::new());
    let writes = guest.begin_all(writes);
    guest.step(Action::Mend);
    let counters = guest.counters();
    assert_eq!(counters.entries, Tuning::default().entries_in_flight as u64);

    guest.step(Action::Go);
    for write in writes {
        guest.finish(write).unwrap();
    }
    assert!(guest.counters().entries <= counters.entries + 1);
    guest.check_all();
}

#[test]
fn requests_of_any_offset_and_length_act_as_on_an_array_of_bytes() {
    let mut guest = Guest::new(Setup::default());
    let size_bytes = guest.world.setup.blocks * BLOCK;
    for _ in 0..1500 {
        let offset = guest.rng.random_range(0..size_bytes);
        let longest = 1 << guest.rng.random_range(0..20);
        let bytes = offset..size_bytes.min(offset + guest.rng.random_range(0..=longest));
        match guest.rng.random_range(0..100) {
            0 => guest.crash(),
            1..15 => guest.trim(bytes),
            15..50 => guest.check(bytes),
            _ => _ = guest.write(bytes).unwrap(),
        }
    }
    guest.check_all();
}

#[test]
fn a_request_past_the_end_does_nothing() {
    let mut guest = Guest::new(full_size(MIB));
    let refusal = Err(Error::OutOfRange { size_bytes: MIB });
    assert_eq!(guest.write(MIB - 1..MIB + 1), refusal);
    let (offset, length) = (u64::MAX, u64::MAX);
    assert_eq!(guest.call(Request::Trim { offset, length }), refusal);
    guest.check(0..MIB);
}

#[test]
fn block_status_tells_holes_from_data_in_a_volume_of_16_tb() {
    let size = 16 << 40;
    let mut guest = Guest::new(full_size(size));
    guest.fill(size - 2 * MIB..size);
    guest.write(BLOCK..2 * BLOCK).unwrap();
    guest.trim(size - MIB - 5..size - 5);
    guest.trim(5 * BLOCK + 1..5 * BLOCK + 2);

    for _ in 0..2 {
        let start = [(BLOCK - 9, true), (BLOCK, false), (8 * BLOCK + 9, true)];
        assert_eq!(status(&mut guest, 9, 10 * BLOCK), start);
        let end = [
            (MIB, true),
            (MIB, false),
            (MIB - BLOCK, true),
            (BLOCK, false),
        ];
        assert_eq!(status(&mut guest, size - 3 * MIB, 3 * MIB), end);
        guest.crash();
    }
    guest.check_all();

    let entries = guest.counters().entries;
    guest.trim(0..size);
    assert_eq!(guest.counters().entries, entries + 1);
    guest.crash();
    assert_eq!(status(&mut guest, 0, size), [(size, true)]);
}

#[test]
fn an_idle_holder_packs_and_commits_once() {
    let mut guest = Guest::new(full_size(MIB));
    guest.write(0..BLOCK).unwrap();
    guest.world.run_for(Duration::from_secs(30));
    let counters = guest.counters();
    assert_eq!((counters.packs, counters.commits), (1, 0));

    guest.world.run_for(Duration::from_secs(31));
    let counters = guest.counters();
    assert_eq!((counters.packs, counters.commits), (1, 1));
    guest.world.run_for(Duration::from_secs(3600));
    assert_eq!(guest.counters(), counters);
}

#[test]
fn packs_alone_keep_a_small_log_free() {
    let mut guest = Guest::new(Setup {
        log_quota_bytes: 256 << 10,
        ..full_size(4 * MIB)
    });
    guest.step(Action::Outage);
    guest.overwrite(0..1024, 1, 1500, 32);
    guest.step(Action::Outage);
    guest.crash();
    guest.check_all();
}

#[test]
fn the_smallest_log_takes_writes_of_every_kind() {
    let mut guest = Guest::new(Setup {
        log_quota_bytes: 32 << 10,
        ..full_size(4 * MIB)
    });
    for length in [1, 50, 64] {
        guest.overwrite(0..1024, length, 60, 8);
        guest.trim(BLOCK..9 * BLOCK);
    }
    assert!(guest.counters().log_waits > 0);
    guest.crash();
    guest.check_all();
}

#[test]
fn writes_go_on_in_very_little_memory() {
    let mut guest = Guest::new(Setup {
        memory_bytes: 256 << 10,
        ..full_size(16 * MIB)
    });
    guest.overwrite(0..4096, 1, 2000, 32);
    let counters = guest.counters();
    assert!(counters.memory_waits > 0 && counters.commits > 0);
    guest.check_all();
}

#[test]
fn a_guest_goes_on_during_a_commit_but_not_while_its_log_is_left() {
    let mut guest = Guest::new(full_size(MIB));
    guest.write(0..BLOCK).unwrap();

    guest.world.hold(Site::Submit, Vec::new());
    guest.step(Action::Commit);
    guest.write(BLOCK..2 * BLOCK).unwrap();
    guest.check_all();
    guest.step(Action::Go);
    assert_eq!(guest.counters().commits, 1);

    guest.world.hold(Site::Learn, Vec::new());
    guest.step(Action::Move);
    let write = guest.new_write(0..BLOCK);
    let (offset, length) = (BLOCK, BLOCK);
    let calls = guest.begin_all(vec![write, Request::Read { offset, length }]);
    guest.world.run_for(MOMENT);
    assert!(calls.iter().all(|call| call.outcome().is_none()));

    guest.step(Action::Go);
    for call in calls {
        guest.finish(call).unwrap();
    }
    assert_eq!(guest.counters().new_logs, 1);
    guest.crash();
    guest.check_all();
}

#[test]
fn a_read_waits_for_a_write_that_a_commit_may_have_shown() {
    let mut guest = Guest::new(full_size(MIB));
    guest.write(0..2 * BLOCK).unwrap();

    guest.world.hold(Site::Append, Vec::new());
    let write = guest.begin_write(0..BLOCK);
    guest.ask(Holder::pack);
    guest.step(Action::Mend);
    guest.check_all();

    guest.world.hold(Site::Learn, Vec::new());
    guest.step(Action::Commit);
    let (offset, length) = (0, BLOCK);
    let read = guest.begin(Request::Read { offset, length });
    guest.check(BLOCK..2 * BLOCK);
    guest.world.run_for(MOMENT);
    assert_eq!(read.outcome(), None);

    guest.finish(write).unwrap();
    let Ok(Reply::Read { data, .. }) = guest.finish(read) else {
        panic!("the read has failed")
    };
    assert_eq!(data.into_bytes(), guest.read(0..BLOCK));
    guest.check_all();
}

/// The log and the memory hold little more than one unit, so requests are cut wherever they may be.
#[test]
fn no_read_and_no_crash_shows_a_part_of_a_request_within_a_large_block() {
    const UNIT: u64 = 16 * BLOCK;
    let mut guest = Guest::new(Setup {
        unit_blocks: 16,
        log_quota_bytes: UNIT,
        memory_bytes: UNIT as usize,
        ..Setup::default()
    });
    let mut old = guest.read(0..MIB).to_vec();

    for _ in 0..300 {
        let offset = guest.rng.random_range(0..MIB - 1);
        let limit = [BLOCK, UNIT, 6 * UNIT][guest.rng.random_range(0..3)];
        let length = guest.rng.random_range(1..=limit.min(MIB - offset));
        let request = match guest.rng.random_ratio(1, 4) {
            true => Request::Trim { offset, length },
            false => guest.new_write(offset..offset + length),
        };
        let mut new = old.clone();
        let changed = &mut new[offset as usize..][..length as usize];
        match &request {
            Request::Write { data, .. } => changed.copy_from_slice(data),
            _ => changed.fill(0),
        }

        let pending = guest.begin(request);
        let microseconds = guest.rng.random_range(0..6000);
        guest.world.run_for(Duration::from_micros(microseconds));
        let is_crash = guest.rng.random_ratio(1, 3);
        if is_crash {
            guest.crash();
        }

        let found = guest.read(0..MIB);
        let [found_units, old_units, new_units] =
            [&found[..], &old, &new].map(|bytes| bytes.chunks(UNIT as usize));
        for (found, (old, new)) in found_units.zip(old_units.zip(new_units)) {
            assert!(found == old || found == new, "{offset} + {length} is torn");
        }

        old = match is_crash {
            true => found.to_vec(),
            false => guest.finish(pending).map(|_| new).unwrap(),
        };
    }
    assert!(guest.read(0..MIB) == old);
}
