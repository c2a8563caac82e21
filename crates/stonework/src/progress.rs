//! Shows the progress of a long command on standard error: as a bar on a terminal, and otherwise as
//! a line every few seconds.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use stonework_control::{Error, RefusalKind, Waiting};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LINE_INTERVAL: Duration = Duration::from_secs(5);
/// How long a command keeps waiting for an unreachable manager. The servers' work goes on without
/// the manager, so the command should outlast a restart.
const MANAGER_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Progress {
    bar: ProgressBar,
    printed_at: Instant,
}

impl Progress {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{bar:30} {percent:>3}% {elapsed:>3} {wide_msg}");
        let bar = ProgressBar::new(1000).with_style(style.expect("the template is valid"));
        Self {
            bar: bar.with_finish(ProgressFinish::AndClear),
            printed_at: Instant::now(),
        }
    }

    pub fn show(&mut self, permille: u16, message: &str) {
        self.bar.set_position(permille.into());
        self.bar.set_message(message.to_owned());
        if self.bar.is_hidden() && self.printed_at.elapsed() >= LINE_INTERVAL {
            self.printed_at = Instant::now();
            let _ = writeln!(io::stderr(), "{:>3}% {message}", permille / 10);
        }
    }
}

/// Calls `poll`, which queries the manager, until it returns an outcome.
pub fn follow<T>(poll: impl FnMut(&mut Progress) -> Result<Option<T>>) -> Result<T> {
    follow_on(&mut Progress::new(), poll)
}

/// The same, for one step of a command that has several.
pub fn follow_on<T>(
    progress: &mut Progress,
    mut poll: impl FnMut(&mut Progress) -> Result<Option<T>>,
) -> Result<T> {
    let mut answered_at = Instant::now();
    let mut waiting = None;
    loop {
        match poll(progress) {
            Ok(Some(outcome)) => return Ok(outcome),
            Ok(None) => (answered_at, waiting) = (Instant::now(), None),
            Err(error) => {
                let is_unreachable = error.downcast_ref().is_some_and(|it: &Error| {
                    matches!(it, Error::Unreachable { .. })
                        || it.refusal() == Some(RefusalKind::NotLeader)
                });
                if !is_unreachable || answered_at.elapsed() >= MANAGER_TIMEOUT {
                    return Err(error);
                }
                waiting.get_or_insert_with(|| Waiting::because(error));
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
