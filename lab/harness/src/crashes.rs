//! Hears of the panics of the processes that a test starts through another command.

use std::process::{Command, Output};

use stonework_crash::{DIRECTORY_VARIABLE, check_reports};

/// Runs a command to its end. It fails the test if the command has panicked, or any process beneath
/// it. That comes before the test's own assertions, so an expected failure cannot hide the panic.
#[track_caller]
pub fn output_without_panics(command: &mut Command) -> Output {
    let reports = tempfile::tempdir().unwrap();
    let output = command.env(DIRECTORY_VARIABLE, reports.path()).output();
    if let Err(error) = check_reports(reports.path()) {
        panic!("{error}");
    }
    output.unwrap()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "a process has panicked:\na node")]
    fn a_report_fails_the_test_though_the_command_succeeds() {
        let script = format!("echo a node > ${DIRECTORY_VARIABLE}/report");
        output_without_panics(Command::new("sh").args(["-c", &script]));
    }
}
