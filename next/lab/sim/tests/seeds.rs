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

/// An open bug, whose cause is not known.
#[test]
#[should_panic(expected = "a call of node 14 does not end")]
fn a_client_whose_catalog_reads_are_all_refused_ends_its_call() {
    if let Some((seed, violation)) = search(5881083578..5881083579, 1).first() {
        panic!("seed {seed}: {violation}");
    }
}
