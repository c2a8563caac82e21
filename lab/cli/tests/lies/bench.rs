//! The lived-in benchmark, at a size at which its figures mean nothing.

use std::process::Command;

use serde_json::Value;
use stonework_lab_harness::output_without_panics;

use crate::harness::LAB;

/// Runs the benchmark, and returns its table and the results of its first column.
fn bench(options: &str) -> (String, Value) {
    let scratch = tempfile::TempDir::with_prefix("stonework-bench-").unwrap();
    let json = scratch.path().join("report.json");
    let mut command = Command::new(LAB);
    command
        .arg("bench")
        .args(options.split(' '))
        .arg("--scratch")
        .arg(scratch.path())
        .arg("--json")
        .arg(&json);

    let output = output_without_panics(&mut command);
    let errors = String::from_utf8_lossy(&output.stderr);
    let is_full = |it: &str| it.contains("cannot be filled") && it.ends_with("error 28");
    assert!(
        !errors.lines().any(is_full),
        "the first fill gets ENOSPC\n{errors}"
    );
    assert!(output.status.success(), "{errors}");
    assert!(!scratch.path().join("stonework-bench").exists());

    let report: Value = serde_json::from_slice(&std::fs::read(json).unwrap()).unwrap();
    (
        String::from_utf8(output.stdout).unwrap(),
        report["columns"][0]["results"].clone(),
    )
}

#[test]
fn the_benchmark_measures_its_rows_on_an_aged_cluster_and_leaves_nothing_behind() {
    let (table, results) = bench("--data 64M --fill 30 --duration 0.5 --rate 200");

    assert!(
        table.starts_with("REDUCED, not lived-in") && table.contains("| write errors | 0 |"),
        "{table}"
    );
    for line in [
        "4K writes/s",
        "aged/fresh",
        "read p99.9 ms",
        "peak files/data",
        "start s",
    ] {
        assert!(table.contains(line), "{table}");
    }
    assert!(
        results["age_passes"].as_f64().unwrap() > 0.99
            && results["peak_space"].as_f64().unwrap() > 1.5
    );
}

#[test]
fn the_benchmark_times_guests_beside_a_staller_a_death_loud_volumes_and_takeovers() {
    let rows = "highest-rate,staller,pauses,quiet";
    let options = format!("--data 128M --fill 20 --age 0 --duration 0.5 --rate 400 --rows {rows}");
    let (table, _) = bench(&options);

    for line in [
        "highest rate in bounds",
        "with a staller",
        "takeover ms",
        "death: longest read ms",
        "quiet: read p99 ms",
    ] {
        assert!(table.contains(line), "{table}");
    }
}

#[test]
fn the_benchmark_puts_a_providers_load_and_a_trace_on_large_volumes_and_on_the_floor() {
    let trace = tempfile::NamedTempFile::new().unwrap();
    let lines = "version,time,op,size,lbn\n1,1,2a,4096,63\n1,2,2a,65536,9000063\n1,3,28,8192,63\n";
    std::fs::write(&trace, lines).unwrap();
    let options = format!(
        "--subject stonework,nbdkit --volumes 2 --data 64M --fill 20 --age 0 --duration 0.5 --rate 400 \
         --provider-rate 400 --samples 100 --rows main,provider,one-volume --trace {}",
        trace.path().display()
    );
    let (table, results) = bench(&options);

    for line in [
        "main I/Os/s",
        "provider I/Os/s",
        "32K writes MB/s",
        "trace I/Os/s",
    ] {
        let line = table.lines().find(|it| it.contains(line));
        assert!(line.is_some_and(|it| !it.contains("| - |")), "{table}");
    }
    assert_eq!(results["trace"]["write"]["count"], 2);
    assert_eq!(results["trace"]["read"]["count"], 1);
    assert!(results["main-threads"]["running"]["worker"].as_f64() > Some(0.0));
}

#[test]
fn overwriting_a_nearly_full_cluster_flat_out_never_fails_and_keeps_within_its_capacity() {
    overwrite_a_nearly_full_cluster("1G", 80);
}

/// The data and the fixed charge of 6 MiB for each of the sixteen volumes take four fifths together.
#[test]
fn nor_does_it_fail_on_small_disks() {
    overwrite_a_nearly_full_cluster("256M", 80 * 256 / (256 + 16 * 6));
}

fn overwrite_a_nearly_full_cluster(data: &str, fill: u32) {
    let options = format!("--data {data} --fill {fill} --age 0 --rows overwrite --duration 5");
    let (table, results) = bench(&options);

    assert_eq!(results["write_errors"], 0, "{table}");
    // At a fill of 80%, the capacity is 2.11 times the data.
    let capacity = 2.12 * 80.0 / f64::from(fill);
    assert!(
        results["peak_space"].as_f64().unwrap() < capacity,
        "{table}"
    );
}
