//! Crash reports: a file for each panic, in the directory that `STONEWORK_CRASH_DIR` names.
//!
//! A cluster is built to tolerate a node's crash, and a supervisor starts the node again. So a panic
//! is easily missed, both by an operator and by a test, whose node may log to anywhere or to nowhere.
//! Every process inherits the variable, so whoever sets it hears of every panic beneath it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::panic::{self, PanicHookInfo};
use std::path::Path;
use std::time::UNIX_EPOCH;

/// The environment variable that names the directory.
pub const DIRECTORY_VARIABLE: &str = "STONEWORK_CRASH_DIR";

/// From now on, each panic of this process leaves a report, even one that the process survives.
pub fn report_panics() {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).filter(|it| !it.is_empty()) else {
        return;
    };
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let written = write_report(directory.as_ref(), panic);
        print(panic);
        if let Err(error) = written {
            let directory = directory.display();
            let _ = writeln!(io::stderr(), "no crash report in {directory}: {error}");
        }
    }));
}

fn write_report(directory: &Path, panic: &PanicHookInfo) -> io::Result<()> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let path = directory.join(format!("{now}-{}.txt", std::process::id()));
    let command = Vec::from_iter(std::env::args_os()).join(" ".as_ref());

    // A command line may hold a token, so only the owner may read the report.
    let mut file = (File::options().append(true).create(true).mode(0o600)).open(path)?;
    file.write_all(format!("`{}` {panic}\n", command.display()).as_bytes())
}

/// Fails with the text of the reports in `directory`, if there is any report.
pub fn check_reports(directory: &Path) -> io::Result<()> {
    let reports = fs::read_dir(directory)?.map(|entry| fs::read_to_string(entry?.path()));
    let reports = reports.collect::<io::Result<Vec<_>>>()?;
    if reports.is_empty() {
        return Ok(());
    }
    let text = format!("a process has panicked:\n{}", reports.concat());
    Err(io::Error::other(text))
}
