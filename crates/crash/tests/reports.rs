//! The test runs itself again, as the process that panics.

use std::process::Command;

use stonework_crash::{DIRECTORY_VARIABLE, check_reports, report_panics};

const IS_CHILD: &str = "IS_THE_CHILD_THAT_PANICS";

#[test]
fn a_panic_is_reported_though_the_process_survives_it() {
    if std::env::var_os(IS_CHILD).is_some() {
        report_panics();
        let thread = std::thread::spawn(|| panic!("on purpose"));
        return assert!(thread.join().is_err());
    }
    let directory = tempfile::tempdir().unwrap();
    check_reports(directory.path()).unwrap();

    let program = std::env::current_exe().unwrap();
    let mut child = Command::new(&program);
    child.env(IS_CHILD, "1");
    child.env(DIRECTORY_VARIABLE, directory.path());
    assert!(child.output().unwrap().status.success());

    let text = check_reports(directory.path()).unwrap_err().to_string();
    let culprit = format!("`{}` panicked at {}", program.display(), file!());
    assert!(text.contains(&culprit), "{text}");
    assert!(text.ends_with("on purpose\n"), "{text}");
}
