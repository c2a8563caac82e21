//! `stonework completions` and `stonework manual`, which the package is built with.

use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use clap::Command;
use clap_complete::Shell;

pub fn completions(mut command: Command, shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "stonework", &mut script);
    crate::output::note_write(io::stdout().write_all(&script));
    Ok(())
}

pub fn pages(command: Command, directory: &Path) -> Result<()> {
    std::fs::create_dir_all(directory)
        .and_then(|()| clap_mangen::generate_to(command, directory))
        .with_context(|| format!("cannot write the manual to {}", directory.display()))
}
