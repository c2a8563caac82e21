//! What a cluster takes of the disk, the network and, when it has nothing to do, the processor.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use stonework_dev::Role;
use stonework_lab_harness::{Generator, Pace, Pattern, Until, cpu_seconds};

use super::efficiency::age;
use crate::performance::machine::{Traffic, disk_bytes};
use crate::performance::record::Records;
use crate::performance::rig::{Load, Rig};
use crate::performance::subject::{KIB, MIB, Shape, Stonework};
use crate::performance::table::{Table, Target, cost};

/// Each code and block size in KiB, with the most space that it may take.
const LAYOUTS: [(&str, u32, Target); 4] = [
    ("4+2", 4, Target::AtMost(2.0)),
    ("4+2", 64, Target::AtMost(1.65)),
    ("8+4", 4, Target::None),
    ("8+4", 64, Target::None),
];
const PHASES: [(&str, &str); 2] = [("filled", "filled"), ("overwritten", "overwritten thrice")];
/// The store waits for three quiet seconds before it tidies up.
const QUIET_SECONDS: f64 = 5.0;
const MAX_SETTLING_SECONDS: f64 = 60.0;
const ROLES: [Role; 3] = [Role::Manager, Role::Server, Role::Gateway];

pub(crate) fn space(rig: &mut Rig) -> Result<()> {
    for (code, kib, _) in LAYOUTS {
        let shape = Shape {
            code: code.into(),
            ..rig.one_volume(kib * KIB)
        };
        // The wide code is slower, and has no target that the stores' fixed size could tip.
        let shape = if code == "4+2" {
            shape
        } else {
            rig.halved(shape)
        };
        let stonework = rig.start("ours", &shape)?;
        let mut generator = stonework.connect()?;
        // Writes of less than a block would measure the block size, and not the store.
        let scattered = if kib == 4 {
            Pattern::Overwrite
        } else {
            Pattern::Randwrite
        };
        let loads = [
            (Load(Pattern::Write, MIB, Pace::Closed(4)), 1),
            (Load(scattered, kib * KIB, Pace::Closed(32)), 3),
        ];
        for ((phase, _), (load, passes)) in PHASES.into_iter().zip(loads) {
            let run = write_and_settle(rig, &stonework, &mut generator, load, passes)?;
            eprintln!("{code} {kib}K {phase:<12} {run}");
            rig.add(&format!("{code} {kib}K {phase}"), run)?;
        }
    }
    Ok(())
}

fn data_bytes(stonework: &Stonework) -> f64 {
    f64::from(stonework.shape.data_mib) * f64::from(MIB)
}

fn space_bytes(stonework: &Stonework) -> f64 {
    let servers = stonework.cluster.servers();
    servers
        .iter()
        .flat_map(|server| &server.data_dir)
        .map(|path| disk_bytes(path))
        .sum::<u64>() as f64
}

/// Waits until the stores have tidied up after the last write, and says how long they took.
fn settle(rig: &Rig, stonework: &Stonework) -> Duration {
    let began = Instant::now();
    let mut settled = space_bytes(stonework);
    let mut changed = began;
    while changed.elapsed() < rig.time(QUIET_SECONDS)
        && began.elapsed() < rig.time(MAX_SETTLING_SECONDS)
    {
        std::thread::sleep(rig.time(0.25));
        let now = space_bytes(stonework);
        if (now - settled).abs() > data_bytes(stonework) / 1000.0 {
            (settled, changed) = (now, Instant::now());
        }
    }
    changed - began
}

fn write_and_settle(
    rig: &Rig,
    stonework: &Stonework,
    generator: &mut Generator,
    load: Load,
    passes: u64,
) -> Result<serde_json::Value> {
    let directory = stonework.cluster.directory();
    let data_bytes = data_bytes(stonework);
    let before = Traffic::now(directory)?;
    let run = generator.run(load.until(Until::Passes(passes)))?;
    let user_bytes = run.megabytes_per_second * 1e6 * run.seconds;
    let at_once = space_bytes(stonework);
    let settling = settle(rig, stonework);
    let after = Traffic::now(directory)?;
    Ok(json!({
        "space_at_once": at_once / data_bytes,
        "space": space_bytes(stonework) / data_bytes,
        "settling_seconds": settling.as_secs_f64(),
        "written": (after.disk_written_bytes - before.disk_written_bytes) as f64 / user_bytes,
        // Each byte has also crossed the loopback once on its way to the gateway.
        "sent": (after.loopback_bytes - before.loopback_bytes) as f64 / user_bytes - 1.0,
    }))
}

/// Measures the idle CPU time, with volumes that hold data and guests that are connected, once the
/// stores have ended their background work.
pub(crate) fn idle(rig: &mut Rig) -> Result<()> {
    let stonework = rig.start("ours", &rig.many_volumes(4 * KIB))?;
    let (_generator, nodes) = (age(&stonework, 0)?, stonework.cluster.nodes());
    settle(rig, &stonework);
    let used = || -> Result<Vec<f64>> {
        nodes
            .iter()
            .map(|node| cpu_seconds(&[node.pid().context("a node has stopped")?]))
            .collect()
    };
    for _ in 0..rig.runs() {
        let before = used()?;
        let began = Instant::now();
        std::thread::sleep(rig.time(4.0));
        for ((node, before), after) in nodes.iter().zip(before).zip(used()?) {
            let percent = 100.0 * (after - before) / began.elapsed().as_secs_f64();
            rig.add(
                &node.role.to_string(),
                json!({ "name": node.name, "percent": percent }),
            )?;
        }
    }
    Ok(())
}

pub(crate) fn table_of_space(records: &Records) -> String {
    let headings = [
        "for each byte of the user's",
        "written",
        "sent",
        "on disk at once",
        "once settled",
        "target",
        "",
    ];
    let mut table = Table::new(&headings);
    for (code, kib, target) in LAYOUTS {
        for (phase, name) in PHASES {
            let runs = records["space"].runs(&format!("{code} {kib}K {phase}"));
            let cells = ["/written", "/sent", "/space_at_once", "/space"]
                .map(|pointer| cost(runs.of(pointer)).text());
            let judged = target.judge(runs.of("/space").median(), "");
            table.line(
                &format!("{code}, {kib} KiB blocks, {name}"),
                cells.into_iter().chain(judged),
            );
        }
    }
    table.end()
}

pub(crate) fn table_of_idling(records: &Records) -> String {
    let mut table = Table::new(&["", "% of a core", "target, for the worst", ""]);
    for role in ROLES.map(|role| role.to_string()) {
        let percent = records["idle"].runs(&role).of("/percent");
        let judged = Target::AtMost(0.5).judge(percent.most(), "");
        table.line(&role, [cost(percent).text()].into_iter().chain(judged));
    }
    table.end()
}
