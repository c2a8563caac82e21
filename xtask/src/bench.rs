//! Builds what `stonework-lab performance` measures, and runs it.

use std::process::Command;

use anyhow::Result;

use crate::{cargo, packages};

const BUILD: &str = "build --profile dist --package stonework --package stonework-lab";

pub fn run(arguments: &[String]) -> Result<()> {
    let target = crate::target();
    let has = |flags: &[&str]| {
        arguments
            .iter()
            .any(|word| flags.iter().any(|flag| word.starts_with(flag)))
    };
    crate::run(&mut cargo(BUILD))?;
    let mut lab = Command::new(target.join("dist/stonework-lab"));
    lab.arg("performance").args(arguments);
    if !has(&["--render", "--help", "-h"]) {
        packages::install_for_benchmarks()?;
    }
    crate::run(&mut lab)
}
