//! Runs the stages of `cargo xtask test`, and ends with what has failed.
//!
//! A run prints thousands of lines, and a CI service may show only the last. So every stage of tests
//! runs, whatever became of those before it, and each failure is repeated at the very end.

use std::fs::File;
use std::io::Read;
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;

/// How many lines are repeated of one Rust test's panics, and of a stage that names no failure.
const MAX_LINES: usize = 30;

/// The lab's scripts end with a list of their failures, each of which begins like this.
const FAILURE_PREFIX: &str = "FAILED: ";

#[derive(Default)]
pub struct Stages {
    /// A line for each stage, with its outcome and duration.
    outcomes: Vec<String>,
    failures: Vec<String>,
}

impl Stages {
    /// Runs a stage that later ones depend on.
    pub fn time<T>(&mut self, name: &str, stage: impl FnOnce() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        let result = stage();
        let word = if result.is_ok() { "ok" } else { "FAILED" };
        let outcome = format!("stage {name} ... {word} ({} s)", began.elapsed().as_secs());
        eprintln!("{outcome}");
        self.outcomes.push(outcome);
        result
    }

    /// Runs a stage of tests, and keeps its failure for [`Self::finish`].
    pub fn test(&mut self, name: &str, command: &mut Command) {
        self.join(name, Running::start(command));
    }

    /// The same, for a stage that was started earlier. Only the wait for it is timed.
    pub fn join(&mut self, name: &str, running: Result<Running>) {
        let result = self.time(name, || {
            let mut running = running?;
            let (status, output) = running.follow()?;
            // A test that is expected to fail could hide the panic of a node.
            let panics = stonework_crash::check_reports(running.crashes.path());
            if !status.success() {
                let panics = panics.err().map(|error| format!("\n{error}"));
                let failures = failures_in(&output) + &panics.unwrap_or_default();
                bail!("{status}\n{failures}");
            }
            Ok(panics?)
        });
        if let Err(error) = result {
            self.failures.push(format!("stage {name}: {error:#}"));
        }
    }

    pub fn finish(self) -> Result<()> {
        eprintln!("\n{}\n", self.outcomes.join("\n"));
        ensure!(self.failures.is_empty(), "{}", self.failures.join("\n\n"));
        Ok(())
    }
}

/// A command whose output passes through a file, because a pipe would not end while any process that a
/// test has left behind still runs.
pub struct Running {
    child: Child,
    unshown: File,
    /// Where the processes beneath the command report their panics.
    crashes: TempDir,
}

impl Running {
    pub fn start(command: &mut Command) -> Result<Self> {
        let log = tempfile::NamedTempFile::new()?;
        let unshown = File::open(&log)?;
        let line = crate::announce(command);
        let crashes = TempDir::new()?;
        let child = command
            .env(stonework_crash::DIRECTORY_VARIABLE, crashes.path())
            .stdout(log.as_file().try_clone()?)
            .stderr(log.as_file().try_clone()?)
            .spawn()
            .with_context(|| format!("cannot run `{line}`"))?;
        Ok(Self {
            child,
            unshown,
            crashes,
        })
    }

    /// Shows the output as it comes, and also returns it.
    fn follow(&mut self) -> Result<(ExitStatus, String)> {
        let mut output = Vec::new();
        loop {
            let status = self.child.try_wait()?;
            let shown = output.len();
            self.unshown.read_to_end(&mut output)?;
            print!("{}", String::from_utf8_lossy(&output[shown..]));
            if let Some(status) = status {
                return Ok((status, String::from_utf8_lossy(&output).into()));
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
    }
}

/// The names and messages of the failures in a stage's output, or else the output's end.
fn failures_in(output: &str) -> String {
    let lines = Vec::from_iter(output.lines().filter(|line| !line.is_empty()));
    let of_cargo = cargo_failures(&lines);
    if !of_cargo.is_empty() {
        return of_cargo.join("\n");
    }
    let list = lines.iter().position(|it| it.starts_with(FAILURE_PREFIX));
    lines[list.unwrap_or(lines.len().saturating_sub(MAX_LINES))..].join("\n")
}

fn cargo_failures(lines: &[&str]) -> Vec<String> {
    let mut failures = Vec::new();
    for (index, line) in lines.iter().enumerate() {
        let test = (line.strip_prefix("---- ")).and_then(|it| it.strip_suffix(" stdout ----"));
        if let Some(test) = test {
            let message = message_of_test(&lines[index + 1..]).join("\n    ");
            failures.push(format!("{FAILURE_PREFIX}{test}\n    {message}"));
        } else if line.contains("process didn't exit successfully") {
            // A test program that crashes lists no failures.
            failures.push(lines[index.saturating_sub(MAX_LINES)..=index].join("\n"));
        }
    }
    failures
}

/// What a test has printed from its first panic on, without backtraces and its nodes' logs.
fn message_of_test<'a>(rest: &[&'a str]) -> Vec<&'a str> {
    let is_own = |line: &&str| *line != "failures:" && !line.ends_with(" stdout ----");
    let own = Vec::from_iter(rest.iter().copied().take_while(is_own));
    let panic = own.iter().position(|line| line.contains("panicked at"));
    let mut is_in_backtrace = false;
    own.into_iter()
        .skip(panic.unwrap_or(0))
        .take_while(|line| !line.starts_with("---- "))
        .filter(|line| {
            let is_left_out = is_in_backtrace || *line == "stack backtrace:";
            let is_last_note = line.contains("RUST_BACKTRACE");
            is_in_backtrace = is_left_out && !is_last_note;
            !is_left_out && !is_last_note
        })
        .take(MAX_LINES)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rust_test_is_named_with_its_panic_and_without_its_nodes_logs() {
        let output = "\
failures:

---- rot::heals stdout ----
chatter
thread 'rot::heals' panicked at rot.rs:1:1:
error: no such volume
stack backtrace:
   0: rot::heals
note: run with `RUST_BACKTRACE=full`
---- server-0 (pid None) ----
INFO listening

---- rot::counts stdout ----
thread 'rot::counts' panicked at rot.rs:2:1:
1 != 2

failures:
    rot::heals
test later ... ok";
        let expected = "\
FAILED: rot::heals
    thread 'rot::heals' panicked at rot.rs:1:1:
    error: no such volume
FAILED: rot::counts
    thread 'rot::counts' panicked at rot.rs:2:1:
    1 != 2";
        assert_eq!(failures_in(output), expected);
    }

    #[test]
    fn a_crashed_test_program_is_named_however_many_tests_follow() {
        let crash = "thread 'deep' has overflowed its stack\n  process didn't exit successfully: x";
        let output = format!("{crash}\n{}", "test later ... ok\n".repeat(100));
        assert_eq!(failures_in(&output), crash);
    }

    #[test]
    fn a_panic_fails_a_stage_whose_tests_have_all_passed() {
        let mut stages = Stages::default();
        let script = "echo a node > $STONEWORK_CRASH_DIR/report";
        stages.test("tests", Command::new("sh").args(["-c", script]));
        assert_eq!(
            stages.finish().unwrap_err().to_string(),
            "stage tests: a process has panicked:\na node\n"
        );
    }

    #[test]
    fn stages_run_after_a_failure_and_every_failure_comes_last() {
        let mut stages = Stages::default();
        for (name, script) in [
            ("listed", "echo chatter; echo 'FAILED: a case' >&2; exit 1"),
            ("unlisted", "echo a crash; exit 2"),
            ("good", "true"),
        ] {
            stages.test(name, Command::new("sh").args(["-c", script]));
        }
        assert_eq!(
            stages.finish().unwrap_err().to_string(),
            "stage listed: exit status: 1\nFAILED: a case\n\nstage unlisted: exit status: 2\na crash"
        );
    }
}
