//! The programs that the development tasks run, and the Debian packages that hold them.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

/// A program or the whole path of another file, and its package.
type Program = (&'static str, &'static str);

/// None of these packages starts a service. The tests' guest fetches its own kernel and BusyBox.
const FOR_TESTS: &[Program] = &[
    ("/usr/include/fuse3/fuse_lowlevel.h", "libfuse3-dev"),
    (
        "/usr/lib/python3/dist-packages/cryptography/__init__.py",
        "python3-cryptography",
    ),
    ("/usr/lib/python3/dist-packages/nbd.py", "python3-libnbd"),
    ("/usr/lib/x86_64-linux-gnu/libpq.so.5", "libpq5"),
    ("bzip2", "bzip2"),
    ("c++", "g++"),
    ("chromedriver", "chromium-driver"),
    ("chromium", "chromium"),
    ("curl", "curl"),
    ("debugfs", "e2fsprogs"),
    ("etcdctl", "etcd-client"),
    ("faketime", "faketime"),
    ("fio", "fio"),
    ("fusermount3", "fuse3"),
    ("go", "golang-go"),
    ("ip", "iproute2"),
    // Its services are in libvirt-daemon-system.
    ("libvirtd", "libvirt-daemon"),
    ("libvirtd", "libvirt-daemon-driver-qemu"),
    ("losetup", "mount"),
    ("mformat", "mtools"),
    ("mkfs.xfs", "xfsprogs"),
    ("nbdcopy", "libnbd-bin"),
    ("nbdkit", "nbdkit"),
    // Its service is installed, but neither enabled nor started.
    ("nft", "nftables"),
    ("openssl", "openssl"),
    ("pkg-config", "pkg-config"),
    ("python3", "python3"),
    ("qemu-img", "qemu-utils"),
    ("qemu-storage-daemon", "qemu-system-common"),
    ("qemu-system-x86_64", "qemu-system-x86"),
    // It joins differences, which needs no cluster.
    ("rbd", "ceph-common"),
    ("sfdisk", "fdisk"),
    // It only puts the boot loader into an image that it is given.
    ("syslinux", "syslinux"),
    ("tmux", "tmux"),
    ("virsh", "libvirt-clients"),
    ("xmlstarlet", "xmlstarlet"),
    ("xz", "xz-utils"),
];

/// Installing these would start etcd and Prometheus, now and at every boot. So the one program is
/// taken out of the first of its packages that this release has.
const UNPACKED_FOR_TESTS: [(&str, &[&str]); 2] = [
    ("etcd", &["etcd-server"]),
    ("promtool", &["promtool", "prometheus"]),
];

/// Ceph's packages enable its units, of which only the crash reporter runs without a cluster.
/// QEMU's driver for RBD is no program, and goes by Ceph's.
const FOR_BENCHMARKS: &[Program] = &[
    ("ceph-mgr", "ceph-mgr"),
    ("ceph-mon", "ceph-mon"),
    ("ceph-osd", "ceph-osd"),
    ("fio", "fio"),
    ("jq", "jq"),
    ("nbdkit", "nbdkit"),
    ("qemu-nbd", "qemu-utils"),
    ("rbd", "ceph-common"),
    ("rbd", "qemu-block-extra"),
];

const FOR_PACKAGING: &[Program] = &[
    ("dh", "debhelper"),
    ("g++", "build-essential"),
    ("lintian", "lintian"),
    ("systemd-analyze", "systemd"),
];

pub fn install_for_tests() -> Result<()> {
    let missing: Vec<_> = UNPACKED_FOR_TESTS
        .into_iter()
        .filter(|(program, _)| is_missing(program))
        .collect();
    if !install(FOR_TESTS)? && !missing.is_empty() {
        crate::run(apt_get_as_root().arg("update"))?;
    }
    missing.into_iter().try_for_each(|(program, packages)| {
        unpack(program, packages)
            .with_context(|| format!("{program} is needed, and could not be fetched"))
    })
}

/// The directory in which PostgreSQL's packages are unpacked. Installing them would start a server.
pub fn postgresql() -> Result<PathBuf> {
    let directory = unpacked().join("postgresql");
    if !directory.exists() {
        crate::run(apt_get_as_root().arg("update"))?;
        let needs = crate::output(
            Command::new("apt-cache")
                .args(["depends", "postgresql"])
                .env("LC_ALL", "C"),
        )?;
        let version = (needs.lines())
            .find_map(|line| line.trim().strip_prefix("Depends: postgresql-"))
            .context("apt has no PostgreSQL")?;
        let packages = ["postgresql", "postgresql-client"].map(|it| format!("{it}-{version}"));
        fs::rename(extract(&packages)?.path().join("files"), &directory)?;
    }
    Ok(directory)
}

/// The directory in which Pacemaker and the packages that it lacks here are unpacked. Installing them would start a cluster.
pub fn pacemaker() -> PathBuf {
    unpacked().join("pacemaker")
}

pub fn unpack_pacemaker() -> Result<()> {
    let directory = pacemaker();
    if !directory.exists() {
        crate::run(apt_get_as_root().arg("update"))?;
        let plan =
            "install --simulate --reinstall --no-install-recommends pacemaker pacemaker-cli-utils";
        let plan = crate::output(Command::new("apt-get").args(plan.split(' ')))?;
        let packages =
            (plan.lines()).filter_map(|line| line.strip_prefix("Inst ")?.split(' ').next());
        let packages = Vec::from_iter(packages.map(str::to_owned));
        fs::rename(extract(&packages)?.path().join("files"), &directory)?;
    }
    Ok(())
}

pub fn install_for_benchmarks() -> Result<()> {
    install(FOR_BENCHMARKS).map(drop)
}

pub fn install_for_packaging() -> Result<()> {
    install(FOR_PACKAGING).map(drop)
}

/// The program that merges counts. It reads only those of its own major `version` of LLVM.
pub fn llvm_profdata(version: &str) -> Result<PathBuf> {
    let libraries = crate::output(Command::new("rustc").args(["--print", "target-libdir"]))?;
    let rustups = PathBuf::from(libraries.trim()).with_file_name("bin/llvm-profdata");
    if rustups.exists() {
        return Ok(rustups);
    }
    let (program, package) = (
        format!("llvm-profdata-{version}"),
        format!("llvm-{version}"),
    );
    install(&[(&program, &package)]).with_context(|| {
        format!("llvm-profdata of LLVM {version} is missing\nhint: run `rustup component add llvm-tools`")
    })?;
    Ok(program.into())
}

pub fn install_pip() -> Result<()> {
    install(&[("pip3", "python3-pip")]).map(drop)
}

/// A minimal Rust toolchain has neither rustfmt nor clippy.
pub fn install_linters() -> Result<()> {
    for (command, component) in [("fmt --version", "rustfmt"), ("clippy --version", "clippy")] {
        if !crate::succeeds(&mut crate::cargo(command)) {
            crate::run(Command::new("rustup").args(["component", "add", component]))
                .with_context(|| format!("{component} is needed, and could not be installed"))?;
        }
    }
    Ok(())
}

/// The `PATH` on which all these programs are found.
pub fn path() -> OsString {
    let mut path = std::env::var_os("PATH").unwrap_or_default();
    path.push(":/usr/sbin:");
    path.push(unpacked());
    path
}

fn unpacked() -> PathBuf {
    crate::target().join("programs")
}

fn is_missing(program: &str) -> bool {
    !std::env::split_paths(&path()).any(|folder| folder.join(program).is_file())
}

/// Returns whether any was missing.
fn install(programs: &[(&str, &str)]) -> Result<bool> {
    let packages: Vec<_> = programs
        .iter()
        .filter(|(program, _)| is_missing(program))
        .map(|pair| pair.1)
        .collect();
    if packages.is_empty() {
        return Ok(false);
    }
    let mut install = apt_get_as_root();
    install
        .args(["install", "--yes", "--no-install-recommends", "--no-remove"])
        .args(&packages);
    crate::run(apt_get_as_root().arg("update"))
        .and_then(|()| crate::run(&mut install))
        .with_context(|| {
            format!(
                "these packages are needed, and could not be installed: {}",
                packages.join(" ")
            )
        })?;
    Ok(true)
}

fn unpack(program: &str, packages: &[&str]) -> Result<()> {
    let is_offered = |package: &&&str| {
        crate::succeeds(Command::new("apt-get").args(["download", "--print-uris", package]))
    };
    let package = packages
        .iter()
        .find(is_offered)
        .with_context(|| format!("apt has no {}", packages.join(" or ")))?;
    Ok(fs::rename(
        extract(&[package.to_string()])?
            .path()
            .join("files/usr/bin")
            .join(program),
        unpacked().join(program),
    )?)
}

/// A directory that has the packages' contents in `files`.
fn extract(packages: &[String]) -> Result<tempfile::TempDir> {
    fs::create_dir_all(unpacked())?;
    let scratch = tempfile::tempdir_in(unpacked())?;
    crate::run(
        Command::new("apt-get")
            .arg("download")
            .args(packages)
            .current_dir(&scratch),
    )?;
    for archive in Vec::from_iter(scratch.path().read_dir()?) {
        crate::run(
            Command::new("dpkg-deb")
                .arg("--extract")
                .arg(archive?.path())
                .arg(scratch.path().join("files")),
        )?;
    }
    Ok(scratch)
}

fn apt_get_as_root() -> Command {
    let mut command = Command::new(if rustix::process::geteuid().is_root() {
        "env"
    } else {
        "sudo"
    });
    command.args(["DEBIAN_FRONTEND=noninteractive", "apt-get"]);
    command
}
