//! What Byzantine fault tolerance costs: this build against one that tolerates only crashes, and so
//! checks no hash or fingerprint.

use std::process::Command;

use anyhow::Result;
use serde_json::Value;
use stonework_lab_harness::{Pace, Pattern};

use super::peers::{compare, filled};
use crate::performance::machine::output_of;
use crate::performance::record::Records;
use crate::performance::rig::{Load, Rig};
use crate::performance::subject::{KIB, Shape};
use crate::performance::table::{Table, Target, cost, gain, milliseconds, pair};

const INTAKE: &str = "stonework-intake";

/// Random requests of one block each, flat out.
pub(crate) fn end_to_end(rig: &mut Rig, block_bytes: u32) -> Result<()> {
    let shape = rig.halved(rig.one_volume(block_bytes));
    let (_ours, mut ours) = filled(rig, "ours", &shape)?;
    let (_theirs, mut theirs) = filled(
        rig,
        "theirs",
        &Shape {
            binary: rig.crash_only("stonework")?,
            ..shape
        },
    )?;
    compare(
        rig,
        [&mut ours, &mut theirs],
        Load(Pattern::Randread, block_bytes, Pace::Closed(32)),
        3.0,
    )
}

pub(crate) fn intake(rig: &mut Rig) -> Result<()> {
    let sides = [
        ("ours", rig.lab.with_file_name(INTAKE)),
        ("theirs", rig.crash_only(INTAKE)?),
    ];
    let options = format!(
        "--json --warm-up {} --duration {} --dir",
        rig.time(2.0).as_secs_f64(),
        rig.time(3.0).as_secs_f64()
    );
    for (side, feeder) in sides.iter().cycle().take(2 * rig.runs()) {
        // Each run has a new cluster, since the last one's server would still be giving its space
        // back.
        let shape = Shape {
            binary: feeder.with_file_name("stonework"),
            in_memory: true,
            ..rig.one_volume(64 * KIB)
        };
        let stonework = rig.start(side, &shape)?;
        let report = output_of(
            Command::new(feeder)
                .args(options.split(' '))
                .arg(stonework.cluster.directory()),
        )?;
        let report: Value = serde_json::from_str(&report)?;
        eprintln!("{side:<24}{report}");
        rig.add(&format!("intake {side}"), report)?;
    }
    Ok(())
}

pub(crate) fn table_of_intake(records: &Records) -> String {
    let mut table = Table::against("crash-only");
    let figures = |pointer, cell| pair(&records["intake"], "intake", pointer, cell);
    let ([rate, _], [cores, _]) = (
        figures("/megabytes_per_second", gain),
        figures("/cores", cost),
    );
    table.alone(
        "fragments into one server, on tmpfs, MB/s",
        rate,
        Target::AtLeast(2000.0),
    );
    table.alone("the server's cores", cores, Target::AtMost(4.0));
    table.ratio(
        "MB/s",
        figures("/megabytes_per_second", gain),
        Target::AtLeast(0.9),
    );
    table.ratio(
        "median latency, ms",
        figures("/write/p50_us", milliseconds),
        Target::AtMost(1.1),
    );
    table.ratio("cores", figures("/cores", cost), Target::None);
    table.end()
}

pub(crate) fn table(records: &Records) -> String {
    let mut table = Table::against("crash-only");
    for (kib, what) in [(4, "write"), (4, "read"), (64, "write"), (64, "read")] {
        let record = &records[format!("verification-{kib}k").as_str()];
        let title = format!("{what}s of {kib} KiB blocks");
        table.ratio(
            &format!("{title}, I/Os a second"),
            pair(record, what, "/iops", gain),
            Target::AtLeast(0.9),
        );
        let cpu = pair(record, what, "/ios_per_cpu_second", |figures| {
            cost(figures.map(|ios| 1e6 / ios))
        });
        table.ratio(&format!("{title}, µs of CPU for each"), cpu, Target::None);
    }
    table.end()
}
