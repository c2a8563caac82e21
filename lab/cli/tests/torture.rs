//! Short runs of torture and of the hot blocks, on real processes. They need the `stonework`
//! command beside the lab's.

use std::process::Command;

use stonework_lab_harness::output_without_panics;

fn passes(arguments: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_stonework-lab"));
    let output = output_without_panics(command.args(arguments.split(' ')));
    let [out, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(
        output.status.success(),
        "stonework-lab {arguments}\n{out}{errors}"
    );
}

#[test]
fn torture_at_4_2_breaks_no_promise_and_porcupine_agrees() {
    passes("torture --duration 30 --seed 1 --code 4+2 --rate 150 --porcupine");
}

#[test]
fn torture_at_8_4_breaks_no_promise() {
    passes("torture --duration 30 --seed 2 --code 8+4 --rate 150");
}

#[test]
fn crashes_amid_commits_closes_and_changes_of_logs_break_no_promise() {
    passes("torture --duration 20 --seed 3 --rate 150 --only amid,manager,reader");
}

#[test]
fn disks_that_fill_and_empty_beside_liars_and_snapshots_break_no_promise() {
    passes("torture --duration 20 --seed 4 --rate 150 --full-disks --only lie,takeover");
}

/// The share of reads in three rounds depends on the machine's speed, so only the full run asserts
/// it.
#[test]
fn hot_blocks_stay_linearizable_and_return_to_one_version() {
    passes("hot --clients 100 --processes 2 --duration 3 --three-round-percent 0");
}

#[test]
fn what_dead_and_lying_writers_leave_on_hot_blocks_is_collected_beside_a_lying_server() {
    passes("hot --clients 100 --processes 2 --duration 8 --three-round-percent 0 --faults");
}

#[test]
fn a_volume_that_migrates_back_and_forth_under_faults_breaks_no_promise() {
    passes("migrate --migrations 20");
}

/// Runs three of `load` at once on an nbdkit plugin, two of which race on the hot spot, and then
/// `check`.
fn load_and_check(plugin: &str) -> std::process::Output {
    let directory = tempfile::tempdir().unwrap();
    let script = r#"load() { "$LAB" load "$uri" --duration 2 --span 8M --read-all --out "$@"; }
        load first & first=$!
        load second & second=$!
        load third --spread && wait $first && wait $second && "$LAB" check first second third"#;
    let mut nbdkit = Command::new("nbdkit");
    nbdkit.args([
        "--unix",
        "-",
        "--filter=noparallel",
        plugin,
        "8M",
        "serialize=all-requests",
        "--run",
        script,
    ]);
    nbdkit
        .env("LAB", env!("CARGO_BIN_EXE_stonework-lab"))
        .current_dir(&directory)
        .output()
        .unwrap()
}

#[test]
fn by_hand_an_honest_server_passes_and_one_that_drops_writes_fails() {
    let honest = load_and_check("memory");
    assert!(honest.status.success(), "{honest:?}");
    let forgetful = load_and_check("null");
    let verdict = String::from_utf8_lossy(&forgetful.stdout);
    assert!(
        !forgetful.status.success() && verdict.contains("missed an acknowledged write"),
        "{forgetful:?}"
    );
}
