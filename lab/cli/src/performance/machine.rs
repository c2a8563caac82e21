//! What the machine is, and the counters of its disk and network. They count every process, so it
//! must be quiet.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// Runs a program to its end, and returns what it printed.
pub(crate) fn output_of(command: &mut Command) -> Result<String> {
    let program = Path::new(command.get_program())
        .file_name()
        .unwrap_or_default()
        .display()
        .to_string();
    let output = command
        .stdin(Stdio::null())
        .output()
        .with_context(|| format!("cannot run {program}"))?;
    ensure!(
        output.status.success(),
        "{program} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}

/// Keeps other benchmarks out of `directory`, until the returned file is dropped.
pub(crate) fn lock(directory: &Path) -> Result<fs::File> {
    let file = fs::File::open(directory)?;
    file.try_lock()
        .with_context(|| format!("another benchmark is using {}", directory.display()))?;
    Ok(file)
}

fn field(file: &str, name: &str) -> Option<String> {
    let text = fs::read_to_string(file).ok()?;
    Some(
        text.lines()
            .find(|line| line.starts_with(name))?
            .split_once(':')?
            .1
            .trim()
            .into(),
    )
}

pub(crate) fn file_system(directory: &Path) -> Option<String> {
    output_of(
        Command::new("findmnt")
            .args(["-no", "FSTYPE", "-T"])
            .arg(directory),
    )
    .ok()
}

/// The machine, with the file system of `directory`. `pinned` says which of its cores are used.
pub(crate) fn describe(directory: &Path, pinned: &str) -> String {
    let or_unknown = |text: Option<String>| text.unwrap_or("unknown".into());
    let processor = or_unknown(field("/proc/cpuinfo", "model name"));
    let count = fs::read_to_string("/proc/cpuinfo")
        .unwrap_or_default()
        .matches("processor\t")
        .count();
    let flags = field("/proc/cpuinfo", "flags").unwrap_or_default();
    let features = ["avx2", "avx512f", "gfni", "vaes", "sha_ni", "hypervisor"];
    let features: Vec<_> = features
        .into_iter()
        .filter(|name| flags.split(' ').any(|flag| flag == *name))
        .collect();
    let memory_kib = field("/proc/meminfo", "MemTotal")
        .and_then(|text| text.split(' ').next()?.parse::<u64>().ok());
    let kernel = output_of(Command::new("uname").arg("-r")).ok();
    format!(
        "{processor} ({}), {count} logical cores, {pinned}; {} GiB of memory; Linux {}; {}",
        features.join(", "),
        memory_kib.unwrap_or(0) >> 20,
        or_unknown(kernel.and_then(|release| Some(release.split(['-', '+']).next()?.into()))),
        or_unknown(file_system(directory)),
    )
}

pub(crate) fn commit() -> String {
    let git = |arguments: &str| output_of(Command::new("git").args(arguments.split(' ')));
    let changed =
        git("status --porcelain -- crates lab Cargo.toml").is_ok_and(|changes| !changes.is_empty());
    git("rev-parse --short HEAD").unwrap_or("unknown".into())
        + if changed { " with changes" } else { "" }
}

/// What the files under `path` take on their disk. Those that vanish meanwhile are left out.
pub(crate) fn disk_bytes(path: &Path) -> u64 {
    let inside = fs::read_dir(path)
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| disk_bytes(&entry.path()));
    inside.sum::<u64>() + fs::symlink_metadata(path).map_or(0, |metadata| metadata.blocks() * 512)
}

/// Some of a node's Prometheus metrics, each named with its labels, all from one moment.
pub(crate) fn metrics<const N: usize>(address: SocketAddr, names: [&str; N]) -> Option<[f64; N]> {
    let mut stream = TcpStream::connect(address).ok()?;
    let mut page = String::new();
    stream
        .set_read_timeout(Some(Duration::from_secs(10)))
        .ok()?;
    stream
        .write_all(
            format!("GET /metrics HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n")
                .as_bytes(),
        )
        .ok()?;
    stream.read_to_string(&mut page).ok()?;

    let value = |name: &str| {
        page.lines()
            .find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
    };
    names
        .into_iter()
        .map(value)
        .collect::<Option<Vec<f64>>>()?
        .try_into()
        .ok()
}

/// Counted since the machine started.
#[derive(Clone, Copy)]
pub(crate) struct Traffic {
    pub disk_reads: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    pub loopback_bytes: u64,
}

impl Traffic {
    /// With the disk that holds `path`.
    pub fn now(path: &Path) -> Result<Self> {
        let device = fs::metadata(path)?.dev();
        let file = format!(
            "/sys/dev/block/{}:{}/stat",
            rustix::fs::major(device),
            rustix::fs::minor(device)
        );
        let text = fs::read_to_string(file)
            .context("--dir is not on a block device that counts its traffic")?;
        let counter = |index| {
            text.split_whitespace()
                .nth(index)
                .and_then(|word: &str| word.parse::<u64>().ok())
        };
        let ((disk_reads, read_sectors), written_sectors) = counter(0)
            .zip(counter(2))
            .zip(counter(6))
            .context("the disk's counters make no sense")?;
        let loopback_bytes = fs::read_to_string("/sys/class/net/lo/statistics/tx_bytes")?
            .trim()
            .parse()?;
        Ok(Self {
            disk_reads,
            disk_read_bytes: read_sectors * 512,
            disk_written_bytes: written_sectors * 512,
            loopback_bytes,
        })
    }
}
