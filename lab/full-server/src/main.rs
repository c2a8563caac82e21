//! Measures the start and the memory of a full server, without its terabytes.
//!
//! The store and the member are the product's, on real files. The journal has every record, piece,
//! catalog and entry that so much data needs, and the slots are holes. There is no network.

mod make;

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use stonework_map::{Admission, MemberReport, NodeKey, Orders, ServerId, Start, Term};
use stonework_member::Member;
use stonework_store::{Options, Store};
use stonework_task::Driver;

/// Measures the start and the memory of a full server, without its terabytes.
#[derive(Parser)]
enum Command {
    /// Write the metadata of a full server into a new directory
    Make(make::Arguments),
    /// Start on such a directory, and print the time and the memory at each stage
    Start { directory: PathBuf },
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The seed of the manager's key. A server's is its id, and this server is 0.
const MANAGER: u8 = 255;

fn key(seed: u8) -> NodeKey {
    NodeKey::from_seed([seed; 32])
}

fn open(directory: &Path) -> Result<Rc<Store>> {
    Ok(Rc::new(Store::open_sparse(directory, &Options::default())?))
}

struct Server {
    store: Rc<Store>,
    driver: Driver,
    member: Member,
    began: Instant,
}

impl Server {
    fn on(store: &Rc<Store>) -> Self {
        let driver = Driver::new(key(MANAGER).public(), rand::random());
        Self {
            member: Member::new(&driver, key(0), store.clone()),
            store: store.clone(),
            driver,
            began: Instant::now(),
        }
    }

    /// Takes turns until a report is as wanted. Returns that, and the longest turn.
    fn run_until(
        &self,
        is_wanted: impl Fn(&MemberReport) -> bool,
    ) -> Result<(MemberReport, Duration)> {
        let mut longest = Duration::ZERO;
        loop {
            for _ in 0..50 {
                let turn = Instant::now();
                self.store.poll()?;
                self.driver.set_time(self.began.elapsed());
                self.driver.run();
                self.store.flush();
                longest = longest.max(turn.elapsed());
                std::thread::sleep(Duration::from_micros(50));
            }
            if let Some(report) = self.member.report().filter(&is_wanted) {
                return Ok((report, longest));
            }
        }
    }
}

fn start(directory: &Path) -> Result<()> {
    let began = Instant::now();
    let stage = |name: &str, longest_turn: Duration| -> Result<()> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let kib: u64 = (peak.unwrap_or_default().trim_end_matches("kB").trim()).parse()?;
        println!(
            "{name:10} after {:5.1} s, with at most {} MB; longest turn {longest_turn:.0?}",
            began.elapsed().as_secs_f64(),
            kib * 1024 / 1_000_000
        );
        Ok(())
    };

    let store = open(directory)?;
    let used_slots = store.usage().used_slots;
    stage("open", Duration::ZERO)?;

    let server = Server::on(&store);
    let (report, longest) = server.run_until(|_| true)?;
    stage("serving", longest)?;

    let admission = Some(Admission {
        incarnation: report.incarnation,
        server: ServerId(0),
        start: Start(1),
        sound_runs: stonework_map::Runs::since(Start(0)),
        position: report.position,
        term: Term(1),
    });
    server.member.handle_orders(Orders {
        admission,
        ..Orders::default()
    });
    stage("admitted", server.run_until(|it| it.is_admitted)?.1)?;

    let (report, longest) = server.run_until(|report| {
        let mut shares = report.volumes.iter().flat_map(|it| &it.shares);
        shares.all(|it| it.whole_at > 0 || it.lacking_parts > 0)
    })?;
    stage("in sync", longest)?;

    let shares = Vec::from_iter(report.volumes.iter().flat_map(|it| &it.shares));
    ensure!(
        shares.iter().all(|it| it.whole_at > 0) && store.usage().used_slots == used_slots,
        "the pieces do not agree with the catalogs"
    );
    println!("{used_slots} parts in {} shares", shares.len());
    Ok(())
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Make(arguments) => make::make(&arguments),
        Command::Start { directory } => start(&directory),
    }
}
