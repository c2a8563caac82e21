//! The rows that time a guest's slowest requests: at several rates, beside a server that stalls or dies,
//! beside loud neighbours, and in a takeover.
//!
//! They use only signals and the subject's own command, so they work for any release.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rustix::fs::OFlags;
use stonework_lab_harness::nbd::Command;
use stonework_lab_harness::{
    Disk, Generator, Measurement, Pace, Pattern, Profile, Region, Until, connect,
};

use super::{Arguments, Column, Row, loads};
use crate::performance::rig::Load;
use crate::performance::subject::{self, KIB, LIAR, MIB, Stonework};

const MAX_RATES: u32 = 4;
const QUIET_RATE: f64 = 200.0;
const LOUD_LOADS: [(&str, Load); 3] = [
    ("read-1m", Load(Pattern::Read, MIB, Pace::Closed(2))),
    (
        "write-4k",
        Load(Pattern::Randwrite, 4 * KIB, Pace::Closed(8)),
    ),
    (
        "write-64k",
        Load(Pattern::Randwrite, 64 * KIB, Pace::Closed(4)),
    ),
];
const TAKEOVERS: u32 = 5;
const GUEST_BYTES: u64 = 32 << 20;
const BARE_PAGES: usize = 16384;

#[repr(align(4096))]
struct Page([u8; 4096]);

/// An aged cluster, and the generator that knows what its volumes hold.
pub(super) struct Tails<'a> {
    pub arguments: &'a Arguments,
    pub column: &'a mut Column,
    pub stonework: &'a Stonework,
    pub generator: &'a mut Generator,
}

impl Tails<'_> {
    /// Measures those of its rows that are named.
    pub fn measure(mut self) -> Result<()> {
        let rows = &self.arguments.rows;
        if rows.contains(&Row::HighestRate) {
            self.highest_rate()?;
        }
        if rows.contains(&Row::Staller) {
            self.staller()?;
        }
        if rows.contains(&Row::Pauses) {
            self.takeovers()?;
            self.death()?;
        }
        if rows.contains(&Row::Quiet) {
            self.quiet()?;
        }
        Ok(())
    }

    fn main_load(&self) -> Load {
        Load::mix(self.arguments.rate.into())
    }

    /// Measures a load on the aged volumes, while another thread does something else.
    fn beside<T: Send>(
        &mut self,
        name: &str,
        load: Load,
        other: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        scope(|scope| {
            let other = scope.spawn(other);
            let measured = run(self.generator, name, load, self.arguments.duration)?;
            self.column.add(name, measured)?;
            other.join().map_err(|_| anyhow!("{name} panicked"))?
        })
    }

    /// Doubles the main load's rate while it keeps its bounds, or halves it until it does. The result is 0 if
    /// no rate has kept them.
    fn highest_rate(&mut self) -> Result<()> {
        let (mut rate, mut highest) = (f64::from(self.arguments.rate), 0.0);
        let mut has_missed = false;
        for _ in 0..MAX_RATES {
            let (name, load) = (format!("rate-{rate}"), Load::mix(rate));
            let measured = run(self.generator, &name, load, self.arguments.duration)?;
            self.column.add(&name, &measured)?;
            if measured.within_bounds {
                (highest, rate) = (rate, rate * 2.0);
            } else {
                (has_missed, rate) = (true, rate / 2.0);
            }
            if has_missed && highest > 0.0 {
                break;
            }
        }
        self.column.add("highest_rate", highest)
    }

    /// The main load's largest reads are slow by their size alone, so small reads are timed too.
    fn staller(&mut self) -> Result<()> {
        let duration = self.arguments.duration;
        let reads = Load(Pattern::Randread, 4 * KIB, self.main_load().2);
        let path = self.arguments.folder().join("stonework/bare");
        let contents: Vec<u8> = rand::random_iter()
            .take(BARE_PAGES * size_of::<Page>())
            .collect();
        fs::write(&path, contents)?;
        let direct = OFlags::DIRECT.bits() as i32;
        let file = File::options()
            .read(true)
            .custom_flags(direct)
            .open(&path)?;
        file.sync_all()?;

        for (name, load) in [("mix", self.main_load()), ("reads", reads)] {
            let bare = || time_bare_reads(&file, duration);
            let times = self.beside(&format!("calm-{name}"), load, bare)?;
            for (figure, thousandths) in [("p50", 500), ("p999", 999)] {
                let time = times[times.len() * thousandths / 1000];
                self.column.add(
                    &format!("bare-{name}-{figure}_us"),
                    time.as_secs_f64() * 1e6,
                )?;
            }

            let name = format!("stalled-{name}");
            let stalled = || run(self.generator, &name, load, duration);
            let measured = loads::beside_a_staller(self.stonework, stalled)?;
            self.column.add(&name, measured)?;
        }
        Ok(())
    }

    /// A busy guest moves back and forth between two gateways, beside the main load.
    fn takeovers(&mut self) -> Result<()> {
        let (stonework, stay) = (self.stonework, self.arguments.duration / (2 * TAKEOVERS));
        let mut disk = open(&self.add_volume("moving")?)?;
        let mut region = Region::new(0..GUEST_BYTES);
        region.sweep(&mut disk, Command::Write)?;
        self.settle()?;

        let pause = self.beside("beside-takeovers", self.main_load(), || {
            let mut longest = Duration::ZERO;
            for takeover in 1..=TAKEOVERS {
                let standby = open(&attach(stonework, "moving --standby", takeover % 2)?)?;
                let end = Instant::now() + stay;
                while Instant::now() < end {
                    region.step(&mut disk, Profile::SmallWrites)?;
                }

                disk = standby;
                let began = Instant::now();
                region.write(&mut disk, 0..4096)?;
                longest = longest.max(began.elapsed());
                eprintln!("takeover {:?}", began.elapsed());
            }
            region.sweep(&mut disk, Command::Read)?;
            Ok(longest)
        })?;
        self.column.add("takeover_us", pause.as_secs_f64() * 1e6)
    }

    fn death(&mut self) -> Result<()> {
        let (stonework, delay) = (self.stonework, self.arguments.duration / 4);
        self.generator.charge(Vec::new());
        self.beside("death", self.main_load(), || {
            sleep(delay);
            stonework.cluster.kill(LIAR)
        })?;

        stonework.cluster.start(&[LIAR])?;
        self.generator.charge(stonework.charged());
        stonework.await_health()
    }

    /// The quiet volume shares its gateway, the servers and the disk with the loud ones.
    fn quiet(&mut self) -> Result<()> {
        let mut guest = subject::connect(&[self.add_volume("quiet")?], Vec::new(), 1, 1)?;
        guest.sweep(Pattern::Write)?;
        self.settle()?;

        let duration = self.arguments.duration / 2;
        let mut worst_us = [0f64; 2];
        let kinds = [("read", Pattern::Randread), ("write", Pattern::Randwrite)];
        for (name, load) in [("mix", self.main_load())].into_iter().chain(LOUD_LOADS) {
            let measured = self.beside(&format!("loud-{name}"), load, || {
                let [reads, writes] = kinds.map(|(_, pattern)| {
                    let quiet = Load(pattern, 4 * KIB, Pace::Open(QUIET_RATE));
                    run(&mut guest, "quiet", quiet, duration)
                });
                Ok([reads?.read, writes?.write])
            })?;
            worst_us = [0, 1].map(|kind| worst_us[kind].max(measured[kind].p99_us));
            self.column.add(&format!("quiet-beside-{name}"), measured)?;
        }
        self.column.add("quiet_us", worst_us)
    }

    /// On full disks the other volumes must clean to make room for a new one, which no row is about.
    fn settle(&mut self) -> Result<()> {
        let (load, time) = (self.main_load(), self.arguments.duration / 2);
        run(self.generator, "settling", load, time).map(drop)
    }

    /// Makes a small volume, and returns its URI at the first gateway.
    fn add_volume(&self, name: &str) -> Result<String> {
        let code = &self.stonework.shape.code;
        let create = format!(
            "volume create {name} --size {}M --code {code}",
            GUEST_BYTES >> 20
        );
        self.stonework.admin(&create)?;
        attach(self.stonework, name, 0)
    }
}

fn attach(stonework: &Stonework, words: &str, gateway: u32) -> Result<String> {
    stonework.admin(&format!("volume attach {words} --node gateway-{gateway}"))
}

fn open(uri: &str) -> Result<Disk> {
    let parts = uri.trim().trim_start_matches("nbd://").split_once('/');
    let (address, export) = parts.ok_or_else(|| anyhow!("{uri} names no export"))?;
    Ok(connect(address.parse()?, export, Duration::from_secs(60))?)
}

fn run(generator: &mut Generator, name: &str, load: Load, time: Duration) -> Result<Measurement> {
    let measured = generator.run(load.until(Until::Elapsed(time)))?;
    eprintln!("{name:<20} {measured}");
    Ok(measured)
}

/// The ascending times of lone random reads from the servers' disk, past Stonework.
fn time_bare_reads(file: &File, duration: Duration) -> Result<Vec<Duration>> {
    let (end, mut page, mut times) = (Instant::now() + duration, Page([0; _]), Vec::new());
    while times.is_empty() || Instant::now() < end {
        let offset = rand::random_range(0..BARE_PAGES) * size_of::<Page>();
        let began = Instant::now();
        file.read_exact_at(&mut page.0, offset as u64)?;
        times.push(began.elapsed());
        sleep(Duration::from_millis(1));
    }
    times.sort_unstable();
    Ok(times)
}
