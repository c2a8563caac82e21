//! Life in a quota that the manager does not raise.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_sim::{Action, Setup};
use stonework_map::Code;
use stonework_volume::{Error, Tuning, least_quota_parts};

use crate::guest::{BLOCK, Guest};

const MIB: u64 = 1 << 20;

/// A volume that has no quota at first, and can get only so many parts.
fn limited(size_bytes: u64, max_quota_parts: u64) -> Setup {
    Setup {
        blocks: size_bytes / BLOCK,
        quota_parts: 0,
        max_quota_parts,
        log_quota_bytes: 4 * MIB,
        memory_bytes: 64 << 20,
        tuning: Tuning::default(),
        ..Setup::default()
    }
}

fn in_the_least_quota(code: Code, size_bytes: u64) -> Guest {
    let quota_parts = least_quota_parts(code, size_bytes / BLOCK);
    let mut guest = Guest::new(Setup {
        code,
        ..limited(size_bytes, quota_parts)
    });
    guest.fill(0..size_bytes);
    guest
}

#[test]
fn random_overwrites_go_on_in_the_least_quota() {
    let mut guest = in_the_least_quota(Code::default(), 32 * MIB);
    for length in [1, 16, 64, 1] {
        guest.overwrite(0..8192, length, 3072 / length, 32);
    }
    assert!(guest.counters().cleanings > 0);
    guest.check_all();
}

#[test]
fn a_volume_of_one_mib_goes_on_in_the_least_quota_at_every_code() {
    for code in Code::ALL {
        let mut guest = in_the_least_quota(code, MIB);
        guest.overwrite(0..256, 1, 1000, 16);
        guest.overwrite(0..256, 256, 8, 1);
        guest.crash();
        guest.check_all();
    }
}

#[test]
fn a_close_finds_room_wherever_the_holder_dies() {
    let mut guest = in_the_least_quota(Code::default(), 8 * MIB);
    let quota_parts = guest.quota_parts();
    for _ in 0..60 {
        let count = guest.rng.random_range(1..200);
        guest.overwrite(0..2048, 1, count, 32);
        let pause = guest.rng.random_range(0..3000);
        guest.world.run_for(Duration::from_micros(pause));
        guest.crash();
    }
    assert_eq!(guest.quota_parts(), quota_parts);
    guest.check_all();
}

#[test]
fn overwrites_go_on_over_several_groups() {
    let mut guest = Guest::new(Setup {
        groups: 3,
        ..limited(
            16 * MIB,
            least_quota_parts(Code::default(), 4096).div_ceil(3),
        )
    });
    guest.fill(0..16 * MIB);
    guest.overwrite(0..4096, 1, 3000, 32);
    guest.overwrite(0..4096, 1024, 8, 2);
    guest.crash();
    guest.check_all();
}

#[test]
fn only_new_blocks_fail_in_a_full_volume_until_a_trim() {
    let mut guest = Guest::new(limited(
        1024 * MIB,
        least_quota_parts(Code::default(), 2048),
    ));
    guest.fill(0..8 * MIB);
    assert_eq!(guest.write(8 * MIB..8 * MIB + 1), Err(Error::Full));

    guest.overwrite(0..2048, 1, 2000, 16);
    guest.write(100..MIB).unwrap();
    guest.trim(9 * MIB + 1..9 * MIB + 2);
    guest.crash();
    assert_eq!(guest.write(8 * MIB..9 * MIB), Err(Error::Full));

    guest.trim(0..2 * MIB);
    guest.fill(8 * MIB..10 * MIB);
    assert_eq!(guest.write(0..BLOCK), Err(Error::Full));
    guest.check_all();
}

#[test]
fn a_new_volume_that_can_get_no_room_is_trimmed_and_closed() {
    let mut guest = Guest::new(limited(64 * MIB, 0));
    for _ in 0..2 {
        guest.trim(0..64 * MIB);
        guest.trim(1..MIB + 1);
        assert_eq!(guest.write(0..BLOCK), Err(Error::Full));
        guest.crash();
    }
    guest.check(0..MIB);
}

#[test]
fn writes_wait_and_never_fail_while_no_manager_runs() {
    let mut guest = Guest::new(limited(64 * MIB, 400));
    guest.fill(0..4 * MIB);
    guest.step(Action::Outage);

    // New blocks stop at the quota, and overwrites when it is used up.
    let mut waiting = Vec::new();
    for range in [4..64, 0..1] {
        for offset in range.cycle().map(|mib| mib * MIB) {
            let write = guest.begin_write(offset..offset + MIB);
            guest.world.run_for(Duration::from_secs(30));
            if write.outcome().is_none() {
                waiting.push(write);
                break;
            }
            guest.finish(write).unwrap();
        }
    }
    guest.check(MIB..4 * MIB);
    waiting.iter().for_each(|write| guest.check_beside(write));

    guest.step(Action::Outage);
    for write in waiting {
        guest.finish(write).unwrap();
    }
    guest.check_all();
}

#[test]
fn overwrites_ask_for_no_more_than_twice_their_need() {
    let mut guest = Guest::new(limited(1024 * MIB, 4000));
    guest.fill(0..8 * MIB);
    for block in 2048..2148 {
        guest.overwrite(0..2048, 64, 12, 4);
        guest.write(block * BLOCK..(block + 1) * BLOCK).unwrap();
    }
    let with_growth = 2048 + 2 * Tuning::default().growth_blocks;
    assert!(guest.quota_parts() <= 2 * least_quota_parts(Code::default(), with_growth));
    guest.check_all();
}

#[test]
fn a_trim_gives_its_space_back_within_about_a_minute() {
    let mut guest = Guest::new(limited(16 * MIB, 4000));
    guest.fill(0..16 * MIB);
    guest.step(Action::Commit);
    assert!(guest.stored_parts() >= 64);

    guest.trim(MIB..16 * MIB);
    guest.world.run_for(Duration::from_secs(65));
    assert!(guest.stored_parts() <= 4 + 2);
    guest.check_all();
}

#[test]
fn much_new_data_and_a_large_trim_are_committed_once_the_guest_pauses() {
    let mut guest = Guest::new(limited(16 * MIB, 4000));
    guest.fill(0..16 * MIB);
    guest.world.run_for(Duration::from_secs(2));
    assert!(guest.stored_parts() >= 64);

    guest.trim(MIB..16 * MIB);
    guest.world.run_for(Duration::from_secs(2));
    assert!(guest.stored_parts() <= 4 + 2);
    guest.check_all();
}

#[test]
fn overwrites_get_room_for_what_a_snapshot_keeps() {
    let mut guest = Guest::new(limited(8 * MIB, 4000));
    for _ in 0..6 {
        guest.fill(0..8 * MIB);
        guest.step(Action::Snapshot);
    }
    guest.check_all();
}

/// A volume of random size, with random limits, is filled until it is full and then worked hard.
fn live_at_the_brim(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let code = Code::ALL[[0, 0, 0, 1, 2, 3][rng.random_range(0..6)]];
    let (groups, live_blocks) = (
        [1, 1, 2, 7][rng.random_range(0..4)],
        rng.random_range(256..4096),
    );
    let size_bytes = [16 * MIB, 1024 * MIB, 16 << 40][rng.random_range(0..3)];
    let quota_parts = least_quota_parts(code, live_blocks).div_ceil(groups);
    let mut guest = Guest::new(Setup {
        code,
        groups: groups as usize,
        log_quota_bytes: 32 << rng.random_range(10..18),
        memory_bytes: 1 << rng.random_range(19..26),
        ..limited(size_bytes, quota_parts)
    });
    guest.rng = rng;

    // Each stripe lies far from the last, which makes the index as large as it can be.
    let stripe_blocks = 1 << guest.rng.random_range(2..9);
    let stride = (size_bytes / BLOCK / 4096).max(1) * stripe_blocks;
    let mut stripes = Vec::new();
    for start in (0..size_bytes / BLOCK).step_by(stride as usize) {
        match guest.write(start * BLOCK..(start + stripe_blocks) * BLOCK) {
            Ok(_) => stripes.push(start),
            Err(error) => {
                assert_eq!(error, Error::Full);
                break;
            }
        }
    }
    assert!((stripes.len() as u64 + 1) * stripe_blocks > live_blocks * 3 / 4);

    for _ in 0..60 {
        let length = stripe_blocks >> (guest.rng.random_range(0..3) * guest.rng.random_range(0..2));
        let length = [1, length][guest.rng.random_range(0..2)];
        let chosen: Vec<_> = stripes
            .choose_multiple(&mut guest.rng, 24)
            .copied()
            .collect();
        let writes = chosen.into_iter().map(|start| {
            let start = start + guest.rng.random_range(0..=stripe_blocks - length);
            guest.new_write(start * BLOCK..(start + length) * BLOCK)
        });
        let writes = writes.collect();
        for write in guest.begin_all(writes) {
            guest.finish(write).unwrap();
        }

        match guest.rng.random_range(0..12) {
            0 => guest.crash(),
            1 => guest.world.step(Action::Reclose, Duration::ZERO),
            2 => guest.world.step(Action::Move, Duration::ZERO),
            3 if stripes.len() > 1 => {
                let start = stripes.swap_remove(0);
                guest.trim(start * BLOCK + 1..(start + stripe_blocks) * BLOCK);
            }
            _ => {}
        }
    }
    guest.check_all();
}

#[test]
fn full_volumes_of_any_shape_go_on() {
    (0..4).for_each(live_at_the_brim);
}
