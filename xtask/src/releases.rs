//! Builds the commands of earlier releases, which the tests of upgrades run beside this build.
//!
//! Their source comes from this repository's history, so that the product has no code of them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::{cargo, output, run, target};

/// A release that the tests need.
struct Release {
    name: &'static str,
    commit: &'static str,
    /// The environment variable in which the tests find its command. If that names one already, nothing is built.
    variable: &'static str,
}

const RELEASES: [Release; 3] = [
    // `stonework upgrade` copies volumes from it.
    Release {
        name: "0.1",
        commit: "1c2f3c5b7d1fee0f89f290b12f9a801f2ee5e56c",
        variable: "STONEWORK_OLD_BINARY",
    },
    // Its data must open as it is, and its nodes must be named as mismatched.
    Release {
        name: "0.2",
        commit: "df0ac033a254f751d705d2efe53ae85c827e9136",
        variable: "STONEWORK_RELEASE_0_2",
    },
    // Its data must open as it is, and its nodes must work beside this build's.
    Release {
        name: "0.3",
        commit: "739efa1adbb5294eab744984fcbe3f35f2c62312",
        variable: "STONEWORK_LAST_RELEASE",
    },
];

/// The environment that names every release's command, once [`build_beside`] has built them.
pub fn environment() -> impl Iterator<Item = (&'static str, PathBuf)> {
    RELEASES.iter().map(|it| {
        let built = || it.directory().join("target/debug/stonework");
        (it.variable, it.given().unwrap_or_else(built))
    })
}

/// Builds the releases while `other` runs. No single build keeps a large machine busy.
pub fn build_beside(other: impl FnOnce() -> Result<()>) -> Result<()> {
    std::thread::scope(|scope| {
        let builds = RELEASES.each_ref().map(|it| scope.spawn(|| it.build()));
        other()?;
        (builds.into_iter()).try_for_each(|it| it.join().expect("a build does not panic"))
    })
}

impl Release {
    fn directory(&self) -> PathBuf {
        target().join(format!("release-{}", self.name))
    }

    fn given(&self) -> Option<PathBuf> {
        fs::canonicalize(std::env::var_os(self.variable)?).ok()
    }

    fn build(&self) -> Result<()> {
        if self.given().is_some() {
            return Ok(());
        }
        let directory = self.directory();
        let archive = directory.join("source.tar");
        fs::create_dir_all(&directory)?;
        archive_commit(self.commit, &archive)?;
        run(Command::new("tar")
            .args(["--extract", "--file"])
            .arg(&archive)
            .current_dir(&directory))?;

        run(
            cargo("build --quiet --locked --package stonework --target-dir target")
                .env("CARGO_PROFILE_DEV_DEBUG", "false")
                .env("CARGO_INCREMENTAL", "0")
                .current_dir(&directory),
        )
    }
}

fn archive_commit(commit: &str, archive: &Path) -> Result<()> {
    let top = output(Command::new("git").args(["rev-parse", "--show-toplevel"]))?;
    run(Command::new("git")
        .args(["archive", commit, "--output"])
        .arg(archive)
        .current_dir(top.trim_end()))
    .context("the source of an earlier release is needed\nhint: `git fetch --unshallow` brings it")
}
