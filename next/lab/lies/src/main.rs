//! `stonework-lie lie`: the lab's `lie` command, for servers of the second engine.
//!
//! `stonework-lab lie` hands over to the program that `STONEWORK_LIE_BINARY` names.

use std::process::ExitCode;

use clap::Parser;
use stonework_lab_lies::{LieArguments, run_lie};

/// Attacks Stonework. Never run it against a cluster that holds data you need.
#[derive(Parser)]
#[command(name = "stonework-lie", version)]
enum Command {
    Lie(LieArguments),
}

fn main() -> ExitCode {
    let Command::Lie(arguments) = Command::parse();
    match run_lie(arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
