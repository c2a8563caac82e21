//! Running the host's programs.

use std::process::Command;

use tonic::Status;

use crate::Result;

/// Returns what the program prints.
pub(crate) fn run(command: &mut Command) -> Result<String> {
    run_allowing(command, &[0])
}

/// The same, for a program that has several exit statuses which are no failure.
pub(crate) fn run_allowing(command: &mut Command, statuses: &[i32]) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().map_err(|error| {
        Status::internal(format!(
            "cannot run {program}: {error}; hint: install it on this host"
        ))
    })?;

    let [printed, complaint] =
        [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    match output
        .status
        .code()
        .is_some_and(|it| statuses.contains(&it))
    {
        true => Ok(printed.trim().into()),
        false => Err(Status::internal(format!(
            "{program} failed ({}): {} {}",
            output.status,
            complaint.trim(),
            printed.trim()
        ))),
    }
}
