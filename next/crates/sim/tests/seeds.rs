//! The first seeds of the simulator.

#[test]
fn the_first_seeds_break_no_promise() {
    let failures = stonework_lab_sim::search(0..3000, 1);
    if let Some((seed, violation)) = failures.first() {
        panic!("seed {seed}: {violation}");
    }
}
