//! `stonework key`: makes and shows keys, for nodes that are registered without a token.

use std::path::PathBuf;

use clap::Subcommand;
use stonework_control::{create_key, load_key};

use crate::output::say;

#[derive(Subcommand)]
pub enum Command {
    /// Make a private key in a new file, and print its public key
    Generate {
        /// The file for the private key, which never needs to leave this machine
        file: PathBuf,
    },
    /// Print the public key of a key file
    Show {
        /// The key file
        file: PathBuf,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let key = match command {
        Command::Generate { file } => create_key(&file)?,
        Command::Show { file } => load_key(&file)?,
    };
    say!("{}", key.public());
    Ok(())
}
