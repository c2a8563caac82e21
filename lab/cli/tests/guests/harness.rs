//! A dev cluster with two gateways, a lying server, and a volume that Linux boots from.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use stonework_control::VolumeView;
use stonework_dev::Shape;
use stonework_lab_harness::{Fixture, eventually};
use stonework_map::Code;

use crate::qemu::Qemu;

const LAB: &str = env!("CARGO_BIN_EXE_stonework-lab");
pub const VOLUME: &str = "linux";
/// It only turns a hang into a failure. The guest is emulated, on a machine that may be small and
/// busy.
pub const TIMEOUT: Duration = Duration::from_secs(300);

fn product() -> PathBuf {
    stonework_dev::binary_or(Path::new(LAB).with_file_name("stonework"))
}

pub struct Site {
    pub cluster: Fixture,
}

impl Site {
    /// The volume is attached to the first gateway.
    pub fn up() -> Self {
        Self::with_init("root-init")
    }

    /// The same, with another of the scripts in `image` for the guest to run.
    pub fn with_init(init: &str) -> Self {
        Self::with(Code::default(), 2, init)
    }

    /// The same, on the servers of one group of this code, and with so many gateways.
    pub fn with(code: Code, gateways: u16, init: &str) -> Self {
        let site = Self::empty(code, gateways);
        site.run(&format!(r#""$MAKE_IMAGE" "$PARTS" disk.img {init}"#));
        site.run(&format!(
            "stonework volume import {VOLUME} disk.img --create --code {code} && rm disk.img"
        ));
        site.run(&format!(
            "stonework volume attach {VOLUME} --node gateway-0"
        ));
        site
    }

    /// The same, with no volume for a guest.
    pub fn empty(code: Code, gateways: u16) -> Self {
        let mut cluster = Fixture::for_test(product());
        cluster
            .create(Shape {
                code: Some(code),
                servers: Some(code.width() as u16),
                gateways: Some(gateways),
                ..Shape::default()
            })
            .unwrap();
        cluster.up().unwrap();
        Self { cluster }
    }

    /// A line of shell, to be run as the admin.
    pub fn shell(&self, line: &str) -> Command {
        let [product, lab] = [product(), LAB.into()].map(|binary| binary.with_file_name(""));
        let path = std::env::var("PATH").unwrap();
        let mut shell = Command::new("sh");
        shell
            .args(["-ec", line])
            .current_dir(self.cluster.path("."))
            .env("STONEWORK_CONFIG", self.cluster.admin_config());
        shell
            .env(
                "PATH",
                format!(
                    "{}:{}:{path}:/usr/sbin:/sbin",
                    product.display(),
                    lab.display()
                ),
            )
            .env("LC_ALL", "C");
        shell.env(
            "MAKE_IMAGE",
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guests/image/make"),
        );
        shell.env(
            "SCRIPTS",
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guests/scripts"),
        );
        shell.env(
            "PARTS",
            concat!(env!("CARGO_TARGET_TMPDIR"), "/guest-system"),
        );
        shell
    }

    /// Runs such a line, and returns what it printed.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        let output = self.shell(line).output().unwrap();
        let [printed, error_text] =
            [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        assert!(
            output.status.success(),
            "`{line}` ended with {}:\n{printed}{error_text}",
            output.status
        );
        printed.into()
    }

    pub fn lie(&self, server: &str, mode: &str) {
        self.run(&format!("stonework-lab lie --dir cluster {server} {mode}"));
    }

    pub fn wait_ok(&self) {
        self.cluster.wait_healthy(TIMEOUT).unwrap();
    }

    pub fn gateway(&self, index: usize) -> SocketAddr {
        self.cluster.gateways()[index].address
    }

    /// What opens the volume's attachment to a gateway.
    pub fn export_name(&self, gateway: usize) -> String {
        let uri = self
            .cluster
            .attachment_uri(VOLUME, &format!("gateway-{gateway}"))
            .unwrap();
        uri.rsplit('/').next().unwrap().into()
    }

    pub fn volume(&self) -> VolumeView {
        self.cluster.admin().unwrap().show_volume(VOLUME).unwrap()
    }

    /// Shuts the guest down, and checks its file system and every file from outside.
    pub fn check(&self, guest: Qemu) {
        self.check_files(VOLUME, &guest.shut_down());
    }

    /// The same, for a guest that has printed these checksums and has ended.
    pub fn check_files(&self, volume: &str, sums: &[String]) {
        assert!(sums.len() >= 6, "{sums:?}");
        self.run(&format!(
            "stonework volume detach {volume} && stonework volume export {volume} disk.img"
        ));
        let root = "'disk.img?offset=33554432'";
        let report = self.run(&format!("e2fsck -fn {root}"));
        assert!(
            !report.contains("? no") && !report.contains("skipping journal recovery"),
            "{report}"
        );
        let found = self.run(&format!(
            "debugfs -R 'rdump data .' {root} >&2 && cd data && md5sum *"
        ));
        assert_eq!(found.lines().collect::<Vec<_>>(), sums);
    }
}

/// Says so if it is true, past the capture of a test's output.
pub fn lacks_root() -> bool {
    let lacks = !rustix::process::geteuid().is_root();
    if lacks {
        let test = std::thread::current();
        let name = test.name().unwrap();
        let _ = writeln!(std::io::stderr(), "SKIPPED {name}: it needs root");
    }
    lacks
}

#[track_caller]
pub fn wait_until(what: &str, done: impl FnMut() -> bool) {
    eventually(what, TIMEOUT, done);
}
