//! `cargo xtask`: every development task.

mod bench;
mod csi;
mod deb;
mod docs;
mod journal;
mod mutants;
mod packages;
mod profiled;
mod python;
mod releases;
mod s3;
mod stages;

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::stages::{Running, Stages};

/// Each test on real processes has a cluster that allocates about a gigabyte, and all share one disk.
const MAX_CLUSTERS: usize = 12;

const REPRODUCERS: &str = "lab/reproducers/run.py";

/// The project's development tasks.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install the Debian packages that are missing, which starts no service; then lint, build and
    /// run every test
    Test {
        /// Run only the tests whose names contain this
        filter: Option<String>,
        /// Fail where a test would be skipped because this machine or account cannot run it, as CI does
        #[arg(long)]
        skip_nothing: bool,
    },
    /// Build, and play the scripts of lab/reproducers. With --fixed, those that `test` leaves out
    #[command(disable_help_flag = true)]
    Reproducers {
        /// For lab/reproducers/run.py; see --help
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Check formatting, the lints of clippy, ruff and mypy, and the documentation's links
    Lint,
    /// Check that the files, tests and mutants which the design documents name exist; `lint` does too
    Docs,
    /// Generate the journal's index from the titles of its entries
    Journal {
        /// Change nothing, and fail if the index is out of date
        #[arg(long)]
        check: bool,
    },
    /// Check the dependencies with cargo-deny, which is installed first if need be
    Deny {
        /// Only these checks. `advisories` fetches the RustSec database
        #[arg(value_parser = ["advisories", "bans", "licenses", "sources"])]
        checks: Vec<String>,
    },
    /// Build the command with profile-guided optimisation, as the package has it, and print its path
    Profiled,
    /// Build the Debian package in dist/, and check it and its systemd units
    Deb,
    /// Measure a lived-in cluster beside Ceph, which it installs, and make the tables and plots of
    /// results/PERFORMANCE.md
    #[command(disable_help_flag = true)]
    Bench {
        /// For `stonework-lab performance`; see --help
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Break each rule of the protocol in turn, and see that the simulator notices
    Mutants {
        /// Only these mutants
        names: Vec<String>,
        /// Count how many of this many seeds catch each
        #[arg(long, value_name = "SEEDS")]
        sample: Option<u64>,
    },
    /// Play fresh seeds, and see that they also notice each broken quorum and core rule
    Seeds {
        /// How many, shared evenly among the simulator's ranges
        #[arg(default_value_t = 100_000)]
        count: u64,
        /// Where to begin in each range. The default depends on the time
        #[arg(long)]
        offset: Option<u64>,
    },
}

/// The root of the repository.
fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .parent()
        .expect("xtask lies in the repository")
}

/// Where cargo builds.
fn target() -> PathBuf {
    root().join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

/// Runs a command in silence.
fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}

/// Shows a command that is about to run: at the root of the repository, unless it has a directory.
/// Returns its words.
fn announce(command: &mut Command) -> String {
    let words: Vec<_> = [command.get_program()]
        .into_iter()
        .chain(command.get_args())
        .map(|w| w.to_string_lossy())
        .collect();
    let line = words.join(" ");
    eprintln!("$ {line}");
    if command.get_current_dir().is_none() {
        command.current_dir(root());
    }
    line
}

fn run(command: &mut Command) -> Result<()> {
    let line = announce(command);
    let status = command
        .status()
        .with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` failed");
    Ok(())
}

/// Runs a command, and returns what it prints.
fn output(command: &mut Command) -> Result<String> {
    let output = command
        .current_dir(root())
        .output()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}

fn cargo(arguments: &str) -> Command {
    let mut command = Command::new("cargo");
    command.args(arguments.split(' '));
    // What `cargo run` says of this package would look to build scripts like a change, and rebuild
    // their crates.
    for (name, _) in std::env::vars_os() {
        if ["CARGO_PKG_", "CARGO_MANIFEST_"]
            .iter()
            .any(|prefix| name.to_string_lossy().starts_with(prefix))
        {
            command.env_remove(name);
        }
    }
    command
}

fn lint() -> Result<()> {
    docs::check()?;
    journal::check()?;
    python::lint()?;
    packages::install_linters()?;
    run(&mut cargo("fmt --all --check"))?;
    run(&mut cargo(
        "clippy --workspace --all-targets -- -D warnings",
    ))?;
    run(cargo("doc --workspace --no-deps --lib").env("RUSTDOCFLAGS", "-D warnings"))
}

fn deny(checks: &[String]) -> Result<()> {
    if !succeeds(&mut cargo("deny --version")) {
        run(&mut cargo("install --locked cargo-deny"))?;
    }
    run(cargo("deny --workspace check").args(checks))
}

/// Many tests mount, or need a network of their own. They are skipped where that is not allowed.
fn ensure_privileges() -> Result<()> {
    let is_root = rustix::process::geteuid().is_root();
    ensure!(
        is_root && succeeds(Command::new("unshare").args(["--net", "--mount", "true"])),
        "many tests would be skipped, since they need root and namespaces\n\
         hint: run this as root, in a privileged container if in any; \
         or run `cargo xtask test`, which skips them"
    );
    Ok(())
}

fn test(filter: Option<String>, skip_nothing: bool) -> Result<()> {
    if skip_nothing {
        ensure_privileges()?;
    }
    let mut stages = Stages::default();
    stages.time("packages", packages::install_for_tests)?;
    // The mutants' hunt is deterministic, so it can share the cores with the compiler.
    let mut hunt = Command::new(std::env::current_exe()?);
    let mutants = (filter.is_none()).then(|| Running::start(hunt.arg("mutants")));
    stages.time("lint", lint)?;
    let mut tests = stages.time("build", build_tests)?;
    if let Some(mutants) = mutants {
        stages.join("mutants", mutants);
    }
    stages.test("tests", tests.args(&filter).args(csi::test_arguments()));
    if filter.is_none() {
        test_python(&mut stages, skip_nothing);
    }
    stages.finish()
}

/// Builds the Rust tests and the programs that they start. Returns the command that runs them.
fn build_tests() -> Result<Command> {
    // The lab's tests start the product's binary. Building the tests with it lets both share one
    // set of features. Cargo skips a test whose features are off unless the test is named, so
    // naming these proves that they are on.
    releases::build_beside(|| {
        run(&mut cargo(
            "build --workspace --bins --examples --tests --test end_to_end --test cross_check",
        ))
    })?;
    packages::unpack_pacemaker()?;
    let cores = std::thread::available_parallelism()?.get();
    let mut tests = cargo("test --workspace --no-fail-fast");
    tests
        .env("RUST_TEST_THREADS", cores.min(MAX_CLUSTERS).to_string())
        .envs(releases::environment())
        .env("STONEWORK_POSTGRESQL", packages::postgresql()?)
        .env("STONEWORK_WEED", s3::weed()?)
        .env("STONEWORK_CSI_SANITY", csi::sanity()?)
        .env("STONEWORK_SCHEMATHESIS", python::schemathesis()?)
        .env("PATH", packages::path());
    Ok(tests)
}

/// The command that runs a script of the lab on what [`build_tests`] has built.
fn script(arguments: &str) -> Command {
    let mut path = target().join("debug").into_os_string();
    path.push(":");
    path.push(packages::path());

    let mut python = Command::new("python3");
    python
        .arg("-B")
        .args(arguments.split(' '))
        .envs(releases::environment())
        .env("STONEWORK_PACEMAKER", packages::pacemaker())
        .env("PATH", path);
    python
}

/// Short runs of the audit and of the check of the promises, which no compiler keeps from decaying,
/// and then the reproducers.
fn test_python(stages: &mut Stages, skip_nothing: bool) {
    stages.test("runner", &mut script("lab/reproducers/test_run.py"));

    // Together these have four clusters, on different ports.
    let audit = Running::start(&mut script("lab/audit/smoke.py"));
    stages.test("promises", &mut script("lab/promises/strict.py --short"));
    stages.join("audit", audit);

    let strictly = skip_nothing.then_some("--skip-nothing");
    stages.test("reproducers", script(REPRODUCERS).args(strictly));
}

fn reproducers(arguments: &[String]) -> Result<()> {
    packages::install_for_tests()?;
    build_tests()?;
    run(script(REPRODUCERS).args(arguments))
}

fn main() -> ExitCode {
    let done = match Task::parse() {
        Task::Test {
            filter,
            skip_nothing,
        } => test(filter, skip_nothing),
        Task::Reproducers { arguments } => reproducers(&arguments),
        Task::Lint => lint(),
        Task::Docs => docs::check(),
        Task::Journal { check: true } => journal::check(),
        Task::Journal { check: false } => journal::write(),
        Task::Deny { checks } => deny(&checks),
        Task::Profiled => profiled::build().map(|binary| println!("{}", binary.display())),
        Task::Deb => deb::run(),
        Task::Bench { arguments } => bench::run(&arguments),
        Task::Mutants { names, sample } => mutants::run(&names, sample),
        Task::Seeds { count, offset } => mutants::seeds::run(count, offset),
    };
    done.inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
