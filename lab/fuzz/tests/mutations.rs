//! Each target, on a fixed number of mutated seeds and on every input that once found a bug.

use std::path::Path;

fn survives(name: &str, mutations: usize) {
    let target = stonework_lab_fuzz::named(name);
    let regressions = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("regressions")
        .join(target.name);
    for entry in std::fs::read_dir(regressions).into_iter().flatten() {
        (target.run)(&std::fs::read(entry.unwrap().path()).unwrap());
    }
    target
        .inputs(mutations)
        .for_each(|input| (target.run)(&input));
}

#[test]
fn wire() {
    survives("wire", 100_000);
}

#[test]
fn control() {
    survives("control", 100_000);
}

#[test]
fn seals() {
    survives("seals", 20_000);
}

#[test]
fn entry() {
    survives("entry", 20_000);
}

#[test]
fn catalog() {
    survives("catalog", 20_000);
}

#[test]
fn index() {
    survives("index", 20_000);
}

#[test]
fn journal() {
    survives("journal", 100_000);
}

#[test]
fn records() {
    survives("records", 3_000);
}

#[test]
fn frames() {
    survives("frames", 10_000);
}

#[test]
fn nbd() {
    survives("nbd", 100_000);
}

#[test]
fn tls() {
    survives("tls", 3_000);
}

#[test]
fn probe() {
    survives("probe", 100_000);
}

#[test]
fn backup() {
    survives("backup", 20_000);
}

#[test]
fn rbd_diff() {
    survives("rbd_diff", 100_000);
}

#[test]
fn live() {
    survives("live", 100);
}

#[test]
fn manager() {
    survives("manager", 100);
}
