//! The benchmark against nbdkit: it accepts an honest server, and catches a dishonest or a stalling
//! one.

use std::process::{Child, Command};
use std::time::Duration;

use clap::Parser;
use stonework_lab::nbd_load::{Arguments, Report, measure};
use stonework_lab_harness::{Generator, Options, Pace, Pattern, Step, Until, eventually};

struct Nbdkit {
    child: Child,
    uri: String,
    _directory: tempfile::TempDir,
}

impl Nbdkit {
    fn start(arguments: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (socket, ready) = (
            directory.path().join("socket"),
            directory.path().join("pid"),
        );
        let mut command = Command::new("nbdkit");
        command
            .arg("--foreground")
            .arg("--unix")
            .arg(&socket)
            .arg("--pidfile")
            .arg(&ready)
            .args(arguments.split(' '));
        let child = command.spawn().expect("nbdkit is installed");
        let server = Self {
            child,
            uri: format!("nbd+unix:///?socket={}", socket.display()),
            _directory: directory,
        };
        eventually("nbdkit has started", Duration::from_secs(60), || {
            ready.exists()
        });
        server
    }

    fn bench(&self, arguments: &str) -> anyhow::Result<Report> {
        let line = format!(
            "bench {} --pids {} --duration 0.5 --warm-up 0 {arguments}",
            self.uri,
            self.child.id()
        );
        measure(&Arguments::parse_from(line.split(' ')))
    }
}

impl Drop for Nbdkit {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[test]
fn an_honest_server_passes_every_pattern() {
    let server = Nbdkit::start("--filter=noparallel memory 16M serialize=all-requests");
    for load in [
        "--rate 1000",
        "--depth 8 --connections 3",
        "--depth 4 --pattern randread --passes 0",
    ] {
        let step = &server.bench(load).unwrap().steps[0];
        assert!(
            step.read.count > 0 && step.ios_per_cpu_second.unwrap() > 0.0,
            "{step}"
        );
    }
}

#[test]
fn a_server_that_drops_writes_or_invents_data_voids_the_run() {
    for (server, load, error_text) in [
        ("null 16M", "--depth 1", "has lost write"),
        (
            "random 16M",
            "--depth 1 --pattern read --passes 0",
            "nobody wrote",
        ),
    ] {
        let error = format!("{:#}", Nbdkit::start(server).bench(load).unwrap_err());
        assert!(
            error.contains("WRONG ANSWER") && error.contains(error_text),
            "{error}"
        );
    }
}

#[test]
fn an_open_loop_charges_a_slow_server_for_its_queue() {
    let server = Nbdkit::start("--threads 1 --filter=delay memory 16M delay-read=10ms");
    let report = server
        .bench("--pattern randread --rate 300 --passes 0 --no-read-back")
        .unwrap();
    assert!(
        report.best.is_none() && report.steps[0].read.p50_us > 100_000.0,
        "{}",
        report.steps[0]
    );
}

#[test]
fn failed_writes_end_a_step_unless_they_are_to_be_counted() {
    // nbdkit may abort when a client hangs up with requests in flight, so each client has its own.
    let [first, second] =
        ["--filter=error memory 8M error=ENOSPC error-pwrite-rate=50%"; 2].map(Nbdkit::start);
    let connect = |server: &Nbdkit| {
        Generator::connect(
            &[server.uri.parse().unwrap()],
            Vec::new(),
            Options::default(),
        )
        .unwrap()
    };
    let sweep = |pattern| Step {
        pattern,
        size_bytes: 64 << 10,
        pace: Pace::Closed(4),
        until: Until::Passes(1),
    };
    assert!(connect(&first).run(sweep(Pattern::Write)).is_err());

    let mut generator = connect(&second);
    generator.count_write_errors();
    let measured = generator.run(sweep(Pattern::Write)).unwrap();

    assert!(measured.write_errors > 0);
    assert_eq!(measured.write_errors + measured.write.count, 128);
    generator.run(sweep(Pattern::Read)).unwrap();
}
