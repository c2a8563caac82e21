//! How fast one server takes segments, and what its checks cost.
//!
//! The server is the product's, with its member and its store, on threads of this process. A cluster would spend
//! most of the machine on sealing and on the other members. So the hosts here seal their segments beforehand, and
//! send only this server's columns. A quiet host asks for a confirmation every millisecond meanwhile, which shows
//! how long the loop's turns are.

mod host;
mod records;

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Barrier, mpsc};
use std::thread::{Scope, scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use rustix::thread::{Pid, gettid};
use stonework_control::{ManagerAddress, Size, create_key};
use stonework_map::{BLOCK_BYTES, Code, Endpoint, MAX_PART_ROWS, SLOT_BYTES, ServerId, Shape};
use stonework_server::{Config, Server};

use crate::host::Host;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measure how fast one server takes segments. docs/LAB.md says how to compare it with a crash-only one
#[derive(Parser)]
struct Arguments {
    /// Where the server's disk goes, in a new folder that is removed afterwards
    directory: PathBuf,
    /// How much the server stores
    #[arg(long, default_value = "4G")]
    size: Size,
    /// How many hosts send
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=64))]
    hosts: u8,
    #[arg(long, default_value = "4+2")]
    code: Code,
    /// The data of one segment, from 4K to 4M
    #[arg(long, default_value = "4M")]
    segment: Size,
    /// The GB a second that the hosts offer together [default: as much as the server takes]
    #[arg(long)]
    rate: Option<f64>,
    /// The server's `limits.threads`
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let blocks = arguments.segment.0 as usize / BLOCK_BYTES;
    let shape = Shape::new(arguments.code, MAX_PART_ROWS, blocks);
    let shape = shape.context("a segment has from 4K to 4M")?;

    let folder = tempfile::tempdir_in(&arguments.directory)?;
    let key_file = folder.path().join("key");
    let key = create_key(&key_file)?.public();
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let manager = ManagerAddress {
        addresses: vec![listener.local_addr()?.to_string()],
        key: records::manager_key().public(),
    };
    let admitted = records::start_manager(listener);
    let data_dir = folder.path().join("data");
    let mut config = Config::new(key_file, ([127, 0, 0, 1], 0).into(), data_dir, manager);
    config.limits.threads = arguments.threads.unwrap_or(config.limits.threads);

    let shutdown = AtomicBool::new(false);
    scope(|scope| {
        let slots = config.data_dir.join("slots-0");
        let (address, event_loop) = start_server(scope, config, &shutdown)?;
        let server = Endpoint {
            server: ServerId(0),
            key,
            address,
        };
        let outcome = (admitted.recv_timeout(host::TIMEOUT).map_err(Into::into))
            .and_then(|()| measure(&arguments, shape, (&server, event_loop), &slots));
        shutdown.store(true, Ordering::Relaxed);
        outcome
    })
}

/// Returns the server's address, and the thread of its loop.
fn start_server<'a>(
    scope: &'a Scope<'a, '_>,
    config: Config,
    shutdown: &'a AtomicBool,
) -> Result<(String, Pid)> {
    let (sender, started) = mpsc::channel();
    scope.spawn(move || match Server::start(config) {
        Ok(server) => {
            _ = sender.send(Ok((server.address().to_string(), gettid())));
            server.run(shutdown).expect("the server has failed");
        }
        Err(error) => _ = sender.send(Err(anyhow!("{error}"))),
    });
    started.recv()?
}

fn measure(
    arguments: &Arguments,
    shape: Shape,
    (server, event_loop): (&Endpoint, Pid),
    slots: &Path,
) -> Result<()> {
    let (hosts, column_bytes) = (u64::from(arguments.hosts), shape.rows() * BLOCK_BYTES);
    let segments = (arguments.size.0 / hosts / column_bytes as u64).max(1);
    // The store would grow its file ahead of the last Puts, if it had not been promised more than those.
    let quota_parts = segments * shape.parts() as u64 * 5 / 4 + 256;
    let gap = (arguments.rate).map(|rate| hosts as f64 * column_bytes as f64 / (rate * 1e9));
    let gap = Duration::try_from_secs_f64(gap.unwrap_or(0.0)).context("that is no rate")?;

    let mut quiet = Host::connect(0, server, arguments.code, 0)?;
    let connect = |number| Host::connect(number, server, arguments.code, quota_parts);
    let senders = (1..=arguments.hosts).map(connect);
    let senders = senders.collect::<Result<Vec<_>>>()?;
    write_once(slots, hosts * quota_parts * SLOT_BYTES)?;

    let sealed = &Barrier::new(senders.len() + 1);
    scope(|scope| {
        let send = |mut host: Host| {
            let work = move || {
                let puts = host.seal(shape, segments);
                sealed.wait();
                host.send(puts, gap).map(|()| Instant::now())
            };
            let thread = std::thread::Builder::new().name("host".into());
            thread.spawn_scoped(scope, work)
        };
        let senders = (senders.into_iter().map(send)).collect::<Result<Vec<_>, _>>()?;
        sealed.wait();
        let (began, before) = (Instant::now(), cpu_seconds(event_loop)?);
        let mut waits = Vec::new();
        while waits.is_empty() || !senders.iter().all(|it| it.is_finished()) {
            waits.push(quiet.time_confirmation()?);
            sleep(Duration::from_millis(1));
        }
        let after = cpu_seconds(event_loop)?;
        let mut ended = began;
        for sender in senders {
            ended = ended.max(sender.join().expect("a host has panicked")?);
        }

        waits.sort();
        let wait_ms = |percent: usize| waits[waits.len() * percent / 100].as_secs_f64() * 1e3;
        let gigabytes = (hosts * segments) as f64 * column_bytes as f64 / 1e9;
        println!(
            "{:.2} GB/s; {:.3} CPU-seconds a GB, of which the loop {:.3}; a quiet host waits {:.2} ms, p99 {:.2}",
            gigabytes / (ended - began).as_secs_f64(),
            (after.0 - before.0) / gigabytes,
            (after.1 - before.1) / gigabytes,
            wait_ms(50),
            wait_ms(99),
        );
        Ok(())
    })
}

/// A server spends its life on slots that have been written before, and the first write to any costs more.
fn write_once(slots: &Path, bytes: u64) -> Result<()> {
    let (file, deadline) = (
        File::options().write(true).open(slots)?,
        Instant::now() + host::TIMEOUT,
    );
    while file.metadata()?.len() < bytes {
        anyhow::ensure!(Instant::now() < deadline, "the disk is too small");
        sleep(Duration::from_millis(50));
    }
    let zeros = vec![0; 1 << 20];
    for offset in (0..file.metadata()?.len()).step_by(zeros.len()) {
        file.write_all_at(&zeros, offset)?;
    }
    file.sync_all()?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

/// The time for which the server's threads have run, io_uring's among them, and that of its loop alone.
fn cpu_seconds(event_loop: Pid) -> Result<(f64, f64)> {
    let folder = |thread: Pid| PathBuf::from(format!("/proc/self/task/{}", thread.as_raw_nonzero()));
    let seconds = |thread: &Path| {
        let text = fs::read_to_string(thread.join("schedstat")).ok()?;
        Some(text.split(' ').next()?.parse::<f64>().ok()? / 1e9)
    };
    let is_servers = |thread: &PathBuf| {
        let name = fs::read_to_string(thread.join("comm"));
        *thread != folder(gettid()) && name.is_ok_and(|name| name.trim() != "host")
    };
    let threads = fs::read_dir("/proc/self/task")?.flatten();
    let threads = threads.map(|it| it.path()).filter(is_servers);
    Ok((
        threads.filter_map(|it| seconds(&it)).sum(),
        seconds(&folder(event_loop)).context("the server's loop has ended")?,
    ))
}
