//! `stonework-lab demo`.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use crate::harness::LAB;

fn demo(scratch: &Path, pause: &str) -> Command {
    let mut command = Command::new(LAB);
    command
        .args(["demo", "--pause", pause])
        .env("TMPDIR", scratch);
    command
}

/// The processes that were started with a file under `scratch`.
fn processes_in(scratch: &Path) -> usize {
    let commands = Path::new("/proc")
        .read_dir()
        .unwrap()
        .flatten()
        .map(|process| process.path().join("cmdline"));
    let commands = commands.filter_map(|file| std::fs::read_to_string(file).ok());
    commands
        .filter(|command| command.contains(scratch.to_str().unwrap()))
        .count()
}

fn assert_nothing_is_left(scratch: &Path) {
    assert_eq!(
        (processes_in(scratch), scratch.read_dir().unwrap().count()),
        (0, 0)
    );
}

#[test]
fn the_demo_tells_its_story_and_leaves_nothing() {
    let scratch = tempfile::tempdir().unwrap();
    let output = demo(scratch.path(), "0").output().unwrap();
    let story = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success(),
        "{story}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let liar = story
        .split_once("3. ")
        .unwrap()
        .1
        .split_once(" begins to lie")
        .unwrap()
        .0;
    let lines = [
        "right, while it lies",
        &format!("✓ {liar} "),
        "the health is ok",
        "3 of the 8 servers gone",
    ];
    let places = lines.map(|line| story.find(line));
    assert!(places[0].is_some() && places.is_sorted(), "{story}");
    assert_nothing_is_left(scratch.path());
}

#[test]
fn ctrl_c_ends_the_demo_and_leaves_nothing() {
    let scratch = tempfile::tempdir().unwrap();
    let mut running = demo(scratch.path(), "600")
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut story = BufReader::new(running.stdout.take().unwrap()).lines();
    assert!(story.any(|line| line.unwrap().contains("It has written")));
    let before = processes_in(scratch.path());
    Command::new("sh")
        .arg("-c")
        .arg(format!("kill -INT {}", running.id()))
        .status()
        .unwrap();
    let output = running.wait_with_output().unwrap();
    assert!(
        before > 10 && String::from_utf8_lossy(&output.stderr).contains("interrupted"),
        "{before}: {output:?}"
    );
    assert_nothing_is_left(scratch.path());
}
