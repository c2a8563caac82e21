//! The first seeds of the simulator.

use stonework_lab_sim::{fingerprint, search};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn the_first_seeds_break_no_promise() {
    if let Some((seed, violation)) = search(0..3000, 1).first() {
        panic!("seed {seed}: {violation}");
    }
}

/// Each thread has hash maps and caches of its own, and the second one plays the seeds in another order.
#[test]
fn a_seed_sends_the_same_messages_in_every_run() {
    let seeds = 0..100;
    let backwards = seeds.clone().rev();
    let other = std::thread::spawn(|| backwards.map(fingerprint).collect::<Vec<_>>());
    let own: Vec<_> = seeds.clone().map(fingerprint).collect();

    let other = other.join().unwrap().into_iter().rev();
    for (seed, (own, other)) in seeds.zip(own.into_iter().zip(other)) {
        assert_eq!(own, other, "seed {seed}");
    }
}

#[test]
fn the_first_shared_seeds_break_no_promise() {
    let first = stonework_lab_sim::FIRST_SHARED_SEED;
    if let Some((seed, violation)) = stonework_lab_sim::search(first..first + 1000, 1).first() {
        panic!("seed {seed}: {violation}");
    }
}

#[test]
fn a_run_ends_whose_inspector_began_during_the_deletion_of_its_pin() {
    if let Some((seed, violation)) = search(5881083578..5881083579, 1).first() {
        panic!("seed {seed}: {violation}");
    }
}

/// Two snapshots and a later commit count for more than the quota of a shared volume.
#[test]
fn a_sharer_is_not_refused_as_full_while_the_manager_has_room() {
    const SEED: u64 = 1_012_721_979_353;
    if let Some((_, violation)) = stonework_lab_sim::search(SEED..SEED + 1, 1).first() {
        panic!("a promise is broken: {violation}");
    }
}

#[test]
fn the_first_cloned_seeds_break_no_promise() {
    let first = stonework_lab_sim::FIRST_CLONED_SEED;
    if let Some((seed, violation)) = search(first..first + 600, 1).first() {
        panic!("seed {seed}: {violation}");
    }
}

#[test]
fn the_first_seeds_with_bare_quorums_break_no_promise() {
    let first = stonework_lab_sim::FIRST_BARE_SEED;
    if let Some((seed, violation)) = search(first..first + 600, 1).first() {
        panic!("seed {seed}: {violation}");
    }
}
