//! One subject, from its start to the reading back of all that was written to it.

use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use stonework_lab_harness::{Generator, Measurement, Options, Pace, Pattern, Until};
use stonework_lab_lies::server::{Mode, set_mode};

use super::loads;
use super::tails::Tails;
use super::{Arguments, CONNECTIONS, Column, Row, Subject};
use crate::nbd_load::trace;
use crate::performance::machine::{Traffic, disk_bytes, metrics, output_of};
use crate::performance::rig::Load;
use crate::performance::subject::{self, KIB, LIAR, MIB, Stonework, sweep};
use crate::performance::threads::ThreadTimes;

// The depths are for each of the 16 connections.
const READ_4K: Load = Load(Pattern::Randread, 4 * KIB, Pace::Closed(8));
const WRITE_4K: Load = Load(Pattern::Randwrite, 4 * KIB, Pace::Closed(8));
const LONE_WRITE: Load = Load(Pattern::Randwrite, 4 * KIB, Pace::Lone(1));
const WRITE_64K: Load = Load(Pattern::Randwrite, 64 * KIB, Pace::Closed(4));
const READ_1M: Load = Load(Pattern::Read, MIB, Pace::Closed(2));
const WRITE_1M: Load = Load(Pattern::Write, MIB, Pace::Closed(2));
const OVERWRITE_DEPTH: usize = 32;
/// The most requests that QEMU keeps in flight on an NBD connection.
const QEMU_DEPTH: usize = 16;
/// This many requests show what one volume can take.
const VOLUME_DEPTH: usize = 64;

const GENERATOR_THREADS: u16 = 8;
const MAX_WARM_UP: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The server that is killed. It is not the one that stutters.
const VICTIM: &str = "server-1";

/// Starts the column's subject, and measures the chosen rows on it.
pub(super) fn measure(arguments: &Arguments, column: &mut Column) -> Result<()> {
    let (mut stonework, mut peer, mut pids) = (None, None, Vec::new());
    let uris = match column.subject {
        Subject::Stonework | Subject::Cached => {
            let shape = arguments.shape(column.fill_percent)?;
            let started = stonework.insert(Stonework::start_in(
                &arguments.folder().join("stonework"),
                &shape,
            )?);
            pids = started.charged();
            started.uris()?
        }
        Subject::CephRep | Subject::CephEc | Subject::Nbdkit | Subject::Peer => {
            let started = peer.insert(Peer {
                script: (arguments.peer.clone()).filter(|_| column.subject == Subject::Peer),
                directory: arguments.folder().join("peer"),
            });
            let uris = started.start(arguments, &column.name())?;
            pids = subject::peer_pids(started.script(), &started.directory)?;
            uris
        }
        Subject::Given => arguments.uris.clone(),
    };

    let options = Options {
        connections: CONNECTIONS.div_ceil(uris.len().max(1) as u32) as u16,
        threads: GENERATOR_THREADS,
        tolerate_torn: column.subject == Subject::Nbdkit,
        seed: arguments.seed.into(),
        ..Options::default()
    };
    let generator = subject::connect_with(&uris, pids, options)?;
    let mut trial = Trial {
        arguments,
        column,
        stonework: stonework.as_ref(),
        generator,
    };
    let Some(stonework) = &stonework else {
        return trial.run();
    };

    let directories: Vec<_> = stonework
        .cluster
        .servers()
        .into_iter()
        .filter_map(|server| server.data_dir)
        .collect();
    let (outcome, peak_bytes) = with_peak_disk_bytes(&directories, || trial.run())?;
    column.add(
        "peak_space",
        peak_bytes as f64 / (f64::from(stonework.shape.data_mib) * f64::from(MIB)),
    )?;
    outcome
}

/// Another store, whose daemons end when this is dropped.
struct Peer {
    /// Without one, it is a store that the lab's own script knows.
    script: Option<PathBuf>,
    directory: PathBuf,
}

impl Peer {
    fn script(&self) -> Command {
        (self.script.as_ref()).map_or_else(subject::peer_script, Command::new)
    }

    /// Returns the URIs of its volumes.
    fn start(&self, arguments: &Arguments, kind: &str) -> Result<Vec<String>> {
        let volumes = u64::from(arguments.volumes);
        let settings = [
            ("PEER_VOLUMES", volumes),
            (
                "PEER_VOLUME_MIB",
                arguments.data.0 / u64::from(MIB) / volumes,
            ),
            (
                "PEER_CACHE_MIB",
                arguments.cache_bytes().div_ceil(MIB.into()),
            ),
        ];
        let code = [
            arguments.code.data(),
            arguments.code.width() - arguments.code.data(),
        ];

        let uris = subject::start_peer(self.script(), kind, &self.directory, code, &settings)?;
        Ok(uris.lines().map(String::from).collect())
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        if let Err(error) = output_of(self.script().arg("down").arg(&self.directory)) {
            eprintln!("warning: cannot stop the peer: {error:#}");
        }
    }
}

/// Does the work, and returns with its result the most that the directories took at any sample
/// meanwhile.
fn with_peak_disk_bytes<T>(directories: &[PathBuf], work: impl FnOnce() -> T) -> Result<(T, u64)> {
    let (working, ended) = channel::<()>();
    std::thread::scope(|scope| {
        let sampler = scope.spawn(move || {
            let mut peak_bytes = 0;
            loop {
                let has_ended =
                    ended.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Disconnected);
                peak_bytes = directories
                    .iter()
                    .map(|directory| disk_bytes(directory))
                    .sum::<u64>()
                    .max(peak_bytes);
                if has_ended {
                    return peak_bytes;
                }
            }
        });

        let result = work();
        drop(working);
        Ok((
            result,
            sampler
                .join()
                .map_err(|_| anyhow!("the sampler of the disk panicked"))?,
        ))
    })
}

/// A running subject, and the generator that knows what its volumes hold.
struct Trial<'a> {
    arguments: &'a Arguments,
    column: &'a mut Column,
    /// The cluster, if this process has started one, and so can look into it and stop its servers.
    stonework: Option<&'a Stonework>,
    generator: Generator,
}

impl Trial<'_> {
    fn run(&mut self) -> Result<()> {
        // Unwritten blocks are quick to read, so a refusal here ends the trial. Later refusals are
        // counted.
        self.step("fill", WRITE_1M, Until::Passes(1))
            .context("the volumes cannot be filled")?;
        self.generator.count_write_errors();
        self.warm_caches()?;
        self.row(Row::FreshRead, "fresh-read", READ_1M)?;

        self.age()?;
        self.row(Row::Write4k, "write-4k", WRITE_4K)?;
        self.row(Row::LoneWrite, "lone-write", LONE_WRITE)?;
        self.small_reads()?;
        self.row(Row::AgedRead, "aged-read", READ_1M)?;
        self.row(Row::Write64k, "write-64k", WRITE_64K)?;

        if self.arguments.has_row(Row::Overwrite)
            && !matches!(self.column.subject, Subject::CephRep | Subject::CephEc)
        {
            let duration = self
                .arguments
                .overwrite_duration
                .unwrap_or(self.arguments.duration);
            self.step(
                "overwrite",
                self.scattered_writes(),
                Until::Elapsed(duration),
            )?;
        }
        self.kill_and_start()?;
        self.main_load()?;
        self.beside_a_staller(Row::Main, "main", Pattern::Mix, self.arguments.rate)?;
        let rate = self.arguments.provider_rate;
        self.beside_a_staller(Row::Provider, "provider", Pattern::Provider, rate)?;
        if let Some(stonework) = self.stonework {
            let tails = Tails {
                arguments: self.arguments,
                column: self.column,
                stonework,
                generator: &mut self.generator,
            };
            tails.measure()?;
        }
        self.rebuild()?;
        self.one_volume()?;
        self.replay()?;
        self.one_guest()?;
        self.row(Row::Write1m, "write-1m", WRITE_1M)?;

        self.step("read-back", READ_1M, Until::Passes(1)).map(drop)
    }

    fn step(&mut self, name: &str, load: Load, until: Until) -> Result<Measurement> {
        self.record(name, |trial| trial.run_load(load, until))
    }

    /// Adds a load's figures to the column, and what it has cost the disk, the network and each thread.
    fn record(
        &mut self,
        name: &str,
        run: impl FnOnce(&mut Self) -> Result<Measurement>,
    ) -> Result<Measurement> {
        let before = self.traffic();
        let threads = ThreadTimes::now(self.generator.charged());
        let measured = run(self).with_context(|| name.to_string())?;
        let threads = ThreadTimes::now(self.generator.charged()).since(&threads, measured.seconds);
        self.column.add(&format!("{name}-threads"), threads)?;
        eprintln!("{name:<12}{:>6.1} s {measured}", measured.seconds);

        self.column.add(name, &measured)?;
        if let Some((before, after)) = before.zip(self.traffic()) {
            let guest_bytes = measured.megabytes_per_second * 1e6 * measured.seconds;
            let each =
                |count: fn(Traffic) -> u64| (count(after) - count(before)) as f64 / guest_bytes;
            let disk = each(|traffic| traffic.disk_read_bytes + traffic.disk_written_bytes);
            // The loopback also carries each of the guest's bytes once, over NBD.
            let network = each(|traffic| traffic.loopback_bytes) - 1.0;
            self.column.add(&format!("{name}-disk"), disk)?;
            self.column.add(&format!("{name}-network"), network)?;
        }
        Ok(measured)
    }

    /// The counters of the whole machine, which are the subject's only while nothing else runs.
    fn traffic(&self) -> Option<Traffic> {
        let is_ours = self.stonework.is_some();
        Traffic::now(&self.arguments.scratch)
            .ok()
            .filter(|_| is_ours)
    }

    /// Runs a load, and adds the writes that it was refused to the column's total.
    fn run_load(&mut self, load: Load, until: Until) -> Result<Measurement> {
        let measured = self.generator.run(load.until(until))?;
        self.count_write_errors(&measured).map(|()| measured)
    }

    fn count_write_errors(&mut self, measured: &Measurement) -> Result<()> {
        let before = self
            .column
            .results
            .get("write_errors")
            .and_then(|count| count.as_u64())
            .unwrap_or(0);
        self.column
            .add("write_errors", before + measured.write_errors)
    }

    fn warm_up(&mut self, load: Load) -> Result<()> {
        self.run_load(
            load,
            Until::Elapsed(MAX_WARM_UP.min(self.arguments.duration / 10)),
        )
        .map(drop)
    }

    fn timed_step(&mut self, name: &str, load: Load) -> Result<()> {
        self.warm_up(load)?;
mark(name); //P
        self.step(name, load, Until::Elapsed(self.arguments.duration))
            .map(drop)
    }

    fn row(&mut self, row: Row, name: &str, load: Load) -> Result<()> {
        if self.arguments.has_row(row) {
            self.timed_step(name, load)
        } else {
            Ok(())
        }
    }

    fn warm_caches(&mut self) -> Result<()> {
        if self.column.subject == Subject::Cached {
            sweep(&mut self.generator, Pattern::Read)
        } else {
            Ok(())
        }
    }

    /// Returns the load that ages the data. Writes of less than a block would measure the block
    /// size, and not the store.
    fn scattered_writes(&self) -> Load {
        let block_bytes = self.arguments.block_size.0 as u32;
        let pattern = if block_bytes == 4 * KIB {
            Pattern::Overwrite
        } else {
            Pattern::Randwrite
        };
        Load(pattern, block_bytes, Pace::Closed(OVERWRITE_DEPTH))
    }

    /// Measures each pass by itself, so that the results show whether cleaning has become steady.
    fn age(&mut self) -> Result<()> {
        let (began, mut written_bytes) = (Instant::now(), 0.0);
        for pass in 1..=self.arguments.age {
            let Some(left) = self.arguments.max_age_duration.checked_sub(began.elapsed()) else {
                break;
            };
            let until = Until::PassesWithin(1, left);
            let aged = self.step(&format!("age-{pass}"), self.scattered_writes(), until)?;
            written_bytes += aged.megabytes_per_second * 1e6 * aged.seconds;
        }

        self.column.add(
            "age_passes",
            written_bytes / self.generator.data_bytes() as f64,
        )
    }

    fn small_reads(&mut self) -> Result<()> {
        if !self.arguments.has_row(Row::Read4k) {
            return Ok(());
        }
        self.warm_caches()?;
        self.warm_up(READ_4K)?;

        let device_before = self.device_reads();
        let servers_before = self.servers_reads();
        let measured = self.step("read-4k", READ_4K, Until::Elapsed(self.arguments.duration))?;

        // The device's counter includes every other process, but it does not take the subject's
        // word.
        let device = self.device_reads().zip(device_before);
        if let Some((after, before)) = device.filter(|_| self.column.subject != Subject::Given) {
            self.column.add(
                "device_reads_per_read",
                (after - before) as f64 / measured.read.count as f64,
            )?;
        }

        let servers = self
            .servers_reads()
            .zip(servers_before)
            .filter(|_| self.column.subject == Subject::Stonework);
        if let Some(((disk_after, requests_after), (disk_before, requests_before))) = servers {
            let cold_share = 1.0 - 1.0 / f64::from(self.arguments.cache_ratio);
            let cold_fragments = (requests_after - requests_before) * cold_share;
            self.column.add(
                "disk_reads_per_fragment",
                (disk_after - disk_before) / cold_fragments,
            )?;
        }
        Ok(())
    }

    fn device_reads(&self) -> Option<u64> {
        Traffic::now(&self.arguments.scratch)
            .ok()
            .map(|traffic| traffic.disk_reads)
    }

    /// The servers' reads of their disks so far, and the requests to read that they have served.
    fn servers_reads(&self) -> Option<(f64, f64)> {
        let names = [
            "stonework_server_disk_reads_total",
            "stonework_server_requests_total{op=\"read\"}",
        ];
        self.servers_counters(names).map(Into::into)
    }

    /// The sums of two metrics over all servers.
    fn servers_counters(&self, names: [&str; 2]) -> Option<[f64; 2]> {
        let mut total = [0.0; 2];
        for server in self.stonework?.cluster.servers() {
            let [first, second] = metrics(server.metrics, names)?;
            total = [total[0] + first, total[1] + second];
        }
        Some(total)
    }

    /// Times a server's restart. This follows the heaviest writing, so that the server has the
    /// longest journal to replay.
    fn kill_and_start(&mut self) -> Result<()> {
        let Some(stonework) = self
            .stonework
            .filter(|_| self.arguments.has_row(Row::Start))
        else {
            return Ok(());
        };

        let took = stonework.kill_and_start(VICTIM)?;
        self.column.add("start_seconds", took.as_secs_f64())?;
        self.await_health(stonework)
    }

    /// Times the rebuild of a wiped server under the main load, and measures the start of that load.
    fn rebuild(&mut self) -> Result<()> {
        let is_wanted = self.arguments.rows.contains(&Row::Rebuild);
        let Some(stonework) = self.stonework.filter(|_| is_wanted) else {
            return Ok(());
        };
        let load = Load::mix(self.arguments.rate.into());

        stonework.wipe_and_start(VICTIM)?;
        self.generator.charge(stonework.charged());
        let began = Instant::now();
        let took = std::thread::scope(|scope| {
            let healed = scope.spawn(|| stonework.await_health().map(|()| began.elapsed()));
            self.step("rebuild", load, Until::Elapsed(self.arguments.duration))?;
            while !healed.is_finished() {
                self.warm_up(load)?;
            }
            healed.join().map_err(|_| anyhow!("the wait panicked"))?
        })?;
        self.column.add("rebuild_seconds", took.as_secs_f64())
    }

    /// A load whose tails are the product's main figures. Only a cluster of ours has a staller.
    fn beside_a_staller(
        &mut self,
        row: Row,
        name: &str,
        pattern: Pattern,
        rate: u32,
    ) -> Result<()> {
        if !self.arguments.rows.contains(&row) {
            return Ok(());
        }
        let load = Load(pattern, 4 * KIB, Pace::Open(rate.into()));
        let duration = loads::time_for_reads(self.arguments.samples, pattern, rate);
        let until = Until::Elapsed(duration.max(self.arguments.duration));
        self.warm_up(load)?;
mark(name); //P
        self.generator.reseed(self.arguments.seed.into());

        match self.stonework {
            Some(stonework) => loads::beside_a_staller(stonework, || self.step(name, load, until)),
            None => self.step(name, load, until),
        }
        .map(drop)
    }

    fn one_volume(&mut self) -> Result<()> {
        if !self.arguments.rows.contains(&Row::OneVolume) {
            return Ok(());
        }
        for (name, pattern, size_bytes) in [
            ("volume-write-4k", Pattern::Randwrite, 4 * KIB),
            ("volume-write-32k", Pattern::Randwrite, 32 * KIB),
            ("volume-read-4k", Pattern::Randread, 4 * KIB),
        ] {
            self.timed_step(name, Load(pattern, size_bytes, Pace::Lone(VOLUME_DEPTH)))?;
        }
        Ok(())
    }

    fn replay(&mut self) -> Result<()> {
        let Some(path) = &self.arguments.trace else {
            return Ok(());
        };
        let export = self.generator.first_export();
        let requests = trace::load(path)?.into_iter();
        let requests = Vec::from_iter(requests.map(|request| trace::fold(request, export)));

        let measured = self.record("trace", |trial| {
            trial.generator.replay(&requests, QEMU_DEPTH)
        })?;
        self.count_write_errors(&measured)
    }

    fn one_guest(&mut self) -> Result<()> {
        if !self.arguments.rows.contains(&Row::OneGuest) {
            return Ok(());
        }
        for (name, pattern, size_bytes, depth) in [
            ("lone-read", Pattern::Randread, 4 * KIB, 1),
            ("one-read-4k", Pattern::Randread, 4 * KIB, QEMU_DEPTH),
            ("one-write-4k", Pattern::Randwrite, 4 * KIB, QEMU_DEPTH),
            ("one-write-1m", Pattern::Write, MIB, QEMU_DEPTH),
            ("one-read-1m", Pattern::Read, MIB, QEMU_DEPTH),
        ] {
            let load = Load(pattern, size_bytes, Pace::Lone(depth));
            self.step(name, load, Until::Elapsed(self.arguments.duration / 2))?;
        }
        Ok(())
    }

    fn await_health(&mut self, stonework: &Stonework) -> Result<()> {
        stonework.await_health()?;
        self.generator.charge(stonework.charged());
        self.warm_caches()
    }

    fn main_load(&mut self) -> Result<()> {
        let load = Load::mix(self.arguments.rate.into());
        let has_stutterer = self.arguments.has_row(Row::Mix) && self.arguments.binary.is_none();
        let Some(stonework) = self.stonework.filter(|_| has_stutterer) else {
            return self.row(Row::Mix, "mix", load);
        };

        let lab = std::env::current_exe()?;
        set_mode(&stonework.cluster, LIAR, Mode::Honest, &lab)?;
        self.await_health(stonework)?;
        set_mode(&stonework.cluster, LIAR, Mode::Stutter, &lab)?;
        self.timed_step("mix", load)?;

        // The proxy would slow the later rows. Stopping it gives the server its own port back.
        stonework.cluster.stop(&format!("lie-{LIAR}"))?;
        stonework.cluster.stop(LIAR)?;
        stonework.cluster.start(&[LIAR])?;
        self.await_health(stonework)
    }
}
fn mark(name: &str) { use std::io::Write; if let Ok(path) = std::env::var("PROBE") { let now = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64(); _ = std::fs::OpenOptions::new().create(true).append(true).open(path).unwrap().write_all(format!("{now:.4} - row n={name}\n").as_bytes()); } } //P
