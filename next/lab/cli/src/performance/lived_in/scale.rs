//! How one server does with ten times the data.
//!
//! Six servers with 30 million fragments each would not fit on one machine, so only one is written
//! to, by the feeder of `stonework-lab intake`. It has the same cache at both sizes, and is as full
//! as the column says.

use anyhow::{Context, Result};
use clap::Parser;
use serde::Serialize;
use stonework_lab_harness::intake;

use super::{Arguments, Column, Row};
use crate::performance::machine::resident_bytes;
use crate::performance::subject::{Shape, Stonework};

const SERVER: &str = "server-0";

#[derive(Serialize)]
struct Run {
    fragments: u64,
    /// The rate of writes of one block each, at random.
    writes_per_second: f64,
    resident_bytes_under_load: u64,
    start_seconds: f64,
}

pub(super) fn measure(arguments: &Arguments, column: &mut Column) -> Result<()> {
    let Some(fill_percent) = column
        .fill_percent
        .filter(|_| arguments.has_row(Row::Scale))
    else {
        return Ok(());
    };

    // With the default of 8 GiB, these are 3 and 31 million blocks of 4 KiB.
    let small = measure_one(arguments, arguments.data.0 * 3 / 2, fill_percent).context("scale")?;
    column.add("scale-small", &small)?;
    let large = measure_one(arguments, arguments.data.0 * 15, fill_percent).context("scale")?;
    column.add("scale-large", &large)
}

fn measure_one(arguments: &Arguments, data_bytes: u64, fill_percent: u8) -> Result<Run> {
    let settings = arguments.server_settings(data_bytes, fill_percent)?;
    let shape = Shape {
        volumes: 0,
        settings,
        ..arguments.shape(Some(fill_percent))?
    };
    let stonework = Stonework::start_in(&arguments.folder().join("scale"), &shape)?;

    let directory = stonework.cluster.directory().display().to_string();
    let block_bytes = arguments.block_size.0;
    let feed = |options: String| {
        let options = format!(
            "--keep --server {SERVER} --block-size {block_bytes} --working-set {data_bytes} {options}"
        );
        let words = ["intake", "--dir", &directory]
            .into_iter()
            .chain(options.split(' '));
        intake::measure(&intake::Arguments::try_parse_from(words)?)
    };
    let resident = || {
        resident_bytes(
            stonework
                .cluster
                .node(SERVER)?
                .pid()
                .context("the server has stopped")?,
        )
    };

    feed("--once --depth 4".into())?;
    let scattered = feed(format!(
        "--scatter --size {block_bytes} --depth 32 --duration {}",
        arguments.duration.as_secs_f64()
    ))?;
    let resident_bytes_under_load = resident()?;
    let start_seconds = stonework.kill_and_start(SERVER)?.as_secs_f64();

    let run = Run {
        fragments: data_bytes / block_bytes,
        writes_per_second: scattered.writes_per_second,
        resident_bytes_under_load,
        start_seconds,
    };
    eprintln!("{:<12}{}", "scale", serde_json::to_string(&run)?);
    Ok(run)
}
