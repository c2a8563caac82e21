//! Short runs of torture and of the hot blocks, on real processes. They need the `stonework` command beside the lab's.

use std::process::Command;

fn passes(arguments: &str) {
    let output = Command::new(env!("CARGO_BIN_EXE_stonework-lab")).args(arguments.split(' ')).output().unwrap();
    let [out, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "stonework-lab {arguments}\n{out}{errors}");
}

#[test]
fn torture_at_4_2_breaks_no_promise_and_porcupine_agrees() {
    passes("torture --duration 30 --seed 1 --code 4+2 --rate 150 --porcupine");
}

#[test]
fn torture_at_8_4_breaks_no_promise() {
    passes("torture --duration 30 --seed 2 --code 8+4 --rate 150");
}

/// The share of reads in two rounds depends on the machine's speed, so only the full run asserts it.
#[test]
fn hot_blocks_stay_linearizable_and_return_to_one_version() {
    passes("hot --clients 100 --processes 2 --duration 3 --two-round-percent 0");
}
