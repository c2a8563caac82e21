//! Mutation testing: with any one rule of the real code broken, some seed or story of the simulator
//! must fail.
//!
//! The hooks that break the rules are in the product's source; `crates/mutant` explains them. One
//! build with `--cfg mutants` has them all, and the environment variable `MUTANT` switches one on.

mod list;
pub mod seeds;

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use self::list::MUTANTS;
use crate::{root, target};

const LIST: &str = "xtask/src/mutants/list.rs";

/// What a story must print for its failure to count. A failed assertion about the story's own course
/// would not show that the rule is needed.
const OBJECTION: &str = "a promise is broken: ";

enum CaughtBy {
    /// One of the first [`MAX_SEEDS`] random seeds. Which one changes with every change to the
    /// protocol.
    Seeds,
    /// The story or attack whose name contains this. `--sample` shows whether random seeds find the
    /// mutant too.
    Test(&'static str),
}

/// How many seeds a mutant may survive. The rarest are caught by one seed in a few thousand.
const MAX_SEEDS: u64 = 100_000;

/// A story takes only one core.
const HUNTS_AT_ONCE: usize = 16;

/// The name that switches no hook on.
const NO_MUTANT: &str = "";

/// The simulator's programs, built with the hooks.
struct Simulator {
    /// Runs seeds: its `examples/hunt.rs`.
    hunt: PathBuf,
    /// The stories and the attacks.
    tests: Vec<PathBuf>,
}

impl Simulator {
    fn build() -> Result<Self> {
        Ok(Self {
            hunt: build_programs("build --example hunt")?
                .pop()
                .context("cargo built no program")?,
            tests: build_programs(
                "test --no-run --test stories --package stonework-manager-core --test decisions",
            )?,
        })
    }

    /// What the stories and attacks whose names contain `test` print, unless they all pass.
    fn failure(&self, mutant: &str, test: &str) -> Result<Option<String>> {
        for program in &self.tests {
            let output = Command::new(program)
                .arg(test)
                .env("MUTANT", mutant)
                .output()?;
            if !output.status.success() {
                return Ok(Some(String::from_utf8_lossy(&output.stdout).into()));
            }
        }
        Ok(None)
    }

    /// What the first seed that fails says, if any does.
    fn hunt(
        &self,
        mutant: &str,
        first: u64,
        count: u64,
        keep_going: bool,
    ) -> Result<Option<String>> {
        let numbers = [first, count, keep_going.into()].map(|number| number.to_string());
        let output = Command::new(&self.hunt)
            .args(numbers)
            .env("MUTANT", mutant)
            .output()?;
        let failure = String::from_utf8(output.stdout)?
            .lines()
            .next()
            .map(str::to_owned);
        ensure!(
            output.status.success() || failure.is_some(),
            "the search has crashed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(failure)
    }

    /// What catches the mutant, if anything does. A failure only counts if it goes away with the
    /// mutant.
    fn catch(
        &self,
        mutant: &str,
        caught_by: &CaughtBy,
        sample: Option<u64>,
    ) -> Result<Option<String>> {
        if let (CaughtBy::Test(test), None) = (caught_by, sample) {
            ensure!(
                self.failure(NO_MUTANT, test)?.is_none(),
                "{test} fails with no mutant, too"
            );
            let failure = self.failure(mutant, test)?;
            return Ok(failure.and_then(|failure| {
                let verdict = failure.split_once(OBJECTION)?.1.split(':').next()?;
                Some(format!("{verdict:<8} {test}"))
            }));
        }

        let Some(failure) = self.hunt(mutant, 0, sample.unwrap_or(MAX_SEEDS), sample.is_some())?
        else {
            return Ok(None);
        };
        let seed = seed_of(&failure).with_context(|| format!("`{failure}` names no seed"))?;
        ensure!(
            self.hunt(NO_MUTANT, seed, 1, false)?.is_none(),
            "seed {seed} fails with no mutant, too"
        );
        Ok(Some(failure))
    }
}

fn seed_of(failure: &str) -> Option<u64> {
    failure
        .split_once("seed ")?
        .1
        .split_once(':')?
        .0
        .parse()
        .ok()
}

/// Runs a cargo command on the simulator with the hooks built in, and returns the programs that it
/// made.
fn build_programs(command: &str) -> Result<Vec<PathBuf>> {
    let mut cargo = crate::cargo(&format!(
        "{command} --quiet --release --package stonework-lab-sim"
    ));
    // A directory of its own, so that nobody takes what is in it for the product.
    let directory = target().join("mutants");
    cargo.arg("--target-dir").arg(directory);
    cargo
        .env("RUSTFLAGS", "--cfg mutants")
        .env_remove("CARGO_ENCODED_RUSTFLAGS");
    cargo
        .env("CARGO_PROFILE_RELEASE_LTO", "off")
        .env("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "16");
    cargo.env("CARGO_PROFILE_RELEASE_DEBUG", "false");
    crate::run(&mut cargo)?;

    let messages = crate::output(cargo.arg("--message-format=json"))?;
    let programs = messages
        .lines()
        .filter_map(|line| line.split_once(r#""executable":""#)?.1.split_once('"'));
    Ok(programs.map(|(path, _)| root().join(path)).collect())
}

/// Hunts the mutants with these names, or all. With `sample`, counts how many of that many seeds
/// catch each.
pub fn run(names: &[String], sample: Option<u64>) -> Result<()> {
    if let Some(unknown) = names
        .iter()
        .find(|name| MUTANTS.iter().all(|(known, _)| known != name))
    {
        bail!(
            "there is no mutant {unknown}\nhint: they are listed in {}",
            LIST
        );
    }
    let simulator = Simulator::build()?;
    let wanted = MUTANTS
        .iter()
        .filter(|(name, _)| names.is_empty() || names.iter().any(|wanted| wanted == name));
    let wanted = Vec::from_iter(wanted);
    let catch = |(name, caught_by): &(&'static str, CaughtBy)| {
        (*name, simulator.catch(name, caught_by, sample))
    };
    report(wanted.chunks(HUNTS_AT_ONCE).flat_map(|batch| {
        std::thread::scope(|scope| {
            let hunts = Vec::from_iter(batch.iter().map(|it| scope.spawn(|| catch(it))));
            Vec::from_iter(hunts.into_iter().map(|it| it.join().unwrap()))
        })
    }))
}

/// Prints what has caught each mutant, and fails if nothing has caught some.
fn report<'a>(verdicts: impl Iterator<Item = (&'a str, Result<Option<String>>)>) -> Result<()> {
    let mut survivors = Vec::new();
    for (name, verdict) in verdicts {
        let verdict = verdict?;
        println!("{name:<37} {}", verdict.as_deref().unwrap_or("SURVIVED"));
        if verdict.is_none() {
            survivors.push(name);
        }
    }
    ensure!(
        survivors.is_empty(),
        "the simulator did not catch {}",
        survivors.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs;
    use std::path::Path;

    use super::*;

    fn gather_hooks(path: &Path, names: &mut BTreeSet<String>) {
        if path.is_dir() && !path.ends_with("mutant") {
            path.read_dir()
                .unwrap()
                .for_each(|entry| gather_hooks(&entry.unwrap().path(), names));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            for hook in fs::read_to_string(path).unwrap().split("mutant!(").skip(1) {
                names.insert(
                    hook.trim_start()
                        .chars()
                        .take_while(|c| c.is_alphanumeric() || *c == '_')
                        .collect(),
                );
            }
        }
    }

    #[test]
    fn every_hook_is_listed_and_every_listed_mutant_has_a_hook() {
        let mut hooks = BTreeSet::new();
        gather_hooks(&root().join("crates"), &mut hooks);
        gather_hooks(&root().join("lab/sim"), &mut hooks);
        let listed = MUTANTS.iter().map(|(name, _)| name.to_string());
        let listed: BTreeSet<String> = listed.collect();

        let unmatched: Vec<_> = hooks.symmetric_difference(&listed).collect();
        assert!(
            unmatched.is_empty(),
            "either in the source or in {}, but not in both: {unmatched:?}",
            LIST
        );
    }
}
