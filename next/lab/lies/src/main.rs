//! `stonework-lie lie`: the lab's `lie` command, for servers of the second engine.
//!
//! `stonework-lab lie` hands over to the program that `STONEWORK_LIE_BINARY` names.

use std::process::ExitCode;

use clap::Parser;
use stonework_lab_lies::{LieArguments, LieClientArguments, run_lie, run_lie_client};

/// Attacks Stonework. Never run it against a cluster that holds data you need.
#[derive(Parser)]
#[command(name = "stonework-lie", version)]
enum Command {
    Lie(LieArguments),
    LieClient(LieClientArguments),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Lie(arguments) => run_lie(arguments),
        Command::LieClient(arguments) => run_lie_client(arguments),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
