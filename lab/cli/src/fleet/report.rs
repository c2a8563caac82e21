//! The report of a run, which sums the summaries of all its machines and workers. `fleet plot`
//! reads it back as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::fleet::barrier::Summary;
use crate::fleet::plan::Plan;
use crate::fleet::spending::MachineReport;
use crate::fleet::stats::{Percentiles, Second, Stats};
use crate::fleet::usage::{MachineUsage, Usage};
use crate::fleet::worker::Load;

/// What the manager says of the cluster at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClusterSample {
    pub servers_up: u32,
    pub groups_not_ok: u32,
    pub used_bytes: u64,
    pub rebuilt_bytes: u64,
}

/// What the machines of one kind used over some seconds. Cores are means over that time, and the
/// rest are peaks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Use {
    pub machines: usize,
    pub cores: usize,
    pub busy_cores: f64,
    /// The share of its cores that the busiest machine used.
    pub busiest: f64,
    /// This counts only the manager, the servers or the workers.
    pub own_cores: f64,
    /// The most that any one of those processes used.
    pub most_cores: f64,
    pub most_memory_mb: u64,
    pub most_descriptors: u64,
    /// The descriptors of all those processes together, at the end.
    pub descriptors: u64,
    /// The TCP segments that they sent in a second. Machines that share a kernel each count those
    /// of all.
    #[serde(default)]
    pub packets: u64,
}

/// The clients' calls during some seconds. Rates are for each second.
#[derive(Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub writes: u64,
    pub reads: u64,
    pub shed: u64,
    #[serde(default)]
    pub commits: u64,
    pub write_ms: Percentiles,
    pub read_ms: Percentiles,
    /// The calls to shared volumes, which count in neither of the above.
    pub shared_ms: Percentiles,
    pub echo_ms: Option<Percentiles>,
    /// What the manager said at the end of those seconds.
    pub pulse: Option<ClusterSample>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StepReport {
    pub name: String,
    pub seconds: Range<usize>,
    pub offered: f64,
    #[serde(flatten)]
    pub traffic: Traffic,
    pub manager: Use,
    pub servers: Use,
    pub clients: Use,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Checks {
    pub workers_missing: usize,
    pub nodes_died: usize,
    pub checked_reads: u64,
    pub wrong_answers: u64,
    pub errors: u64,
    pub unanswered: u64,
    pub violations: usize,
    pub history: String,
    pub complaints: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    pub plan: Plan,
    pub load: Vec<String>,
    /// How long a client took to open all its volumes, while all the others did.
    pub storm_ms: Percentiles,
    pub checks: Checks,
    pub steps: Vec<StepReport>,
    pub seconds: Vec<Traffic>,
    #[serde(default)]
    pub machines: Vec<MachineReport>,
}

fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

impl Use {
    fn new(machines: &[MachineUsage], kind: Range<usize>, seconds: &Range<usize>) -> Self {
        let machines: Vec<_> = machines
            .iter()
            .filter(|readings| kind.contains(&readings.machine))
            .collect();
        let mean = |machine: &MachineUsage, figure: fn(&Usage) -> f64| {
            machine.seconds[seconds.clone()]
                .iter()
                .map(figure)
                .sum::<f64>()
                / seconds.len() as f64
        };
        let means = |figure| machines.iter().map(move |machine| mean(machine, figure));
        let peak = |figure: fn(&Usage) -> u64| {
            machines
                .iter()
                .flat_map(|machine| &machine.seconds[seconds.clone()])
                .map(figure)
                .max()
                .unwrap_or(0)
        };
        Self {
            machines: machines.len(),
            cores: machines.iter().map(|machine| machine.cores).sum(),
            busy_cores: round(
                machines
                    .iter()
                    .map(|it| mean(it, |it| it.busy) * it.cores as f64)
                    .sum(),
            ),
            busiest: round(means(|it| it.busy).fold(0.0, f64::max)),
            own_cores: round(means(|it| it.own_cores).sum()),
            most_cores: round(means(|it| it.most_cores).fold(0.0, f64::max)),
            most_memory_mb: peak(|it| it.most_memory_bytes) / 1_000_000,
            most_descriptors: peak(|it| it.most_descriptors),
            descriptors: machines
                .iter()
                .map(|machine| machine.seconds[seconds.end - 1].descriptors)
                .sum(),
            packets: means(|it| it.packets as f64).sum::<f64>() as u64,
        }
    }
}

impl Traffic {
    fn new(stats: &Stats, samples: &[Option<ClusterSample>], seconds: &Range<usize>) -> Self {
        let mut sum = Second::default();
        stats.seconds[seconds.clone()]
            .iter()
            .for_each(|second| sum.add(second));
        let [writes, reads, shed] =
            [sum.writes, sum.reads, sum.shed].map(|count| count.div_ceil(seconds.len() as u64));
        let write_ms = sum.write_latencies.percentiles();
        let read_ms = sum.read_latencies.percentiles();
        let echo_ms = (sum.echo_latencies.count() > 0).then(|| sum.echo_latencies.percentiles());
        Self {
            writes,
            reads,
            shed,
            commits: sum.commits.div_ceil(seconds.len() as u64),
            write_ms,
            read_ms,
            shared_ms: sum.shared_latencies.percentiles(),
            echo_ms,
            pulse: samples[seconds.end - 1],
        }
    }
}

impl Report {
    pub fn new(
        plan: &Plan,
        load: &Load,
        summaries: Vec<Summary>,
        samples: &[Option<ClusterSample>],
    ) -> Self {
        let mut stats = Stats {
            seconds: vec![Second::default(); samples.len()],
            ..Stats::default()
        };
        let mut machines = Vec::new();
        let mut by_machine = BTreeMap::<_, Stats>::new();
        let mut workers_missing = plan.worker_count();
        for summary in summaries {
            match summary {
                Summary::Machine(readings) => machines.push(readings),
                Summary::Worker(worker, mut part) => {
                    stats.history.append(&mut part.history);
                    stats.add((*part).clone());
                    let machine = 1 + plan.server_hosts() + worker / plan.workers;
                    by_machine.entry(machine).or_default().add(*part);
                    workers_missing -= 1;
                }
            }
        }
        let verdict = stonework_lab_history::check(&mut stats.history);
        let first_load_host = 1 + plan.server_hosts();
        let steps = load.steps.iter().map(|(first, step)| {
            let seconds = first..first + step.seconds;
            let kinds = [0..1, 1..first_load_host, first_load_host..plan.hosts.len()];
            let [manager, servers, clients] = kinds.map(|kind| Use::new(&machines, kind, &seconds));
            let name = step.name.clone();
            let traffic = Traffic::new(&stats, samples, &seconds);
            StepReport {
                name,
                seconds,
                offered: step.rate,
                traffic,
                manager,
                servers,
                clients,
            }
        });
        Self {
            plan: plan.outline(),
            load: load.to_arguments(),
            storm_ms: stats.storm.percentiles(),
            steps: steps.collect(),
            seconds: (0..samples.len())
                .map(|second| Traffic::new(&stats, samples, &(second..second + 1)))
                .collect(),
            machines: Vec::from_iter(machines.iter().map(|usage| {
                let steps = load
                    .steps
                    .iter()
                    .map(|(first, it)| first..first + it.seconds);
                MachineReport::new(usage, by_machine.get(&usage.machine), steps)
            })),
            checks: Checks {
                workers_missing,
                nodes_died: machines.iter().map(|machine| machine.died).sum(),
                checked_reads: stats.checked_reads,
                wrong_answers: stats.wrong_answers,
                errors: stats.errors,
                unanswered: stats.unanswered,
                violations: verdict.violations.len(),
                history: verdict.to_string(),
                complaints: stats.complaints,
            },
        }
    }

    pub fn judge(&self) -> Result<()> {
        let checks = &self.checks;
        ensure!(
            checks.workers_missing == 0,
            "{} workers handed in nothing",
            checks.workers_missing
        );
        ensure!(
            checks.wrong_answers == 0 && checks.violations == 0,
            "a promise is broken"
        );
        ensure!(
            checks.errors == 0 && checks.unanswered == 0,
            "some calls got an error, or never ended"
        );
        ensure!(
            checks.nodes_died == 0,
            "{} nodes died by themselves",
            checks.nodes_died
        );
        ensure!(
            checks.checked_reads > 0,
            "nothing was read, so the run shows nothing"
        );
        Ok(())
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "{:.1} / {:.1} / {:.1} / {:.0}",
            self.p50, self.p99, self.p999, self.max
        )
    }
}

impl fmt::Display for Use {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            cores,
            busy_cores,
            own_cores,
            most_cores,
            most_memory_mb,
            most_descriptors,
            descriptors,
            ..
        } = self;
        write!(out, "{own_cores} cores and {descriptors} descriptors; ")?;
        write!(
            out,
            "one at most {most_cores} cores, {most_memory_mb} MB, {most_descriptors} descriptors; "
        )?;
        write!(
            out,
            "machines {busy_cores} of {cores} cores, one {:.0}%",
            self.busiest * 100.0
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            out,
            "times are in ms, as p50 / p99 / p99.9 / most\nopening, for one client: {}",
            self.storm_ms
        )?;
        for StepReport {
            name,
            offered,
            traffic,
            manager,
            servers,
            clients,
            ..
        } in &self.steps
        {
            let Traffic {
                writes,
                reads,
                shed,
                commits,
                write_ms,
                read_ms,
                shared_ms,
                echo_ms,
                pulse,
            } = traffic;
            write!(
                out,
                "{name}: of {offered} a second, {writes} writes ({write_ms}), {reads} reads ({read_ms}), "
            )?;
            let not_ok = pulse.map_or("?".into(), |pulse| pulse.groups_not_ok.to_string());
            writeln!(
                out,
                "{shed} shed, {commits} commits; {not_ok} groups not ok at the end"
            )?;
            writeln!(out, "  shared volumes {shared_ms}")?;
            echo_ms
                .iter()
                .try_for_each(|echo_ms| writeln!(out, "  a bare echo {echo_ms}"))?;
            writeln!(
                out,
                "  manager {manager}\n  servers {servers}\n  clients {clients}"
            )?;
        }
        let Checks {
            checked_reads,
            wrong_answers,
            errors,
            unanswered,
            history,
            complaints,
            ..
        } = &self.checks;
        writeln!(
            out,
            "{checked_reads} reads checked: {wrong_answers} wrong; {errors} errors, {unanswered} unanswered"
        )?;
        complaints
            .iter()
            .try_for_each(|complaint| writeln!(out, "  {complaint}"))?;
        writeln!(out, "history: {history}")
    }
}
