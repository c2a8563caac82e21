//! `stonework-lab`: attacks and measures Stonework. Each command's arguments and work live in its
//! own module.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use stonework_lab::torture::{self, hot, manual, migrate};
use stonework_lab::{commits, demo, fleet, measure, nbd_fuzz, nbd_load, performance};

/// Attacks and measures Stonework. Never run it against a cluster that holds data you need.
#[derive(Parser)]
#[command(name = "stonework-lab", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::Arguments),
    Bench(performance::lived_in::Arguments),
    NbdFuzz(nbd_fuzz::Arguments),
    NbdLoad(nbd_load::Arguments),
    Measure(measure::Arguments),
    Lie(stonework_lab_lies::LieArguments),
    LieClient(stonework_lab_lies::LieClientArguments),
    LieManager(stonework_lab_lies::LieManagerArguments),
    Torture(torture::Arguments),
    Load(manual::LoadArguments),
    Check(manual::CheckArguments),
    Clock(manual::ClockArguments),
    Hot(hot::Arguments),
    #[command(hide = true)]
    HotWorker(hot::WorkerArguments),
    Migrate(migrate::Arguments),
    Fleet(fleet::Arguments),
    Commits(commits::Arguments),
    #[command(hide = true)]
    CommitsWorker,
    Performance(performance::Arguments),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(arguments) => demo::run(&arguments),
        Command::Bench(arguments) => performance::lived_in::run(&arguments),
        Command::NbdFuzz(arguments) => nbd_fuzz::run(&arguments),
        Command::NbdLoad(arguments) => nbd_load::run(&arguments),
        Command::Measure(arguments) => measure::run(&arguments),
        Command::Lie(arguments) => stonework_lab_lies::run_lie(arguments),
        Command::LieManager(arguments) => stonework_lab_lies::run_lie_manager(arguments),
        Command::LieClient(arguments) => stonework_lab_lies::run_lie_client(arguments),
        Command::Torture(arguments) => torture::run(&arguments),
        Command::Load(arguments) => manual::load(&arguments),
        Command::Check(arguments) => manual::check(&arguments),
        Command::Clock(arguments) => manual::clock(&arguments),
        Command::Hot(arguments) => hot::run(&arguments),
        Command::HotWorker(arguments) => hot::run_worker(&arguments),
        Command::Migrate(arguments) => migrate::run(&arguments),
        Command::Fleet(arguments) => fleet::run(&arguments),
        Command::Commits(arguments) => commits::run(&arguments),
        Command::CommitsWorker => commits::run_worker(),
        Command::Performance(arguments) => performance::run(&arguments),
    }
}

fn main() -> ExitCode {
    stonework_crash::report_panics();
    match run(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
