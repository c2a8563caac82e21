//! A dev cluster with exactly one group's worth of servers, and a guest that checks what it reads.

use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use stonework_control::{Size, SuspectView};
use stonework_dev::{Shape, VOLUME};
use stonework_lab_harness::nbd::{self, Request};
use stonework_lab_harness::{Disk, Fixture, Profile, Region, connect, eventually};
use stonework_map::Code;

pub const LAB: &str = env!("CARGO_BIN_EXE_stonework-lab");
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const BLOCK_LEN: usize = 4096;
const VOLUME_BYTES: u64 = 4 << 20;
const GUEST_BYTES: u64 = 32 * BLOCK_LEN as u64;

pub struct Lab {
    pub cluster: Fixture,
}

impl Lab {
    /// `settings` is TOML to add to each server's configuration.
    pub fn up(code: &str, settings: &str) -> Self {
        Self::with_spares(code, 0, settings)
    }

    /// The same with some more servers than one group needs.
    pub fn with_spares(code: &str, spares: u16, settings: &str) -> Self {
        let code: Code = code.parse().unwrap();
        let servers = Some(code.width() as u16 + spares);

        let mut cluster = Fixture::for_test(stonework_dev::binary_or(
            Path::new(LAB).with_file_name("stonework"),
        ));
        cluster
            .create(Shape {
                code: Some(code),
                servers,
                size: Some(Size(VOLUME_BYTES)),
                ..Shape::default()
            })
            .unwrap();
        cluster
            .configure_servers(|_| settings.parse().unwrap())
            .unwrap();
        cluster.up().unwrap();
        cluster.wait_healthy(TIMEOUT).unwrap();
        Self { cluster }
    }

    /// Runs `stonework-lab COMMAND --dir D ARGUMENTS`.
    pub fn try_run(&self, command: &str, arguments: &[&str]) -> Output {
        Command::new(LAB)
            .args([command, "--dir"])
            .arg(self.cluster.directory())
            .args(arguments)
            .output()
            .unwrap()
    }

    pub fn run(&self, command: &str, arguments: &[&str]) -> String {
        let output = self.try_run(command, arguments);
        assert!(
            output.status.success(),
            "{command} {arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn wait_ok(&self) {
        self.cluster.wait_healthy(TIMEOUT).unwrap();
    }

    pub fn suspects(&self) -> Vec<SuspectView> {
        self.cluster.admin().unwrap().status().unwrap().suspects
    }

    pub fn notes(&self) -> Vec<String> {
        self.cluster.admin().unwrap().status().unwrap().notes
    }

    /// What every node has logged.
    pub fn logs(&self) -> String {
        self.cluster
            .nodes()
            .iter()
            .map(|node| std::fs::read_to_string(&node.log).unwrap())
            .collect()
    }

    pub fn disk(&self) -> Disk {
        connect(self.cluster.gateways()[0].address, VOLUME, TIMEOUT).unwrap()
    }
}

/// The volume's only client. It works on the first 32 blocks, and rewrites the rest in bulk.
pub struct Guest {
    hot: Region,
    bulk: Region,
}

impl Guest {
    pub fn new() -> Self {
        Self {
            hot: Region::new(0..GUEST_BYTES),
            bulk: Region::new(GUEST_BYTES..VOLUME_BYTES),
        }
    }

    /// Makes a few small writes and reads each back at once. Then it writes more than the log
    /// holds, so that the gateway must store segments, and reads everything.
    pub fn work(&mut self, disk: &mut Disk) {
        for _ in 0..16 {
            let written = self.hot.step(disk, Profile::SmallWrites).unwrap();
            self.hot
                .send(
                    disk,
                    Request {
                        command: nbd::Command::Read,
                        ..written
                    },
                )
                .unwrap();
        }
        self.bulk.sweep(disk, nbd::Command::Write).unwrap();
        self.verify(disk);
    }

    pub fn verify(&mut self, disk: &mut Disk) {
        self.hot.check(disk);
        self.bulk.check(disk);
    }
}

#[track_caller]
pub fn wait_until(what: &str, done: impl FnMut() -> bool) {
    eventually(what, TIMEOUT, done);
}
