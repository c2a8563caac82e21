//! The bodies of the fuzz targets: one for each parser of foreign bytes.
//!
//! `fuzz/` runs them under libFuzzer, which needs a nightly compiler. This crate's test runs each on a
//! fixed number of mutated seeds. A target fails by panicking.

mod messages;
mod seals;
mod stored;
mod target;

pub use target::Target;

/// Every target.
pub const TARGETS: [Target; 7] = [
    messages::WIRE,
    messages::CONTROL,
    seals::SEALS,
    stored::ENTRY,
    stored::CATALOG,
    stored::INDEX,
    stored::JOURNAL,
];

/// The target with this name.
pub fn named(name: &str) -> &'static Target {
    let found = TARGETS.iter().find(|target| target.name == name);
    found.expect("there is such a target")
}

#[test]
fn every_target_survives_mutations_of_its_seeds() {
    for target in TARGETS {
        target.inputs(20_000).for_each(|input| (target.run)(&input));
    }
}
