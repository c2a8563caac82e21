//! How commands print tables, JSON and errors.

use std::fmt;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;
use stonework_control::{Error, Failure, Refusal};

/// The exit status of a command that was refused because what it asks for is true already.
const DONE_ALREADY: u8 = 3;

static IS_STDOUT_USED: AtomicBool = AtomicBool::new(false);
static WRITE_ERROR: OnceLock<io::Error> = OnceLock::new();

/// Like `println!`, but a command must not stop half way through its work because it cannot print.
/// So [`finish`] reports a failed write.
macro_rules! say {
    ($($argument:tt)*) => {
        $crate::output::write_line(format_args!($($argument)*))
    };
}
pub(crate) use say;

pub fn write_line(line: fmt::Arguments) {
    claim_stdout();
    note_write(writeln!(io::stdout(), "{line}"));
}

/// A closed pipe is no failure: its reader, such as `head`, has all that it wants.
pub fn note_write(result: io::Result<()>) {
    if let Err(error) = result
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        let _ = WRITE_ERROR.set(error);
    }
}

/// Keeps an error's JSON out of the standard output, which has other contents.
pub fn claim_stdout() {
    IS_STDOUT_USED.store(true, Ordering::Relaxed);
}

pub fn json(value: &impl Serialize) -> anyhow::Result<()> {
    say!("{}", serde_json::to_string_pretty(value)?);
    Ok(())
}

/// Prints rows under their headings, in columns as wide as their widest cell.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let rows: Vec<_> = [headings.map(String::from)]
        .into_iter()
        .chain(rows)
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    for row in rows {
        let line: String = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect();
        say!("{}", line.trim_end());
    }
}

/// Says how the command has ended, and returns its exit status.
pub fn finish(outcome: anyhow::Result<()>) -> ExitCode {
    let error = match (outcome, WRITE_ERROR.get()) {
        (Ok(()), None) => return ExitCode::SUCCESS,
        (Err(error), _) => error,
        (Ok(()), Some(error)) => anyhow::anyhow!(
            "cannot write to the standard output: {error}\n\
             hint: the command has done its work, and only its output is lost"
        ),
    };
    self::error(&error);

    let failure = classify(&error);
    json_failure(&failure);
    ExitCode::from(if failure.done_already {
        DONE_ALREADY
    } else {
        1
    })
}

/// Under `--json`, prints the failure, unless a result has been printed. It reads the arguments
/// itself, since the failure may be that they cannot be parsed.
pub fn json_failure(failure: &Failure) {
    if std::env::args_os().any(|it| it == "--json") && !IS_STDOUT_USED.load(Ordering::Relaxed) {
        let _ = json(&serde_json::json!({ "error": failure }));
    }
}

/// A time since 1970. No later date can be printed than one in the year 9999.
pub fn date(seconds: u64) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds.min(253_402_300_799));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// An error has the code of the refusal or the failed call that is among its causes.
fn classify(error: &anyhow::Error) -> Failure {
    let cause = error.chain().find_map(|cause| {
        let refused = cause.downcast_ref::<Refusal>().cloned().map(Error::from);
        refused.as_ref().or(cause.downcast_ref()).map(Failure::from)
    });
    let Failure { message, hint, .. } = Failure::new("", &describe(error));
    Failure {
        message,
        hint,
        ..cause.unwrap_or_else(|| Failure::new("failed", ""))
    }
}

/// Prints an error with its causes, followed by any hints on what to do.
pub fn error(error: &anyhow::Error) {
    let _ = writeln!(io::stderr(), "error: {}", describe(error));
}

pub fn describe(error: &anyhow::Error) -> String {
    let mut causes = Vec::<String>::new();
    let mut hints = String::new();
    for cause in error.chain() {
        let text = cause.to_string();
        let (what, hint) = text.split_at(text.find("\nhint: ").unwrap_or(text.len()));
        // Some errors quote their source as well as returning it.
        if !causes
            .iter()
            .any(|earlier| earlier.contains(what.trim_end()))
        {
            causes.push(what.trim_end().into());
            hints += hint;
        }
    }
    format!("{}{hints}", causes.join(": "))
}

#[cfg(test)]
mod tests {
    #[test]
    fn hints_come_after_every_cause() {
        let error = anyhow::anyhow!("no such file").context("cannot start\nhint: check the path");
        assert_eq!(
            super::describe(&error),
            "cannot start: no such file\nhint: check the path"
        );
    }
}
