//! A real manager under more commits than it can take, which is killed meanwhile.

use std::process::Command;

use stonework_lab_harness::output_without_panics;

/// The command fails if a host finds a commit missing, or the cluster does not come to be ok.
#[test]
fn a_busy_manager_that_is_killed_loses_no_commit() {
    let arguments = "commits --servers 36 --hosts 150 --volumes-each 2 --rate 20000 --seconds 2";
    let mut command = Command::new(env!("CARGO_BIN_EXE_stonework-lab"));
    let output = output_without_panics(command.args(arguments.split(' ')));
    assert!(output.status.success(), "{output:?}");
}
