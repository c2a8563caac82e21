//! `stonework-lab fleet`: a cluster laid out over a list of hosts, under checked load from
//! thousands of clients.
//!
//! The lab cannot assume any way to run a command on another machine. So every machine is given the
//! same `plan`, and runs the same command with its own index in the plan's list. The machines meet
//! at a `barrier` on the first one, to agree on a start and to submit what they saw.

mod barrier;
mod client;
mod echo;
mod machine;
mod placement;
mod plan;
mod plots;
mod populate;
mod report;
mod run;
mod sparse;
mod spending;
mod stats;
mod steps;
mod usage;
mod worker;

use std::path::PathBuf;

use anyhow::{Result, anyhow};

use crate::fleet::machine::Machine;
use crate::fleet::plan::Plan;

/// Lay out a cluster over a list of hosts, and load it from thousands of clients
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a plan, for every machine to be given
    Plan(Plan),
    /// Start this machine's nodes. The first machine also registers all, and makes and attaches the
    /// volumes
    Up(MachineArguments),
    /// Start those of this machine's nodes that have stopped, and do no more
    Start(MachineArguments),
    /// Have every client open its volumes at once, and then go through steps of checked load and
    /// faults
    Run(run::Arguments),
    /// Time attaches, one after another, each by a new client and up to its first read
    Attach(populate::AttachArguments),
    /// Measure fill and peers, and for each code the chance that compromised servers break a group
    Placement(placement::Arguments),
    /// Stop this machine's nodes
    Down(MachineArguments),
    /// Draw the plots of docs/SCALE.md from the results in a folder
    Plot { folder: PathBuf },
    #[command(hide = true)]
    Worker(worker::Arguments),
}

/// Which machine this is.
#[derive(clap::Args)]
struct MachineArguments {
    /// What `fleet plan` printed
    #[arg(long)]
    plan: PathBuf,
    /// This machine's index among the plan's hosts. Without it, it plays them all
    #[arg(long)]
    machine: Option<usize>,
    /// For the nodes' disks, keys and logs
    #[arg(long)]
    dir: PathBuf,
}

impl MachineArguments {
    /// Runs `act` for each machine that this command stands for, all at once.
    fn play(&self, act: impl Fn(&Machine) -> Result<()> + Sync) -> Result<()> {
        let plan = Plan::load(&self.plan)?;
        if plan.sparse {
            sparse::impose()?;
        }
        let indices = self
            .machine
            .map_or(0..plan.hosts.len(), |index| index..index + 1);
        let machines = indices
            .map(|index| Machine::new(&plan, index, &self.dir))
            .collect::<Result<Vec<_>>>()?;
        in_parallel(&machines, act).map(drop)
    }
}

/// Runs `act` on each item, in a thread of its own.
fn in_parallel<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    act: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items
            .into_iter()
            .map(|item| scope.spawn(|| act(item)))
            .collect();
        threads
            .into_iter()
            .map(|thread| {
                thread
                    .join()
                    .map_err(|_| anyhow!("a thread has panicked"))?
            })
            .collect()
    })
}

/// Runs one of the commands.
pub fn run(arguments: &Arguments) -> Result<()> {
    stonework_net::raise_descriptor_limit()?;
    match &arguments.command {
        Command::Plan(plan) => plan.print(),
        Command::Up(place) => place.play(|machine| {
            machine.start()?;
            if machine.is_first() {
                populate::populate(machine.plan)
            } else {
                Ok(())
            }
        }),
        Command::Start(place) => place.play(|machine| machine.start()),
        Command::Run(arguments) => run::run(arguments),
        Command::Attach(arguments) => populate::time_attaches(arguments),
        Command::Placement(arguments) => placement::run(arguments),
        Command::Down(place) => place.play(|machine| machine.kill()),
        Command::Plot { folder } => plots::draw_all(folder),
        Command::Worker(arguments) => worker::run(arguments),
    }
}
