//! What a row measures with: its sizes and times, and the record that it adds to.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use stonework_lab_harness::{Generator, Measurement, Pace, Pattern, Step, Until};

use crate::performance::Arguments;
use crate::performance::record::Record;
use crate::performance::subject::{KIB, Shape, Stonework};

const WARM_UP_SECONDS: f64 = 0.5;
/// How much shorter every time is in a smoke run.
const QUICK_FACTOR: f64 = 0.1;

/// Requests, and how they are paced.
#[derive(Clone, Copy)]
pub(crate) struct Load(pub Pattern, pub u32, pub Pace);

impl Load {
    /// The main load, at so many I/Os a second.
    pub fn mix(rate: f64) -> Self {
        Self(Pattern::Mix, 4 * KIB, Pace::Open(rate))
    }

    pub fn until(self, until: Until) -> Step {
        Step {
            pattern: self.0,
            size_bytes: self.1,
            pace: self.2,
            until,
        }
    }
}

pub(crate) struct Rig<'a> {
    pub arguments: &'a Arguments,
    /// The running `stonework-lab`, which has the `stonework` to be measured beside it.
    pub lab: PathBuf,
    row: &'static str,
    record: Record,
}

impl<'a> Rig<'a> {
    /// Measures a row in this process, and records why if it fails. A wrong answer voids all of its
    /// runs.
    pub fn measure(
        arguments: &'a Arguments,
        row: &'static str,
        measure: fn(&mut Rig) -> Result<()>,
    ) -> Result<()> {
        std::fs::create_dir_all(arguments.scratch())?;
        let record = Record::load(&arguments.records(), row)?;
        let mut rig = Self {
            arguments,
            lab: std::env::current_exe()?,
            row,
            record,
        };
        let Err(error) = measure(&mut rig) else {
            return Ok(());
        };
        if format!("{error:#}").contains("WRONG ANSWER") {
            rig.record.series.clear();
        }
        let scratch = arguments.scratch().canonicalize()?.display().to_string();
        rig.record.error = Some(format!("{error:#}").replace(&scratch, "DIR"));
        rig.record.save(&arguments.records(), row).and(Err(error))
    }

    /// Starts a cluster in the folder `name` of the scratch directory.
    pub fn start(&self, name: &str, shape: &Shape) -> Result<Stonework> {
        Stonework::start_in(&self.arguments.scratch().join(name), shape)
    }

    pub fn runs(&self) -> usize {
        if self.arguments.quick { 1 } else { 3 }
    }

    pub fn data_mib(&self) -> u32 {
        if self.arguments.quick { 128 } else { 2048 }
    }

    /// Where two systems share the disk, each gets half: under load a store takes several times
    /// what is live.
    pub fn halved(&self, shape: Shape) -> Shape {
        Shape {
            data_mib: self.data_mib() / 2,
            ..shape
        }
    }

    pub fn time(&self, seconds: f64) -> Duration {
        Duration::from_secs_f64(if self.arguments.quick {
            seconds * QUICK_FACTOR
        } else {
            seconds
        })
    }

    /// This build at 4+2, with one volume and four connections.
    pub fn one_volume(&self, block_bytes: u32) -> Shape {
        Shape {
            binary: stonework_dev::binary_or(self.lab.with_file_name("stonework")),
            code: "4+2".into(),
            block_bytes,
            volumes: 1,
            data_mib: self.data_mib(),
            connections: 4,
            gateways: 1,
            settings: toml::Table::new(),
        }
    }

    /// What the main load runs on.
    pub fn many_volumes(&self, block_bytes: u32) -> Shape {
        Shape {
            volumes: 16,
            connections: 1,
            ..self.one_volume(block_bytes)
        }
    }

    /// A cache for each server that holds a sixteenth of its fragments.
    pub fn small_cache(&self) -> toml::Table {
        let cache_bytes = i64::from(self.data_mib() / 4 / 16) << 20;
        toml::toml! { store.cache_bytes = cache_bytes }
    }

    /// Saves one run.
    pub fn add(&mut self, series: &str, run: impl Serialize) -> Result<()> {
        self.record
            .series
            .entry(series.into())
            .or_default()
            .push(serde_json::to_value(run)?);
        self.record.save(&self.arguments.records(), self.row)
    }

    pub fn warm_up(&self, generator: &mut Generator, load: Load) -> Result<()> {
        generator
            .run(load.until(Until::Elapsed(self.time(WARM_UP_SECONDS))))
            .map(drop)
    }

    /// Measures and saves one run, without warming up.
    pub fn run_cold(
        &mut self,
        series: &str,
        generator: &mut Generator,
        load: Load,
        seconds: f64,
    ) -> Result<Measurement> {
        let measured = generator.run(load.until(Until::Elapsed(self.time(seconds))))?;
        eprintln!("{series:<24}{measured}");
        self.add(series, &measured).map(|()| measured)
    }

    pub fn run(
        &mut self,
        series: &str,
        generator: &mut Generator,
        load: Load,
        seconds: f64,
    ) -> Result<Measurement> {
        self.warm_up(generator, load)?;
        self.run_cold(series, generator, load, seconds)
    }

    /// Measures by turns, under the names `WHAT ours` and `WHAT theirs`.
    pub fn compare(
        &mut self,
        what: &str,
        pair: [&mut Generator; 2],
        load: Load,
        seconds: f64,
    ) -> Result<()> {
        let [ours, theirs] = pair;
        for _ in 0..self.runs() {
            self.run(&format!("{what} ours"), ours, load, seconds)?;
            self.run(&format!("{what} theirs"), theirs, load, seconds)?;
        }
        Ok(())
    }
}
