//! The `stonework` command as the package has it, built with profile-guided optimisation.
//!
//! A node's time is spread over thousands of functions, which run on cold caches after each wake-up. No single one
//! is worth tuning, but laying them all out for their usual paths is. So the command is built with counters,
//! serves a few loads as a whole cluster, and is built again by those counts.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::{cargo, output, packages, run, target};

/// For `stonework-lab nbd-load`. The first overwrites the volumes often enough that they need cleaning.
const LOADS: [&str; 6] = [
    "--passes 3 --rate 3000 --duration 12",
    "--passes 0 --pattern randwrite --size 4K --depth 8 --duration 3",
    "--passes 0 --pattern randread --size 4K --depth 8 --duration 3",
    "--passes 0 --pattern randwrite --size 64K --depth 2 --duration 3",
    "--passes 0 --pattern write --size 1M --depth 1 --duration 2",
    "--passes 0 --pattern read --size 1M --depth 1 --duration 2",
];

/// Returns the command's path.
pub fn build() -> Result<PathBuf> {
    let compiler = output(Command::new("rustc").arg("-vV"))?;
    let fact = |name: &str| {
        let mut values = compiler.lines().filter_map(|it| it.strip_prefix(name));
        values
            .next()
            .with_context(|| format!("rustc does not print `{name}`"))
    };
    let host = fact("host: ")?;
    let llvm = fact("LLVM version: ")?
        .split('.')
        .next()
        .unwrap_or_default();
    let merger = packages::llvm_profdata(llvm)?;

    let work = target().join("profiled");
    let (counts, profile) = (work.join("counts"), work.join("stonework.profdata"));
    let cluster = work.join("cluster");
    for earlier in [&counts, &cluster].into_iter().filter(|it| it.exists()) {
        fs::remove_dir_all(earlier)?;
    }
    // With a target named, build scripts and macros get no counters.
    let build = |flag: &str, path: &Path| {
        run(
            cargo("build --profile dist --locked --package stonework --target")
                .arg(host)
                .arg("--target-dir")
                .arg(&work)
                .env(
                    "CARGO_ENCODED_RUSTFLAGS",
                    format!("-C{flag}={}", path.display()),
                ),
        )
    };
    let binary = work.join(host).join("dist/stonework");

    build("profile-generate", &counts)?;
    train(&binary, &cluster)?;
    run(Command::new(merger)
        .args(["merge", "-o"])
        .args([&profile, &counts]))?;
    build("profile-use", &profile)?;
    Ok(binary)
}

/// Each node writes its counts when it ends.
fn train(binary: &Path, cluster: &Path) -> Result<()> {
    run(&mut cargo("build --locked --package stonework-lab"))?;
    let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
    let dev = |words: &str| {
        run(Command::new(binary)
            .arg("dev")
            .args(words.split(' '))
            .arg("--dir")
            .arg(cluster))
    };
    let load = |words: &&str| {
        run(Command::new(target().join("debug/stonework-lab"))
            .args([
                "nbd-load",
                "--volumes",
                "8",
                "--volume-size",
                "32M",
                "--dir",
            ])
            .arg(cluster)
            .args(words.split(' ')))
    };

    let started = dev(&format!("up --detach --servers 6 --size 4M --port {port}"));
    let trained = started.and_then(|()| LOADS.iter().try_for_each(load));
    trained.and(dev("down"))?;
    Ok(fs::remove_dir_all(cluster)?)
}
