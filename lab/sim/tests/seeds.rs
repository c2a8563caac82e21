//! A share of the random runs. `stonework-lab sim` runs as many as one has time for.

use stonework_lab_sim::{
    FIRST_MIGRATING_SEED, FIRST_REKEYING_SEED, FIRST_STUBBORN_SEED, Mark, search, simulate,
};

fn cores() -> usize {
    std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(8)
}

fn run(code: &str, seeds: std::ops::Range<u64>) -> stonework_lab_sim::Summary {
    let summary = search(code.parse().unwrap(), seeds, cores(), false);
    if let Some((seed, violation)) = summary.failures.first() {
        panic!("{violation}\nhint: replay it with `stonework-lab sim --code {code} --seed {seed}`");
    }
    summary
}

#[test]
fn no_seed_breaks_a_promise_at_4_plus_2_and_they_reach_every_mark() {
    let marks = run("4+2", 0..10_000).marks;
    // A holder asks for a generation only after 30 s without quota, which only the stories play.
    for &(mark, text) in Mark::ALL
        .iter()
        .filter(|(mark, _)| *mark != Mark::Exhausted)
    {
        assert!(marks.count(mark) > 0, "in no run {text}");
    }
}

#[test]
fn no_seed_breaks_a_promise_at_the_wider_codes() {
    for (code, seeds) in [("8+4", 1_000), ("8+2", 300), ("16+4", 100)] {
        run(code, 0..seeds);
    }
}

#[test]
fn no_seed_breaks_a_promise_while_the_volume_goes_from_standby_to_standby() {
    for (code, seeds) in [("4+2", 3_000), ("8+4", 300)] {
        let marks = run(code, FIRST_MIGRATING_SEED..FIRST_MIGRATING_SEED + seeds).marks;
        assert!(marks.count(Mark::Takeover) > seeds / 2);
    }
}

#[test]
fn no_seed_breaks_a_promise_while_members_change_their_keys() {
    for (code, seeds) in [("4+2", 3_000), ("8+4", 300)] {
        let marks = run(code, FIRST_REKEYING_SEED..FIRST_REKEYING_SEED + seeds).marks;
        assert!(marks.count(Mark::OldMap) > seeds / 2);
    }
}

#[test]
fn no_seed_breaks_a_promise_beside_liars_that_repeat_one_refusal() {
    for (code, seeds) in [("4+2", 1_000), ("8+4", 100)] {
        run(code, FIRST_STUBBORN_SEED..FIRST_STUBBORN_SEED + seeds);
    }
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    let run = |seed| {
        let outcome = simulate("4+2".parse().unwrap(), seed, false);
        (outcome.digest, outcome.marks)
    };
    let first: Vec<_> = (0..200).map(run).collect();
    let mut again: Vec<_> = std::thread::spawn(move || (0..200).rev().map(run).collect())
        .join()
        .unwrap();
    again.reverse();
    assert_eq!(first, again);
    assert!(first.windows(2).all(|pair| pair[0].0 != pair[1].0));
}
