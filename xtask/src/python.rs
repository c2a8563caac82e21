//! Installs the tools that come from PyPI, and lints the Python files, except the older ones that
//! `unlinted-python.txt` lists.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::{output, packages, run, target};

const UNLINTED: &str = include_str!("../unlinted-python.txt");

/// These tests have no type annotations, so only ruff checks them.
const UNTYPED: &str = "lab/reproducers/finds/";

/// The versions are exact, because a newer linter could fail a commit that has not changed.
const LINTERS: [&str; 2] = ["ruff==0.17.9", "mypy==2.5.0"];

const SCHEMATHESIS: &str = "schemathesis==4.32.5";

/// Installs packages once, and returns their directory.
fn install(requirements: &[&str]) -> Result<PathBuf> {
    packages::install_pip()?;
    let directory = target().join(requirements.join("+").replace("==", "-"));
    if !directory.exists() {
        let install = ["-m", "pip", "install", "--quiet", "--target"];
        run(Command::new("python3")
            .args(install)
            .arg(&directory)
            .args(requirements))?;
    }
    Ok(directory)
}

pub fn schemathesis() -> Result<PathBuf> {
    install(&[SCHEMATHESIS])
}

pub fn lint() -> Result<()> {
    let linters = install(&LINTERS)?;
    let files =
        output(Command::new("git").args(["ls-files", "*.py", "deploy/pacemaker/fence_stonework"]))?;
    let is_linted = |file: &&str| !UNLINTED.lines().any(|unlinted| unlinted == *file);
    let linted = files.lines().filter(is_linted);
    let typed = linted.clone().filter(|file| !file.starts_with(UNTYPED));
    for (linter, files) in [
        ("ruff check --no-cache", Vec::from_iter(linted)),
        (
            "mypy --cache-dir=/dev/null --follow-imports=silent --disallow-untyped-defs",
            Vec::from_iter(typed),
        ),
    ] {
        run(Command::new("python3")
            .arg("-m")
            .args(linter.split(' '))
            .args(files)
            .env("PYTHONPATH", &linters))?;
    }
    Ok(())
}
