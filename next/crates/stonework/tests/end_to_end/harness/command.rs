//! Running programs, and judging how they ended.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;

use super::TIMEOUT;

/// The command under test: this package's, unless `STONEWORK_BINARY` names another.
pub fn binary() -> &'static str {
    static PATH: LazyLock<PathBuf> =
        LazyLock::new(|| stonework_dev::binary_or(env!("CARGO_BIN_EXE_stonework")));
    PATH.to_str().unwrap()
}

/// A program that is ended if it hangs.
pub fn tool(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("timeout");
    command
        .arg("--kill-after=10")
        .arg((2 * TIMEOUT).as_secs().to_string())
        .arg(program);
    command.stdin(Stdio::null()).env_remove("STONEWORK_CONFIG");
    command
}

/// The command under test, with these arguments.
pub fn stonework(words: &str) -> Command {
    let mut command = tool(binary());
    command.args(words.split_whitespace());
    command
}

/// Ways to run a command to its end.
pub trait Run {
    /// Returns what it printed.
    fn succeeds(&mut self) -> String;

    /// Expects an orderly failure whose message holds `words`. Returns the message.
    fn fails_with(&mut self, words: &str) -> String;

    /// Returns what it printed, parsed.
    #[track_caller]
    fn json(&mut self) -> serde_json::Value {
        serde_json::from_str(&self.succeeds()).unwrap()
    }
}

impl Run for Command {
    #[track_caller]
    fn succeeds(&mut self) -> String {
        let output = self.output().unwrap();
        let (printed, error_text) = (
            String::from_utf8_lossy(&output.stdout),
            String::from_utf8_lossy(&output.stderr),
        );
        assert!(
            output.status.success(),
            "{self:?} ended with {}:\n{printed}{error_text}",
            output.status
        );
        printed.into()
    }

    #[track_caller]
    fn fails_with(&mut self, words: &str) -> String {
        let output = self.output().unwrap();
        let error_text =
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(
            matches!(output.status.code(), Some(1 | 2)),
            "{self:?} ended with {}:\n{error_text}",
            output.status
        );
        assert!(
            error_text.contains(words),
            "{self:?} did not say {words:?}:\n{error_text}"
        );
        error_text
    }
}

/// A [`tool`] that runs beside the test, and ends with it.
pub struct Background(pub Child);

impl Background {
    /// Sends a signal, such as `TERM`, and waits for the end.
    pub fn end_with(&mut self, signal: &str) -> ExitStatus {
        if self.0.try_wait().unwrap().is_none() {
            tool("sh")
                .arg("-c")
                .arg(format!("kill -{signal} {}", self.0.id()))
                .succeeds();
        }
        self.0.wait().unwrap()
    }

    /// Sends SIGKILL to the program itself, since `timeout` could not pass that on.
    pub fn kill(&mut self) {
        let script = format!("kill -KILL $(cat /proc/{0}/task/{0}/children)", self.0.id());
        tool("sh").args(["-c", &script]).succeeds();
        self.0.wait().unwrap();
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.end_with("TERM");
    }
}
