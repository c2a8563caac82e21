//! `fleet run`: one run, as each machine sees it.
//!
//! No machine can act on another. So each one starts its own workers, injects its own part of each
//! fault and samples its own usage, all by the common schedule. The first machine also coordinates
//! the run and judges it.

use std::net::UdpSocket;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use stonework_dev::{Process, Signal};
use stonework_lab_history::clock;

use crate::fleet::barrier::{Barrier, Participant, Summary};
use crate::fleet::machine::{Machine, listening};
use crate::fleet::report::{ClusterSample, Report};
use crate::fleet::steps::{Fault, Start, Steps, sleep_until};
use crate::fleet::usage::{MachineUsage, UsageSampler};
use crate::fleet::worker::{self, Load};
use crate::fleet::{MachineArguments, echo, populate};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The status of a larger fleet that is degraded takes the manager seconds, which would be a fault of its own.
const MAX_SAMPLED_VOLUMES: usize = 10_000;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    place: MachineArguments,
    #[command(flatten)]
    load: Load,
    /// Where the first machine writes the result, as JSON
    #[arg(long)]
    out: Option<PathBuf>,
}

/// A worker process, which is killed when this is dropped.
struct Worker(Child);

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// Runs the steps. The first machine fails on a wrong answer, an error, a call that never ends, or
/// a node that dies by itself.
pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    arguments.place.play(|machine| {
        std::thread::scope(|scope| {
            let coordinator = machine
                .is_first()
                .then(|| scope.spawn(|| coordinate(machine, arguments)));
            let played = play(machine, arguments);
            coordinator
                .map_or(Ok(()), |thread| {
                    thread
                        .join()
                        .map_err(|_| anyhow!("a thread has panicked"))?
                })
                .and(played)
        })
    })
}

fn play(machine: &Machine, Arguments { place, load, .. }: &Arguments) -> Result<()> {
    let start_worker = |index: usize| {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["fleet", "worker"])
            .arg(&place.plan)
            .arg(index.to_string())
            .args(load.to_arguments());
        command.spawn().map(Worker)
    };
    let mut workers = machine
        .plan
        .workers_on(machine.index)
        .map(start_worker)
        .collect::<Result<Vec<_>, _>>()?;
    echo::serve(machine)?;
    let (participant, start) = Participant::join(machine.plan, &load.steps.text)?;
    let worker_pids: Vec<_> = workers.iter().map(|worker| worker.0.id()).collect();
    let pids = || {
        machine
            .processes()
            .iter()
            .map(Process::pid)
            .chain(worker_pids.iter().copied())
            .collect::<Vec<_>>()
    };
    sleep_until(start.at);
    let mut sampler = UsageSampler::new(&pids());
    let mut seconds = Vec::new();
    let mut died = 0;
    for (first, step) in load.steps.iter() {
        step.fault.map_or(Ok(()), |fault| inject(machine, fault))?;
        let running = pids().len();
        for second in 0..step.seconds {
            if step.fault == Some(Fault::Roll) {
                let rolled = |second: usize| (second * machine.plan.domains).div_ceil(step.seconds);
                (rolled(second)..rolled(second + 1)).try_for_each(|it| machine.restart(it))?;
            }
            sleep_until(start.after(first + second + 1));
            seconds.push(sampler.read(&pids()));
        }
        died += running.saturating_sub(pids().len());
        match step.fault {
            Some(Fault::Stall) => machine.signal_first_domain(Signal::CONT)?,
            Some(Fault::Outage) => machine.start()?,
            Some(Fault::Failover) if machine.is_first() => machine.start()?,
            _ => {}
        }
    }
    let cores = std::thread::available_parallelism()?.get();
    participant.submit(&Summary::Machine(MachineUsage {
        machine: machine.index,
        cores,
        died,
        seconds,
    }))?;
    for worker in &mut workers {
        ensure!(worker.0.wait()?.success(), "a worker has failed");
    }
    Ok(())
}

fn inject(machine: &Machine, fault: Fault) -> Result<()> {
    let plan = machine.plan;
    match fault {
        Fault::Stall => machine.signal_first_domain(Signal::STOP),
        Fault::Kill if machine.index == plan.server_hosts() => machine.kill(),
        Fault::Outage => machine.kill(),
        Fault::Grow if machine.is_first() => {
            populate::add_servers(plan, plan.servers..plan.servers + plan.spares)
        }
        Fault::Grow => machine.start_spares(),
        Fault::Failover if machine.is_first() => machine.kill_first_manager(),
        Fault::Kill | Fault::Roll | Fault::Failover => Ok(()),
    }
}

fn coordinate(machine: &Machine, Arguments { load, out, .. }: &Arguments) -> Result<()> {
    let plan = machine.plan;
    let address = listening(plan.barrier_address()?);
    let socket = UdpSocket::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    std::thread::spawn(move || clock::serve(&socket));
    let (barrier, start) = Barrier::gather(plan, &load.steps.text)?;
    println!(
        "all {} clients are ready; the steps begin a second after {}",
        plan.clients, start.run
    );
    let samples = sample_cluster(machine, start, &load.steps)?;
    let summaries = barrier.collect(plan.worker_count(), worker::TIMEOUT * 2);
    let report = Report::new(plan, load, summaries, &samples);
    print!("{report}");
    if let Some(out) = out {
        std::fs::write(out, serde_json::to_string(&report)? + "\n")?;
    }
    report.judge()
}

/// Returns what the manager says at the end of each step. No other second has a sample, since a
/// fleet's status costs the manager enough to show in the figures.
fn sample_cluster(
    machine: &Machine,
    start: Start,
    steps: &Steps,
) -> Result<Vec<Option<ClusterSample>>> {
    let mut admin = machine.plan.admin()?.with_timeout(STATUS_TIMEOUT);
    let mut take = |second| {
        sleep_until(start.after(second + 1));
        let status = (start.second_of(std::time::Instant::now()) == second + 1)
            .then(|| admin.status())?
            .ok()?;
        let rebuilt_bytes = admin
            .list_servers()
            .ok()?
            .iter()
            .map(|server| server.rebuilt_bytes)
            .sum();
        let servers_up = status.servers.up;
        let groups_not_ok = status.groups - status.groups_ok;
        Some(ClusterSample {
            servers_up,
            groups_not_ok,
            used_bytes: status.space.used_bytes,
            rebuilt_bytes,
        })
    };
    let mut samples = vec![None; steps.seconds()];
    if machine.plan.clients * machine.plan.volumes_each > MAX_SAMPLED_VOLUMES {
        sleep_until(start.after(steps.seconds()));
        return Ok(samples);
    }
    for last in steps.iter().map(|(first, step)| first + step.seconds - 1) {
        samples[last] = take(last);
    }
    Ok(samples)
}
