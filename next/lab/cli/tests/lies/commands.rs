//! The commands that are run by hand: that they work, not what they measure.

use std::process::Command;

use crate::harness::{LAB, Lab};

#[test]
fn the_costs_of_a_liar_and_of_repair_are_measured() {
    let lab = Lab::up("4+2", "");
    let liars = lab.run(
        "measure",
        &[
            "--volume-size",
            "4M",
            "liars",
            "--only",
            "forget",
            "--duration",
            "0.2",
        ],
    );
    assert!(
        liars.contains("\nforget") && liars.contains("every byte was read back"),
        "{liars}"
    );
    let repair = lab.run(
        "measure",
        &["--volume-size", "4M", "repair", "--rate", "100"],
    );
    let rebuilt = repair
        .split_once("an empty disk rebuilt ")
        .and_then(|(_, rest)| rest.split_once(" MB"));
    // A server holds a quarter of the 16 MiB, and a little more.
    assert!(
        matches!(rebuilt, Some(("4" | "5", _))) && repair.contains("write p99"),
        "{repair}"
    );
}

#[test]
fn a_client_lies_with_only_an_admins_file_and_some_keys() {
    let lab = Lab::up("4+2", "");
    let mut command = Command::new(LAB);
    command
        .args(["lie-client", "junk-hashes", "--league", "--admin"])
        .arg(lab.cluster.admin_config());
    let output = command
        .arg("--keys")
        .arg(lab.cluster.directory().join("keys"))
        .output()
        .unwrap();
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("its write took effect"),
        "{output:?}"
    );
}
