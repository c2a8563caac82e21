//! Builds the command of release 0.1, from which the tests of `stonework upgrade` copy volumes.
//!
//! Its source comes from this repository's history, so that the tree keeps no code of that release.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{cargo, output, run, target};

const COMMIT: &str = "1c2f3c5b7d1fee0f89f290b12f9a801f2ee5e56c";

fn directory() -> PathBuf {
    target().join("release-0.1")
}

/// Where [`build`] leaves the command.
pub fn program() -> PathBuf {
    directory().join("target/debug/stonework")
}

/// Returns the path of the command.
pub fn build() -> Result<PathBuf> {
    let directory = directory();
    let archive = directory.join("source.tar");
    fs::create_dir_all(&directory)?;

    let top = output(Command::new("git").args(["rev-parse", "--show-toplevel"]))?;
    run(Command::new("git")
        .args(["archive", COMMIT, "--output"])
        .arg(&archive)
        .current_dir(top.trim_end()))
    .context("the source of release 0.1 is needed\nhint: `git fetch --unshallow` brings it")?;
    run(Command::new("tar")
        .args(["--extract", "--file"])
        .arg(&archive)
        .current_dir(&directory))?;

    run(
        cargo("build --locked --package stonework --target-dir target")
            .env("CARGO_PROFILE_DEV_DEBUG", "false")
            .current_dir(&directory),
    )?;
    Ok(program())
}
