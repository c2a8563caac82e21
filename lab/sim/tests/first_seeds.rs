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

/// These seeds showed N761, N762 and N763. Their schedules change with the protocol, so each of those
/// bugs has a story or a test of the manager too.
#[test]
fn no_seed_that_has_stalled_stalls_again() {
    for seed in [1_000_112_392, 2_000_111_274, 3_000_112_513] {
        replay("4+2", seed);
    }
}

fn replay(code: &str, seed: u64) {
    let outcome = stonework_lab_sim::simulate(code.parse().unwrap(), seed, false);
    if let Some(violation) = outcome.violation {
        panic!("seed {seed}: {violation}");
    }
}

/// Surveys have changed the schedules of the seeds that show known issues.
fn replay_without_surveys(code: &str, seed: u64) {
    let outcome = stonework_lab_sim::simulate_without_surveys(code.parse().unwrap(), seed);
    if let Some(violation) = outcome.violation {
        panic!("seed {seed}: {violation}");
    }
}

/// The product takes other turns in these seeds. With surveys, N1120 shows in its story, and N1130 in seed 702040485.
#[test]
fn the_seeds_that_lose_a_block_without_surveys_break_no_promise_with_them() {
    replay("4+2", 600_007_151);
    replay("4+2", 600_009_246);
    replay("8+4", 3_600_200_049);
    replay("8+4", 3_702_061_848);
}

/// This showed N1120, until reads that wait for 4f+1 members changed its course.
#[test]
fn seed_600007151_breaks_no_promise_without_surveys() {
    replay_without_surveys("4+2", 600_007_151);
}

/// This showed N1120, until N1376's fix changed its course. No block is lost in it now.
#[test]
fn seed_600009246_breaks_no_promise_without_surveys() {
    replay_without_surveys("4+2", 600_009_246);
}

/// This showed N1130, until N1460's fix changed its course.
#[test]
fn seed_3600200049_breaks_no_promise_without_surveys() {
    replay_without_surveys("8+4", 3_600_200_049);
}

/// N1130 without a move: the members have restarted instead. Their repairs of the lost block use up
/// the run's events while the close waits.
#[test]
#[should_panic(expected = "seed 702040485: messages or timers went on without end")]
fn a_lost_block_is_overwritten_at_8_4_in_seed_702040485() {
    replay("8+4", 702_040_485);
}

/// This showed N1130, until reads that wait for 4f+1 members changed its course.
#[test]
fn seed_3702061848_breaks_no_promise() {
    replay_without_surveys("8+4", 3_702_061_848);
}

/// N1190: the source sends no list, and must become dormant though no server is down.
#[test]
fn a_volume_is_opened_beside_an_overdue_source_and_a_liar_in_seed_3700224328() {
    replay("4+2", 3_700_224_328);
    replay_without_surveys("4+2", 3_700_224_328);
}

/// N1190 without an old disk at the source: it was replaced before it had made its handover.
#[test]
fn a_volume_is_opened_beside_an_overdue_source_and_a_liar_in_seed_3700369855() {
    replay("4+2", 3_700_369_855);
    replay_without_surveys("4+2", 3_700_369_855);
}

/// N1191: two faults destroy a trim between the blocks of the plan. A status waits until a new holder
/// has overwritten those.
#[test]
fn a_status_ends_beside_a_lost_trim_in_seed_3700246457() {
    replay("4+2", 3_700_246_457);
    replay_without_surveys("4+2", 3_700_246_457);
}

/// This showed N1341, until reads that wait for 4f+1 members changed its course.
#[test]
fn seed_5200004591_breaks_no_promise() {
    replay("4+2", 5_200_004_591);
}

/// This showed N1120, until N1333's fix changed its course.
#[test]
fn seed_5100006425_breaks_no_promise() {
    replay("4+2", 5_100_006_425);
}

/// A known issue, N1130: beside two liars, a member loses its piece of a half-committed block.
#[test]
#[should_panic(expected = "seed 5100001604: a call of host 18 never ended")]
fn a_lost_block_is_overwritten_at_8_4_in_seed_5100001604() {
    replay("8+4", 5_100_001_604);
}

/// N1350: the simulator once ran out of memory here.
#[test]
fn a_trim_of_500_extents_breaks_no_promise_in_seed_5100009807() {
    replay("4+2", 5_100_009_807);
}

/// This showed N1470, until reads that wait for 4f+1 members changed its course.
#[test]
fn seed_3810309271_breaks_no_promise() {
    replay("4+2", 3_810_309_271);
}

/// This showed N1471, until reads that wait for 4f+1 members changed its course.
#[test]
fn seed_820808129_breaks_no_promise() {
    replay("4+2", 820_808_129);
}

/// This showed N1472, until reads that wait for 4f+1 members changed its course.
#[test]
fn seed_2822201654_breaks_no_promise() {
    replay("4+2", 2_822_201_654);
}

/// This showed N1473, until a change in how sharers are attached changed its course.
#[test]
fn seed_2823401204_breaks_no_promise() {
    replay("8+2", 2_823_401_204);
}
