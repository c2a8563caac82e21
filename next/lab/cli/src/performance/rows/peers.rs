//! Simple loads, against Ceph, nbdkit and the bare disk.

use std::process::Command;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use stonework_lab_harness::{Generator, Pace, Pattern};

use crate::performance::machine::{Traffic, output_of};
use crate::performance::record::{Records, figure};
use crate::performance::rig::{Load, Rig};
use crate::performance::subject::{KIB, MIB, Peer, Shape, Stonework, sweep};
use crate::performance::table::{Table, Target, cost, gain, milliseconds, pair};

/// A read at 4+2 asks for at most m+f fragments. The rest is slack for the counters, which are the
/// whole disk's.
const MAX_DISK_READS: f64 = 5.1;

/// A new cluster, and a generator that has filled its volumes.
pub(crate) fn filled(rig: &Rig, name: &str, shape: &Shape) -> Result<(Stonework, Generator)> {
    let stonework = rig.start(name, shape)?;
    let mut generator = stonework.connect()?;
    sweep(&mut generator, Pattern::Write)?;
    Ok((stonework, generator))
}

/// Compares cached reads, and then writes.
pub(crate) fn compare(
    rig: &mut Rig,
    pair: [&mut Generator; 2],
    reads: Load,
    seconds: f64,
) -> Result<()> {
    let [ours, theirs] = pair;
    // Either side may cache only what has been read.
    sweep(ours, Pattern::Read)?;
    sweep(theirs, Pattern::Read)?;
    rig.compare("read", [ours, theirs], reads, seconds)?;
    let pattern = if reads.0 == Pattern::Read {
        Pattern::Write
    } else {
        Pattern::Randwrite
    };
    rig.compare(
        "write",
        [ours, theirs],
        Load(pattern, reads.1, reads.2),
        seconds,
    )
}

fn against(rig: &mut Rig, peer: Peer, shape: Shape, reads: Load, seconds: f64) -> Result<()> {
    let shape = &rig.halved(shape);
    let mut theirs = peer.connect(&rig.arguments.scratch(), shape)?;
    rig.add("peer", peer.version()?)?;
    let (_stonework, mut ours) = filled(rig, "ours", shape)?;
    compare(rig, [&mut ours, &mut theirs], reads, seconds)
}

pub(crate) fn sequential(rig: &mut Rig, block_bytes: u32) -> Result<()> {
    against(
        rig,
        Peer::Ceph,
        rig.one_volume(block_bytes),
        Load(Pattern::Read, MIB, Pace::Closed(4)),
        3.0,
    )
}

pub(crate) fn random(rig: &mut Rig) -> Result<()> {
    against(
        rig,
        Peer::Ceph,
        rig.one_volume(4 * KIB),
        Load(Pattern::Randread, 4 * KIB, Pace::Closed(32)),
        5.0,
    )
}

pub(crate) fn depth_one(rig: &mut Rig) -> Result<()> {
    let shape = Shape {
        connections: 1,
        ..rig.one_volume(4 * KIB)
    };
    against(
        rig,
        Peer::Nbdkit,
        shape,
        Load(Pattern::Randread, 4 * KIB, Pace::Closed(1)),
        1.5,
    )
}

pub(crate) fn from_disk(rig: &mut Rig) -> Result<()> {
    let shape = Shape {
        settings: rig.small_cache(),
        ..rig.one_volume(4 * KIB)
    };
    let (stonework, mut generator) = filled(rig, "ours", &shape)?;
    let directory = stonework.cluster.directory();
    let load = Load(Pattern::Randread, 4 * KIB, Pace::Closed(32));
    for _ in 0..rig.runs() {
        rig.warm_up(&mut generator, load)?;
        let before = Traffic::now(directory)?;
        let run = rig.run_cold("read", &mut generator, load, 3.0)?;
        let reads = (Traffic::now(directory)?.disk_reads - before.disk_reads) as f64;
        rig.add(
            "disk ours",
            json!({ "iops": reads / run.seconds, "for_each_read": reads / run.read.count as f64 }),
        )?;

        let options = format!(
            "--name=disk --filename=fio --size={}M --runtime={}ms --time_based --rw=randread --bs=4k --direct=1 \
             --ioengine=libaio --numjobs=6 --iodepth=128 --group_reporting --output-format=json",
            rig.data_mib(),
            rig.time(3.0).as_millis()
        );
        let report = output_of(
            Command::new("fio")
                .args(options.split_whitespace())
                .current_dir(directory),
        )?;
        let report: Value = serde_json::from_str(&report[report.find('{').unwrap_or(0)..])?;
        let iops = figure(&report, "/jobs/0/read/iops").context("fio reported no rate")?;
        rig.add("disk theirs", json!({ "iops": iops }))?;
    }
    Ok(())
}

pub(crate) fn table_of_ceph(records: &Records) -> String {
    let mut table = Table::against("ceph-ec");
    let random = &records["random"];
    for (what, name, rate, efficiency) in [
        ("write", "write", 30.0, 70.0),
        ("read", "cached read", 25.0, 50.0),
    ] {
        let lines = [
            ("I/Os a second", "/iops", rate),
            ("I/Os per CPU-second", "/ios_per_cpu_second", efficiency),
        ];
        for (unit, pointer, target) in lines {
            let title = format!("4 KiB random {name}, {unit}");
            table.ratio(
                &title,
                pair(random, what, pointer, gain),
                Target::AtLeast(target),
            );
        }
    }
    let lines = [
        (64, "write", 1.3),
        (64, "read", 1.5),
        (4, "write", 1.0),
        (4, "read", 1.0),
    ];
    for (block_kib, what, target) in lines {
        let record = &records[format!("sequential-{block_kib}k").as_str()];
        let title = format!("1 MiB sequential {what}, {block_kib} KiB blocks, MB/s");
        table.ratio(
            &title,
            pair(record, what, "/megabytes_per_second", gain),
            Target::AtLeast(target),
        );
    }
    table.end()
}

pub(crate) fn table_of_disk(records: &Records) -> String {
    let mut table = Table::against("fio on the disk");
    let record = &records["from-disk"];
    let reads = record.runs("read");
    table.alone(
        "4 KiB random reads a second",
        gain(reads.of("/iops")),
        Target::None,
    );
    table.alone(
        "I/Os per CPU-second",
        gain(reads.of("/ios_per_cpu_second")),
        Target::None,
    );
    let for_each_read = cost(record.runs("disk ours").of("/for_each_read"));
    table.alone(
        "disk reads for each (of 4 or 5 fragments)",
        for_each_read,
        Target::AtMost(MAX_DISK_READS),
    );
    table.ratio(
        "disk reads a second",
        pair(record, "disk", "/iops", gain),
        Target::AtLeast(0.7),
    );
    table.end()
}

pub(crate) fn table_of_nbdkit(records: &Records) -> String {
    let mut table = Table::against("nbdkit with FUA");
    let record = &records["depth-1"];
    for what in ["write", "read"] {
        let figures = |field| pair(record, what, &format!("/{what}/{field}"), milliseconds);
        table.ratio(
            &format!("4 KiB {what}, p50, ms"),
            figures("p50_us"),
            Target::AtMost(2.5),
        );
        table.ratio(
            &format!("4 KiB {what}, p99, ms"),
            figures("p99_us"),
            Target::None,
        );
    }
    table.end()
}
