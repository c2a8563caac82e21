//! The rows. Each file holds how some are measured, and the tables that show them.

pub(crate) mod efficiency;
pub(crate) mod faults;
pub(crate) mod footprint;
pub(crate) mod lived_in;
pub(crate) mod peers;

use anyhow::Result;

use crate::performance::rig::Rig;
use crate::performance::subject::{KIB, Peer};

pub(crate) const LIVED_IN: &str = "lived-in";
pub(crate) const BASELINE: &str = "number-baseline";

/// What is measured in one go, and can be measured again by itself.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub name: &'static str,
    pub measure: fn(&mut Rig) -> Result<()>,
    /// The system that the row compares with. It keeps running from the row before, if that had the
    /// same one.
    pub peer: Option<Peer>,
}

const fn row(name: &'static str, measure: fn(&mut Rig) -> Result<()>) -> Row {
    Row {
        name,
        measure,
        peer: None,
    }
}

/// All rows, in the order of measuring. `number` finds the peak rate that `curve`, `slow-liars` and
/// `killed` use.
pub(crate) const ROWS: [Row; 17] = [
    row(LIVED_IN, lived_in::measure),
    row("number", |rig| {
        efficiency::measure(rig, &rig.many_volumes(4 * KIB))
    }),
    Row {
        peer: Some(Peer::Ceph),
        ..row("sequential-64k", |rig| peers::sequential(rig, 64 * KIB))
    },
    Row {
        peer: Some(Peer::Ceph),
        ..row("sequential-4k", |rig| peers::sequential(rig, 4 * KIB))
    },
    Row {
        peer: Some(Peer::Ceph),
        ..row("random", peers::random)
    },
    Row {
        peer: Some(Peer::Nbdkit),
        ..row("depth-1", peers::depth_one)
    },
    row("from-disk", peers::from_disk),
    row("slow-liars", faults::liars_under_the_mix),
    row("slow-liars-4k", faults::liars_under_small_reads),
    row("killed", faults::killed),
    row("curve", efficiency::curve),
    row("space", footprint::space),
    row("idle", footprint::idle),
    row("number-uncached", efficiency::uncached),
    row("number-16k", |rig| {
        efficiency::measure(rig, &rig.many_volumes(16 * KIB))
    }),
    row("number-64k", |rig| {
        efficiency::measure(rig, &rig.many_volumes(64 * KIB))
    }),
    row(BASELINE, efficiency::baseline),
];
