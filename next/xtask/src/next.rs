//! Checks the second engine, which is a workspace of its own in `next/`.
//!
//! The first engine's black-box tests run whichever command `STONEWORK_BINARY` names, and whichever
//! lying proxy `STONEWORK_LIE_BINARY` names.
//! `next/passing-tests.txt` lists those that the second engine passes, and may only grow.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{cargo, mutants, output, packages, root, run, target};

const PASSING_TESTS: &str = "next/passing-tests.txt";

/// Most black-box tests have a guest that writes as fast as it can, and all share one disk.
const MAX_CLUSTERS: usize = 12;

pub fn check() -> Result<()> {
    packages::install_for_tests()?;
    packages::install_linters()?;

    run(&mut cargo_in_next("fmt --check"))?;
    run(&mut cargo_in_next(
        "clippy --workspace --all-targets -- -D warnings",
    ))?;
    run(cargo_in_next("doc --workspace --no-deps --lib").env("RUSTDOCFLAGS", "-D warnings"))?;
    run(&mut cargo_in_next("build --workspace --bins"))?;

    // The tests of `stonework upgrade` copy from a cluster of the first engine.
    run(&mut cargo("build --workspace --bins --test end_to_end"))?;
    run(cargo_in_next("test --workspace --no-fail-fast")
        .env("STONEWORK_OLD_BINARY", target().join("debug/stonework")))?;

    mutants::run(&mutants::NEXT, &[], None)?;

    let list = fs::read_to_string(root().join(PASSING_TESTS))?;
    for (target, names) in parse(&list)? {
        run_black_box_tests(target, &names)?;
    }
    Ok(())
}

/// Both workspaces make a `stonework`, so they must not share a target directory.
fn cargo_in_next(arguments: &str) -> Command {
    let mut command = cargo(arguments);
    command
        .current_dir(root().join("next"))
        .env("CARGO_TARGET_DIR", root().join("next/target"))
        .env("PATH", packages::path());
    command
}

/// The names of the tests, by their target.
fn parse(list: &str) -> Result<BTreeMap<&str, Vec<&str>>> {
    let mut targets = BTreeMap::<_, Vec<_>>::new();
    for line in list.lines() {
        let (target, name) = line.split_once(' ').with_context(|| {
            format!("{PASSING_TESTS} has the line `{line}`\nhint: write a test target and a name")
        })?;
        targets.entry(target).or_default().push(name);
    }
    Ok(targets)
}

fn run_black_box_tests(target: &str, names: &[&str]) -> Result<()> {
    let test = || cargo(&format!("test --workspace --test {target} --"));

    // A name that matches nothing would pass in silence.
    let known = output(test().arg("--list"))?;
    for name in names {
        ensure!(
            (known.lines()).any(|line| line.strip_suffix(": test") == Some(name)),
            "{PASSING_TESTS} names `{name}`, and {target} has no such test"
        );
    }

    let cores = std::thread::available_parallelism()?.get();
    run(test()
        .args(["--exact", "--include-ignored"])
        .arg(format!("--test-threads={}", cores.min(MAX_CLUSTERS)))
        .args(names)
        .env(
            "STONEWORK_BINARY",
            root().join("next/target/debug/stonework"),
        )
        .env(
            "STONEWORK_LIE_BINARY",
            root().join("next/target/debug/stonework-lie"),
        )
        .env("PATH", packages::path()))
}
