//! The main metric, on cached data: I/Os per CPU-second, at the highest rate of the main load that
//! keeps within the bounds on latency.
//!
//! Efficiency alone can be bought with batching, at the cost of latency, which is why the bounds
//! come first. The rows of this file are named `number`, as are their saved records.

use anyhow::{Context, Result};
use stonework_lab_harness::{Generator, Pace, Pattern, Until};
use stonework_lab_lies::server::{Mode, set_mode};

use super::BASELINE;
use crate::nbd_load::search;
use crate::performance::record::{Record, Records, Runs};
use crate::performance::rig::{Load, Rig};
use crate::performance::subject::{KIB, LIAR, Shape, Stonework, sweep};
use crate::performance::table::{Cell, Table, Target, gain, milliseconds};

const TARGET_RATE: f64 = 20_000.0;
const TARGET_IOS_PER_CPU_SECOND: f64 = 4_000.0;
const START_RATE: f64 = 10_000.0;
const OVERWRITES: u64 = 3;
/// A short step of the search can pass by luck, so its result only counts once longer runs bear it
/// out.
const SEARCH_SECONDS: f64 = 2.0;
const CONFIRM_SECONDS: f64 = 4.0;
/// The shares of the search's result that are tried, until most runs at one keep within the bounds.
const BACKOFF_SHARES: [f64; 8] = [1.0, 0.93, 0.86, 0.79, 0.7, 0.6, 0.5, 0.3];

/// Returns the rate that counts as the peak, which is the highest within the bounds. So that a poor
/// tail cannot make the tests at the peak easy, it is at least half of the rate flat out, which the
/// main load's surges just reach, or the target's rate if that is less.
pub(crate) fn peak(rig: &Rig) -> Result<f64> {
    let record = Record::load(&rig.arguments.records(), "number")?;
    let floor = record
        .runs("flat out")
        .of("/iops")
        .median()
        .map_or(TARGET_RATE, |rate| TARGET_RATE.min(rate / 2.0));
    Ok(record
        .runs("best")
        .of("/offered_iops")
        .median()
        .map_or(floor, |rate| rate.max(floor)))
}

/// Fills the volumes and overwrites them, so that collection is running.
pub(crate) fn age(stonework: &Stonework, overwrites: u64) -> Result<Generator> {
    let mut generator = stonework.connect()?;
    sweep(&mut generator, Pattern::Write)?;
    generator.run(
        Load(Pattern::Overwrite, 4 * KIB, Pace::Closed(32)).until(Until::Passes(overwrites)),
    )?;
    Ok(generator)
}

/// Restarts the liar behind its proxy, which is honest for now.
pub(crate) fn interpose(rig: &Rig, stonework: &Stonework) -> Result<()> {
    set_mode(&stonework.cluster, LIAR, Mode::Honest, &rig.lab)?;
    stonework.await_health()
}

pub(crate) fn measure(rig: &mut Rig, shape: &Shape) -> Result<()> {
    let stonework = rig.start("ours", shape)?;
    interpose(rig, &stonework)?;
    let mut generator = age(&stonework, OVERWRITES)?;
    set_mode(&stonework.cluster, LIAR, Mode::Stutter, &rig.lab)?;
    find(rig, &mut generator)
}

pub(crate) fn uncached(rig: &mut Rig) -> Result<()> {
    measure(
        rig,
        &Shape {
            settings: rig.small_cache(),
            ..rig.many_volumes(4 * KIB)
        },
    )
}

/// Measures the baseline build. It has half the data, and no liar, since the proxy does not speak
/// its protocols. Both favour it.
pub(crate) fn baseline(rig: &mut Rig) -> Result<()> {
    let binary = rig
        .arguments
        .baseline
        .clone()
        .context("there is no baseline: name it with --baseline")?;
    let shape = rig.halved(Shape {
        binary,
        ..rig.many_volumes(4 * KIB)
    });
    let stonework = rig.start("baseline", &shape)?;
    find(rig, &mut age(&stonework, OVERWRITES)?)
}

fn find(rig: &mut Rig, generator: &mut Generator) -> Result<()> {
    let mut found = None;
    search(START_RATE, |rate| {
        let step = rig.run("search", generator, Load::mix(rate), SEARCH_SECONDS)?;
        if step.within_bounds {
            found = Some(found.map_or(rate, |found| rate.max(found)));
        }
        Ok((step.within_bounds, step.overloaded))
    })?;
    for rate in found
        .into_iter()
        .flat_map(|found| BACKOFF_SHARES.map(|share| (found * share).round()))
    {
        if confirm(rig, generator, rate)? {
            break;
        }
    }
    for _ in 0..rig.runs() {
        rig.run("fixed", generator, Load::mix(TARGET_RATE), SEARCH_SECONDS)?;
    }
    for _ in 0..rig.runs() {
        rig.run(
            "flat out",
            generator,
            Load(Pattern::Mix, 4 * KIB, Pace::Closed(16)),
            1.0,
        )?;
    }
    sweep(generator, Pattern::Read)
}

/// Saves the runs as the best, those over the bounds too, if most of them are within.
fn confirm(rig: &mut Rig, generator: &mut Generator, rate: f64) -> Result<bool> {
    let mut runs = Vec::new();
    for _ in 0..rig.runs() {
        runs.push(rig.run("confirm", generator, Load::mix(rate), CONFIRM_SECONDS)?);
        if 2 * runs.iter().filter(|run| !run.within_bounds).count() > rig.runs() {
            return Ok(false);
        }
    }
    runs.iter()
        .try_for_each(|run| rig.add("best", run))
        .map(|()| true)
}

/// Measures latency against load, with the proxy honest and stuttering by turns.
pub(crate) fn curve(rig: &mut Rig) -> Result<()> {
    let stonework = rig.start("ours", &rig.many_volumes(4 * KIB))?;
    interpose(rig, &stonework)?;
    let mut generator = age(&stonework, 1)?;
    let peak = peak(rig)?;
    for share in [0.2, 0.4, 0.6, 0.8, 1.0, 1.25, 1.5, 2.0] {
        let mut overloaded = false;
        for (series, mode) in [("curve", Mode::Honest), ("curve stutter", Mode::Stutter)] {
            set_mode(&stonework.cluster, LIAR, mode, &rig.lab)?;
            overloaded |= rig
                .run(
                    series,
                    &mut generator,
                    Load::mix((peak * share).round()),
                    2.0,
                )?
                .overloaded;
        }
        if overloaded {
            break;
        }
    }
    Ok(())
}

/// The lines that describe some runs of the main load.
fn figures(runs: Runs) -> [(&'static str, Cell); 5] {
    [
        ("I/Os per CPU-second", gain(runs.of("/ios_per_cpu_second"))),
        ("I/Os a second", gain(runs.of("/iops"))),
        ("read p99.9, ms", milliseconds(runs.of("/read/p999_us"))),
        ("write p99.9, ms", milliseconds(runs.of("/write/p999_us"))),
        (
            "the generator's lateness, p99.9, ms",
            milliseconds(runs.of("/generator_lateness/p999_us")),
        ),
    ]
}

fn within_bounds(record: &Record, series: &str) -> String {
    match record.runs(series) {
        Runs([]) if is_complete(record) => "none at any rate".into(),
        Runs([]) => "–".into(),
        runs => format!("{} of {}", runs.count_within_bounds(), runs.0.len()),
    }
}

fn is_complete(record: &Record) -> bool {
    record.error.is_none() && !record.series.is_empty()
}

/// Adds a column for each record, and then `after` for each line, which is told the series and the
/// line's number.
fn columns(table: &mut Table, records: &[&Record], after: impl Fn(&str, usize) -> Vec<String>) {
    let titles = [
        ("best", "**at the highest rate within the bounds**"),
        ("fixed", "**with 20,000 a second offered**"),
    ];
    for (series, title) in titles {
        let blank = || after("", 0);
        table.line(title, records.iter().map(|_| String::new()).chain(blank()));
        for (index, (what, _)) in figures(Runs(&[])).into_iter().enumerate() {
            let cells = records
                .iter()
                .map(|record| figures(record.runs(series))[index].1.text());
            table.line(what, cells.chain(after(series, index)));
        }
        table.line(
            "runs within the bounds",
            records
                .iter()
                .map(|record| within_bounds(record, series))
                .chain(blank()),
        );
    }
    let flat_out = records
        .iter()
        .map(|record| gain(record.runs("flat out").of("/iops")).text());
    table.line("**flat out**, I/Os a second", flat_out.chain(after("", 0)));
}

pub(crate) fn table(records: &Records) -> String {
    let shown = ["number", "number-uncached", BASELINE].map(|row| &records[row]);
    let headings = [
        "",
        "cached",
        "small caches",
        "baseline",
        "cached ÷ baseline",
        "target",
        "cached",
        "small caches",
    ];
    let mut table = Table::new(&headings);
    columns(&mut table, &shown, |series, index| {
        let median = |record: &Record| figures(record.runs(series))[index].1.median();
        let ratio = median(shown[0]).zip(median(shown[2])).filter(|_| index < 2);
        let ratio = ratio.map_or(String::new(), |(ours, theirs)| {
            crate::performance::table::round(ours / theirs) + "×"
        });
        let (target, pointer) = match (series, index) {
            ("best", 0) => (
                Target::AtLeast(TARGET_IOS_PER_CPU_SECOND),
                "/ios_per_cpu_second",
            ),
            ("best", 1) => (Target::AtLeast(TARGET_RATE), "/offered_iops"),
            _ => (Target::None, ""),
        };
        // Finding no rate within the bounds is a miss.
        let judged = |record: &Record| {
            record
                .runs(series)
                .of(pointer)
                .median()
                .or(is_complete(record).then_some(0.0))
        };
        let ([bound, cached], [_, uncached]) = (
            target.judge(judged(shown[0]), ""),
            target.judge(judged(shown[1]), ""),
        );
        vec![ratio, bound, cached, uncached]
    });
    table.end()
}

pub(crate) fn table_of_block_sizes(records: &Records) -> String {
    let mut table = Table::new(&["", "4 KiB blocks", "16 KiB", "64 KiB"]);
    columns(
        &mut table,
        &["number", "number-16k", "number-64k"].map(|row| &records[row]),
        |_, _| Vec::new(),
    );
    table.end()
}
