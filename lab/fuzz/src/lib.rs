//! The bodies of the fuzz targets: one for each parser of foreign bytes.
//!
//! `fuzz/` runs them under libFuzzer, which needs a nightly compiler. This crate's tests run each on a
//! fixed number of mutated seeds, and on every input that once found a bug. A target fails by panicking.

mod backup;
mod forger;
mod frames;
mod live;
mod manager;
mod messages;
mod nbd;
mod probe;
mod rbd_diff;
mod records;
mod script;
mod seals;
mod stored;
mod target;
mod tls;

pub use target::Target;

/// Every target.
pub const TARGETS: [Target; 16] = [
    messages::WIRE,
    messages::CONTROL,
    seals::SEALS,
    stored::ENTRY,
    stored::CATALOG,
    stored::INDEX,
    stored::JOURNAL,
    Target {
        name: "records",
        run: records::run,
        seeds: records::seeds,
    },
    Target {
        name: "frames",
        run: frames::run,
        seeds: frames::seeds,
    },
    Target {
        name: "nbd",
        run: nbd::run,
        seeds: nbd::seeds,
    },
    Target {
        name: "tls",
        run: tls::run,
        seeds: tls::seeds,
    },
    Target {
        name: "probe",
        run: probe::run,
        seeds: probe::seeds,
    },
    Target {
        name: "rbd_diff",
        run: rbd_diff::run,
        seeds: rbd_diff::seeds,
    },
    Target {
        name: "backup",
        run: backup::run,
        seeds: backup::seeds,
    },
    Target {
        name: "live",
        run: live::run,
        seeds: live::seeds,
    },
    Target {
        name: "manager",
        run: manager::run,
        seeds: manager::seeds,
    },
];

/// The target with this name.
pub fn named(name: &str) -> &'static Target {
    let found = TARGETS.iter().find(|target| target.name == name);
    found.expect("there is such a target")
}
