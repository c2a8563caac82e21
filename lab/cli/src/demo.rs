//! `stonework-lab demo`: half a minute's story on real processes. A server lies, the reads stay
//! right, the liar is named, and the cluster heals.
//!
//! A demo that only printed its story would show nothing. So each claim is printed only after it
//! has been seen to hold, and the demo fails if one does not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use console::style;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use stonework_control::{Confidence, Health, ManagerClient, NodeConfig, Size, Status};
use stonework_dev::{Shape, Signal, VOLUME, binary_beside_this, flag_on};
use stonework_lab_harness::nbd::Command;
use stonework_lab_harness::{Disk, Fixture, Profile, Region, connect};
use stonework_lab_lies::server::{Mode, set_mode};

const VOLUME_SIZE: Size = Size(32 << 20);
/// The guest reads eight blocks for each one that it writes.
const GUEST: Profile = Profile::Pages {
    write_share: 1.0 / 9.0,
};
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(120);

/// Watch a server lie, get named and get replaced, while every read stays right. It takes half a
/// minute
#[derive(clap::Args, Debug)]
pub struct Arguments {
    /// How long each step stays, for reading it and looking at the web page
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    pause: u16,
}

struct Story {
    cluster: Fixture,
    admin: ManagerClient,
    /// The guest's connection, and what it must find there.
    disk: Disk,
    region: Region,
    reads: u64,
    pause: Duration,
    interrupted: Arc<AtomicBool>,
}

/// Runs `stonework-lab demo`.
pub fn run(arguments: &Arguments) -> Result<()> {
    let interrupted = flag_on(&[Signal::INT, Signal::TERM, Signal::HUP])?;
    heading(1, "A cluster starts on this machine");
    let mut cluster = Fixture::temporary(
        &binary_beside_this()?,
        &std::env::temp_dir(),
        "stonework-demo-",
    )?;
    cluster.create(Shape {
        size: Some(VOLUME_SIZE),
        ..Shape::default()
    })?;
    cluster.up()?;

    let settings = cluster.settings();
    let url = cluster.web_url().unwrap_or_default();
    println!(
        "   A manager, a gateway and {} servers, each a process of its own.",
        settings.servers
    );
    println!(
        "   Each block is coded {}: it lies on 6 servers, and any 4 can rebuild it.",
        settings.code
    );
    println!("   Watch it in a browser, too: {}", style(url).underlined());

    let mut disk = connect(cluster.gateways()[0].address, VOLUME, TIMEOUT)?;
    let mut region = Region::new(0..VOLUME_SIZE.0);
    region.sweep(&mut disk, Command::Write)?;

    let pause = Duration::from_secs(arguments.pause.into());
    Story {
        admin: cluster.admin()?,
        cluster,
        disk,
        region,
        reads: 0,
        pause,
        interrupted,
    }
    .tell()?;
    println!("\nThe cluster and its files are gone. For one to keep, run `stonework dev up`.");
    Ok(())
}

fn heading(number: u8, title: &str) {
    println!(
        "{}{}",
        if number > 1 { "\n" } else { "" },
        style(format!("{number}. {title}")).bold()
    );
}

fn seen(fact: &str) {
    println!("   {} {fact}", style("✓").green().bold());
}

impl Story {
    fn tell(mut self) -> Result<()> {
        let liar = self.members()?.remove(0);
        self.set_mode(&liar, Mode::Honest)?;
        self.await_health()?;

        heading(2, "A guest uses its disk");
        println!(
            "   It has written {VOLUME_SIZE} over NBD. It goes on, and checks every byte that it reads."
        );
        self.linger()?;
        self.check_all("")?;

        heading(3, &format!("{liar} begins to lie"));
        println!(
            "   It has its true key and answers on time, but it spoils the data in its answers."
        );
        self.set_mode(&liar, Mode::Corrupt)?;
        let charge = |status: &Status| {
            status
                .suspects
                .iter()
                .find(|suspect| suspect.name == liar && suspect.weight == Confidence::Certain)
                .cloned()
        };
        let suspect = self.work_until(0, charge)?;
        self.linger()?;
        self.check_all(", while it lies")?;

        heading(4, "The liar is named");
        println!(
            "   Each fragment must match the seal that its writer made. `stonework status` says:"
        );
        let name = style(&suspect.name).magenta().bold();
        let accusers = suspect.accusers.join(" and ");
        seen(&format!("{name} {}, says {accusers}", suspect.misbehaviour));
        self.linger()?;

        heading(5, "The cluster heals");
        println!(
            "   No accusation removes a server. The operator does: `stonework server remove --force {liar}`"
        );
        self.replace(&liar)?;
        self.linger()?;

        heading(6, "The proof");
        let others = &self.members()?[1..3];
        println!(
            "   {liar} is gone. Now {} are killed too, so reads need the rebuilt data.",
            others.join(" and ")
        );
        others
            .iter()
            .try_for_each(|server| self.cluster.kill(server))?;
        self.check_all(", with 3 of the 8 servers gone")
    }

    /// The members of the volume's first group.
    fn members(&mut self) -> Result<Vec<String>> {
        // A reader of our own would make the holder commit sooner, so the gateway's key asks.
        let gateway = NodeConfig {
            key_file: self.cluster.gateways()[0].key_file.clone(),
            manager: self.cluster.manager_address()?,
        };
        let credentials = gateway.client()?.find(VOLUME)?.credentials;
        let servers = self.admin.list_servers()?;
        let group = credentials.groups.first();
        let seats = group.context("the volume has no group")?.members.iter();
        let views = seats.filter_map(|seat| {
            servers
                .iter()
                .find(|server| server.id == seat.endpoint.server)
        });
        Ok(views.map(|server| server.name.clone()).collect())
    }

    fn set_mode(&self, server: &str, mode: Mode) -> Result<()> {
        set_mode(&self.cluster, server, mode, &std::env::current_exe()?)
    }

    fn replace(&mut self, liar: &str) -> Result<()> {
        let started = Instant::now();
        let servers = self.admin.status()?.servers.total;
        self.admin.remove_server(liar, true)?;
        self.work_until(0, |status| (status.servers.total < servers).then_some(()))?;
        self.await_health()?;
        self.cluster.stop(liar)?;
        seen(&format!(
            "Its share was rebuilt on others in {:.1} s, and the health is ok.",
            started.elapsed().as_secs_f64()
        ));
        Ok(())
    }

    fn check_all(&mut self, circumstance: &str) -> Result<()> {
        self.region.sweep(&mut self.disk, Command::Read)?;
        let reads = HumanCount(self.reads);
        seen(&format!(
            "All {VOLUME_SIZE} read back right{circumstance}. {reads} reads so far, none wrong."
        ));
        Ok(())
    }

    fn await_health(&mut self) -> Result<()> {
        let check = self.admin.start_sync_check()?;
        self.work_until(check, |status| (status.health == Health::Ok).then_some(()))
    }

    fn linger(&mut self) -> Result<()> {
        let until = Instant::now() + self.pause;
        self.work_for(self.pause + TIMEOUT, 0, |_| {
            (Instant::now() >= until).then_some(())
        })
    }

    fn work_until<T>(&mut self, check: u64, outcome: impl Fn(&Status) -> Option<T>) -> Result<T> {
        self.work_for(TIMEOUT, check, outcome)
    }

    /// Keeps the guest at work, and a line about it on the screen, until the status since `check`
    /// has an outcome.
    fn work_for<T>(
        &mut self,
        timeout: Duration,
        check: u64,
        outcome: impl Fn(&Status) -> Option<T>,
    ) -> Result<T> {
        let line = ProgressBar::new_spinner()
            .with_style(ProgressStyle::with_template("   {spinner} {wide_msg}")?);
        let line = line.with_finish(ProgressFinish::AndClear);
        let started = Instant::now();
        loop {
            ensure!(
                !self.interrupted.load(Ordering::Relaxed),
                "interrupted; the cluster and its files are gone"
            );
            let status = self.admin.status_since(check)?;
            let looked_at = Instant::now();
            if let Some(outcome) = outcome(&status) {
                return Ok(outcome);
            }
            ensure!(
                started.elapsed() < timeout,
                "the demo is stuck; the cluster says: {}",
                status.reasons.join("; ")
            );
            let repair = status.moves.first().map_or(String::new(), |it| {
                format!(", {} is rebuilding: {}%", it.to, it.progress_permille / 10)
            });
            let reads = HumanCount(self.reads);
            line.set_message(format!(
                "{reads} reads, none wrong; health {}{repair}",
                status.health
            ));
            while looked_at.elapsed() < LOOK_INTERVAL {
                let request = self.region.step(&mut self.disk, GUEST)?;
                self.reads += u64::from(request.command == Command::Read);
            }
        }
    }
}
