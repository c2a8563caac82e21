//! A few seconds of random runs, for plain `cargo test`. `seeds.rs` runs these seeds and many more.

#[test]
fn none_of_the_first_thousand_seeds_breaks_a_promise() {
    let threads = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(8);
    let summary = stonework_lab_sim::search("4+2".parse().unwrap(), 0..1_000, threads, false);

    if let Some((seed, violation)) = summary.failures.first() {
        panic!("{violation}\nhint: replay it with `stonework-lab sim --seed {seed}`");
    }
}

fn replay(seed: u64) {
    let summary = stonework_lab_sim::search("4+2".parse().unwrap(), seed..seed + 1, 1, false);
    if let Some((_, violation)) = summary.failures.first() {
        panic!("{violation}");
    }
}

/// N761. A change of the protocol can change this seed's schedule, and so hide the bug.
#[test]
#[should_panic(expected = "a call of host 6 never ended")]
fn calls_end_in_seed_1000112392() {
    replay(1_000_112_392);
}

/// N762. The same holds here.
#[test]
#[should_panic(expected = "the group never healed: server 2 is at Some((Epoch(5), CatchingUp, 0))")]
fn the_group_heals_in_seed_2000111274() {
    replay(2_000_111_274);
}

/// N763. The same holds here.
#[test]
#[should_panic(expected = "a call of host 17 never ended")]
fn calls_end_in_seed_3000112513() {
    replay(3_000_112_513);
}
