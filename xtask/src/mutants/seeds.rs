//! The check before a release: fresh seeds must pass, and the same seeds must catch the mutant of
//! each quorum and of each rule of the core protocol. Seeds that pass prove nothing about a rule
//! whose absence they would not notice.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};

use super::{NO_MUTANT, Simulator, report};

/// The first seed of each of the simulator's ranges: bare quorums, sole mode, shared mode and clones.
const RANGES: [u64; 4] = [10u64.pow(18), 0, 10u64.pow(12), 10u64.pow(15)];

/// The ranges take turns of so many seeds, since most mutants show in only one or two of them.
const TURN_SEEDS: u64 = 500;

#[rustfmt::skip]
const CORE_MUTANTS: &[&str] = &[
    "few_acks", "few_confirmations", "reads_unacked", "appends_past_fence", "late_pack_number",
    "late_write_number", "packs_overwritten", "drops_before_notice", "drops_past_notices",
    "drops_notices", "no_predecessor", "any_generation", "cleans_by_present_view",
    "reads_during_move", "writes_during_move", "pins_next_commit", "few_lists", "many_listers",
    "few_verdicts", "no_order", "trusts_closer_to_fence", "any_notice", "uncertified_notices",
    "few_receipts", "uncertified_adds", "readds_passed", "readds_void", "put_overwrites",
    "rival_is_held", "no_substitute", "puts_any_generation", "any_catalogued", "future_pointers",
    "future_stamps", "ignores_pins", "lazy_delete", "present_members_only", "any_commit_drains",
    "former_signs_on", "counts_signers", "few_reports", "stale_reports", "all_must_report",
    "few_agree", "short_write_back", "fenced_answers", "junk_passed_over", "no_clock",
    "fragments_only", "few_tags", "always_retries", "never_retries", "holder_retries",
    "relearns_from_group", "no_promise", "trusts_proposal", "acts_on_proposal", "few_stores",
    "few_relearned", "fence_unstored", "detached_has_no_log", "admit_all", "admit_running_position",
    "admit_forgets_refusal", "admit_any_start", "admit_late_denials", "admit_late_acks",
    "admit_late_confirmations", "adds_ahead", "collects_by_one_sector", "admit_retired_logs",
    "few_shared_acks", "no_votes", "few_survivors", "few_empty_witnesses", "skips_first_round",
    "anybody_is_the_user",
];

/// This rule is in the manager's registry, which only the manager's own seeded search runs.
const MANAGERS_MUTANT: (&str, &str) = ("clone_without_pin", "families_of_volumes_agree");

/// Plays `count` seeds in all, from `offset` on in each range.
pub fn run(count: u64, offset: Option<u64>) -> Result<()> {
    let now_seconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
    let offset = offset.unwrap_or(now_seconds % 1_000_000 * 100_000);
    let count = count.div_ceil(RANGES.len() as u64);
    let simulator = Simulator::build()?;

    println!("--offset {offset} plays these seeds again");
    for first in RANGES.map(|first| first + offset) {
        if let Some(failure) = simulator.hunt(NO_MUTANT, first, count, false)? {
            bail!("{failure}");
        }
        println!("{count} seeds from {first} pass");
    }

    let catch = |mutant| {
        let (managers, search) = MANAGERS_MUTANT;
        if mutant == managers {
            let passes = simulator.failure(NO_MUTANT, search)?.is_none();
            ensure!(passes, "{search} fails with no mutant, too");
            return Ok(simulator.failure(mutant, search)?.map(|_| search.into()));
        }
        for played in (0..count).step_by(TURN_SEEDS as usize) {
            for first in RANGES.map(|first| first + offset + played) {
                let turn = TURN_SEEDS.min(count - played);
                if let Some(failure) = simulator.hunt(mutant, first, turn, false)? {
                    return Ok(Some(failure));
                }
            }
        }
        Ok(None)
    };
    let names = CORE_MUTANTS.iter().copied().chain([MANAGERS_MUTANT.0]);
    report(names.map(|name| (name, catch(name))))
}

#[test]
fn every_core_mutant_is_listed() {
    for name in CORE_MUTANTS.iter().chain([&MANAGERS_MUTANT.0]) {
        assert!(super::MUTANTS.iter().any(|it| it.0 == *name), "{name}");
    }
}
