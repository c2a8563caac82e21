//! What a guest feels of a server that stalls or dies. Each fault begins halfway through the
//! measured time.

use anyhow::{Result, anyhow};
use stonework_dev::Signal;
use stonework_lab_harness::{Generator, Pace, Pattern};
use stonework_lab_lies::server::{Mode, set_mode};

use super::efficiency::{age, interpose, peak};
use super::peers::filled;
use crate::performance::record::{Figures, Records};
use crate::performance::rig::{Load, Rig};
use crate::performance::subject::{KIB, LIAR, Stonework, sweep};
use crate::performance::table::{Table, Target, cost, gain, milliseconds};

/// Each series, and what it is called.
pub(crate) const FAULTS: [(&str, &str); 5] = [
    ("none", "no fault"),
    ("honest", "no fault, with the proxy"),
    ("silent", "silent"),
    ("stutter", "stutter"),
    ("stopped", "SIGSTOP"),
];
/// Each row, and what its load is called.
pub(crate) const LOADS: [(&str, &str); 2] = [
    ("slow-liars", "the main load"),
    ("slow-liars-4k", "4 KiB random reads"),
];

/// One cluster under one load.
struct Trial {
    stonework: Stonework,
    generator: Generator,
    load: Load,
    seconds: f64,
}

impl Trial {
    fn run(
        &mut self,
        rig: &mut Rig,
        series: &str,
        fault: impl FnOnce(&Stonework) -> Result<()> + Send,
    ) -> Result<()> {
        // No process is charged, since one may die meanwhile.
        self.generator.charge(Vec::new());
        rig.warm_up(&mut self.generator, self.load)?;
        let delay = rig.time(self.seconds / 2.0);
        let stonework = &self.stonework;
        std::thread::scope(|scope| {
            let fault = scope.spawn(move || {
                std::thread::sleep(delay);
                fault(stonework)
            });
            rig.run_cold(series, &mut self.generator, self.load, self.seconds)?;
            fault.join().map_err(|_| anyhow!("the fault panicked"))?
        })
    }

    /// Lets the liar catch up on the writes that it has missed, if there were any.
    fn heal(&self) -> Result<()> {
        if self.load.0 == Pattern::Randread {
            Ok(())
        } else {
            self.stonework.await_health()
        }
    }

    fn run_liars(mut self, rig: &mut Rig) -> Result<()> {
        for _ in 0..rig.runs() {
            self.run(rig, "none", |_| Ok(()))?;
            self.run(rig, "stopped", |stonework| {
                stonework.cluster.signal(LIAR, Signal::STOP)
            })?;
            self.stonework.cluster.signal(LIAR, Signal::CONT)?;
            self.heal()?;
        }
        interpose(rig, &self.stonework)?;
        // The restart has emptied the liar's cache.
        sweep(&mut self.generator, Pattern::Read)?;
        let lab = rig.lab.clone();
        for mode in [Mode::Honest, Mode::Stutter, Mode::Silent].repeat(rig.runs()) {
            self.run(rig, &mode.to_string(), |stonework| {
                set_mode(&stonework.cluster, LIAR, mode, &lab)
            })?;
            set_mode(&self.stonework.cluster, LIAR, Mode::Honest, &lab)?;
            if mode.drops_writes() {
                self.heal()?;
            }
        }
        sweep(&mut self.generator, Pattern::Read)
    }

    fn of_the_mix(rig: &Rig, share_of_peak: f64, seconds: f64) -> Result<Self> {
        let stonework = rig.start("ours", &rig.many_volumes(4 * KIB))?;
        let generator = age(&stonework, 1)?;
        let load = Load::mix((peak(rig)? * share_of_peak).round());
        Ok(Self {
            stonework,
            generator,
            load,
            seconds,
        })
    }
}

pub(crate) fn liars_under_the_mix(rig: &mut Rig) -> Result<()> {
    Trial::of_the_mix(rig, 0.5, 4.0)?.run_liars(rig)
}

/// Measures liars under 4 KiB reads. The main load's largest reads are slow by their size alone,
/// whereas these are all alike.
pub(crate) fn liars_under_small_reads(rig: &mut Rig) -> Result<()> {
    let (stonework, mut generator) = filled(rig, "ours", &rig.one_volume(4 * KIB))?;
    sweep(&mut generator, Pattern::Read)?;
    let reads = |pace| Load(Pattern::Randread, 4 * KIB, pace);
    let peak = rig
        .run("peak", &mut generator, reads(Pace::Closed(32)), 2.0)?
        .iops;
    Trial {
        stonework,
        generator,
        load: reads(Pace::Open((peak / 2.0).round())),
        seconds: 2.0,
    }
    .run_liars(rig)
}

pub(crate) fn killed(rig: &mut Rig) -> Result<()> {
    let mut trial = Trial::of_the_mix(rig, 1.0, 3.0)?;
    for _ in 0..rig.runs() {
        trial.run(rig, "none", |_| Ok(()))?;
        trial.run(rig, "killed", |stonework| stonework.cluster.kill(LIAR))?;
        trial.stonework.cluster.start(&[LIAR])?;
        trial.heal()?;
    }
    sweep(&mut trial.generator, Pattern::Read)
}

pub(crate) fn table_of_liars(records: &Records) -> String {
    let headings = [
        "",
        "I/Os a second",
        "read p50, ms",
        "p99.9",
        "longest",
        "p99.9 ÷ p50",
        "target",
        "",
    ];
    let mut table = Table::new(&headings);
    for (row, load) in LOADS {
        table.line(
            &format!("**{load}**"),
            headings[1..].iter().map(|_| String::new()),
        );
        for (series, name) in FAULTS {
            let runs = records[row].runs(series);
            let [median, tail, longest] = ["/read/p50_us", "/read/p999_us", "/read/max_us"]
                .map(|pointer| milliseconds(runs.of(pointer)));
            let ratio = cost(runs.quotient("/read/p999_us", "/read/p50_us"));
            let target = if name.starts_with("no fault") {
                Target::None
            } else {
                Target::AtMost(3.0)
            };
            let judged = target.judge(ratio.median(), "");
            let cells =
                [gain(runs.of("/iops")), median, tail, longest, ratio].map(|cell| cell.text());
            table.line(name, cells.into_iter().chain(judged));
        }
    }
    table.end()
}

pub(crate) fn table_of_kills(records: &Records) -> String {
    let mut table = Table::new(&[
        "",
        "I/Os a second",
        "longest wait, ms",
        "target, for the worst run",
        "",
    ]);
    let lines = [
        ("none", "no fault", Target::None),
        ("killed", "a server killed", Target::AtMost(50.0)),
    ];
    for (series, name, target) in lines {
        let runs = records["killed"].runs(series);
        let of_run = |run: &serde_json::Value| {
            ["read", "write", "flush"]
                .iter()
                .filter_map(|kind| run[kind]["max_us"].as_f64())
                .reduce(f64::max)
        };
        let longest_ms =
            Figures::new(runs.0.iter().filter_map(of_run)).map(|microseconds| microseconds / 1e3);
        let judged = target.judge(longest_ms.most(), "");
        table.line(
            name,
            [gain(runs.of("/iops")).text(), cost(longest_ms).text()]
                .into_iter()
                .chain(judged),
        );
    }
    table.end()
}
