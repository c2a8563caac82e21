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
