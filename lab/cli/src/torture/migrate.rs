//! `stonework-lab migrate`: an exclusive volume goes back and forth between two gateways, through
//! standbys, while processes fail and a server lies.
//!
//! It is harsher than a hypervisor: the old host never stops writing, and a reader at the new one
//! never pauses. A standby's reads must not disturb the holder, and its first write must fence the
//! holder.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stonework_control::Size;
use stonework_dev::{Cluster, Shape, VOLUME};
use stonework_lab_harness::nbd::{Command, Request, Uri};
use stonework_lab_harness::{HOT_SPOT_BYTES, Profile};
use stonework_lab_history::clock::{Clock, monotonic_ns};
use stonework_lab_history::{Action, Record};
use stonework_lab_lies::server::{Mode, set_mode};
use stonework_map::Access;

use crate::torture::clients::GATEWAYS;
use crate::torture::load::{IncidentKind, Plan, Recorder, Session};
use crate::torture::manual::check_files;
use crate::torture::nodes::{MANAGER, TIMEOUT};
use crate::torture::testbed::{Testbed, TestbedArguments};

const VOLUME_BYTES: u64 = 8 << 20;
const LIAR: &str = "server-0";
/// A reader is given more reads than it can make before it is stopped.
const READS: usize = 100_000;

/// Migrate a volume between two gateways again and again, under load and faults, and check the
/// history
#[derive(clap::Args)]
pub struct Arguments {
    /// How many times
    #[arg(long, default_value_t = 100)]
    migrations: usize,
    /// Chooses the load and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    testbed: TestbedArguments,
}

struct Run<'a> {
    cluster: &'a Cluster,
    recorder: Arc<Recorder>,
    random: SmallRng,
    /// The writer at each holder in turn.
    writers: Vec<u32>,
}

/// Fails unless the history is linearizable, no standby disturbs a holder, and each takeover fences
/// the one before.
pub fn run(arguments: &Arguments) -> Result<()> {
    let shape = Shape {
        gateways: Some(2),
        size: Some(Size(VOLUME_BYTES)),
        servers: Some(arguments.testbed.code.width() as u16),
        ..Shape::default()
    };
    let mut testbed = Testbed::create(&arguments.testbed, shape)?;
    testbed.cluster.up()?;
    let history = testbed.directory().join("history");
    let recorder = Recorder::create(&history, Clock::local())?;
    let random = SmallRng::seed_from_u64(arguments.seed);
    let mut run = Run {
        cluster: &testbed.cluster,
        recorder: recorder.clone(),
        random,
        writers: Vec::new(),
    };
    let played = run.play(&testbed, arguments.migrations);
    println!(
        "{} migrations: {}",
        run.writers.len().saturating_sub(1),
        recorder.summary()
    );

    let (writers, mut writes) = (run.writers, Vec::new());
    let note = |record: &Record| {
        writes.extend(matches!(record.action, Action::Write(_)).then_some(*record))
    };
    let checked = recorder
        .finish(|_| None)
        .and_then(|()| check_files(&[history], false, note));
    testbed.conclude([played, checked, check_fences(&writers, &writes)])
}

fn check_fences(writers: &[u32], writes: &[Record]) -> Result<()> {
    let by = |client| writes.iter().filter(move |write| write.client == client);
    for pair in writers.windows(2) {
        let first_ns = by(pair[1])
            .map(|write| write.ended_ns)
            .min()
            .context("a holder never wrote")?;
        if let Some(late) = by(pair[0]).find(|write| write.invoked_ns > first_ns) {
            bail!("a fenced gateway acknowledged a write: {late}");
        }
    }
    Ok(())
}

impl Run<'_> {
    fn play(&mut self, testbed: &Testbed, migrations: usize) -> Result<()> {
        set_mode(self.cluster, LIAR, Mode::Random, &std::env::current_exe()?)?;
        self.cluster
            .admin()?
            .attach(VOLUME, GATEWAYS[0], Access::Exclusive, true)?;
        self.await_serving(GATEWAYS[0])?;
        let mut writer = self.writer(GATEWAYS[0])?;
        for number in 1..=migrations {
            testbed.check_interruption()?;
            writer = self
                .migrate(writer, GATEWAYS[number % 2])
                .with_context(|| format!("in migration {number}"))?;
        }
        let sweep = self.session(
            &writer.host,
            Plan::Sweep {
                command: Command::Read,
                span_bytes: VOLUME_BYTES,
            },
        )?;
        writer.stop();
        finish(vec![writer, sweep])
    }

    /// Moves the volume to the gateway `new`, and returns the writer there.
    fn migrate(&mut self, old_writer: Session, new: &str) -> Result<Session> {
        await_progress(&old_writer)?;
        let began_ns = monotonic_ns();
        let mut admin = self.cluster.admin()?;
        admin.attach_standby(VOLUME, new, false)?;
        self.await_serving(new)?;
        let reader = self.reader(new)?;
        [&reader, &old_writer]
            .into_iter()
            .try_for_each(await_progress)?;
        let attachments = admin.show_volume(VOLUME)?.attachments;
        ensure!(
            attachments.len() == 2 && attachments.iter().all(|it| it.standby == (it.node == new)),
            "a standby that only read has taken over"
        );
        self.check_undisturbed(&old_writer, began_ns)?;

        let victim = *[
            None,
            Some(&*old_writer.host),
            Some(new),
            Some(MANAGER),
            Some("server-1"),
        ]
        .choose(&mut self.random)
        .unwrap_or(&None);
        let writer = self.writer(new)?;
        if let Some(victim) = victim {
            // The takeover is a matter of milliseconds, and this lands before it, in it or after
            // it.
            std::thread::sleep(Duration::from_micros(self.random.random_range(0..8000)));
            self.cluster.kill(victim)?;
            std::thread::sleep(Duration::from_millis(self.random.random_range(0..200)));
            self.cluster.start(&[victim])?;
        }
        wait_for("the takeover", || {
            Ok(admin
                .show_volume(VOLUME)?
                .attachments
                .iter()
                .all(|it| it.node == new))
        })?;
        [&writer, &reader]
            .into_iter()
            .try_for_each(await_progress)?;
        if victim != Some(new) {
            [&writer, &reader]
                .into_iter()
                .try_for_each(|session| self.check_undisturbed(session, began_ns))?;
        }
        // The old writer must be gone before its gateway becomes the standby, or it would be the
        // one to take over.
        [&old_writer, &reader].into_iter().for_each(Session::stop);
        finish(vec![old_writer, reader]).map(|()| writer)
    }

    fn check_undisturbed(&self, session: &Session, since_ns: u64) -> Result<()> {
        let mut incidents = self
            .recorder
            .incidents()
            .into_iter()
            .filter(|it| it.kind != IncidentKind::Served);
        let incident = incidents.find(|it| it.client == session.client && it.at_ns >= since_ns);
        incident.map_or(Ok(()), |incident| {
            bail!("{session} was disturbed: {incident}")
        })
    }

    fn await_serving(&self, gateway: &str) -> Result<()> {
        let mut admin = self.cluster.admin()?;
        wait_for(gateway, || {
            Ok(admin
                .show_volume(VOLUME)?
                .attachments
                .iter()
                .any(|it| it.node == gateway && it.serving))
        })
    }

    fn writer(&mut self, gateway: &str) -> Result<Session> {
        let plan = Plan::Random {
            profile: Profile::HotSpot,
            seed: self.random.random(),
            rate: 3000,
            depth: 8,
            span_bytes: VOLUME_BYTES,
        };
        self.session(gateway, plan)
            .inspect(|session| self.writers.push(session.client))
    }

    fn reader(&mut self, gateway: &str) -> Result<Session> {
        let offsets = std::iter::repeat_with(|| {
            HOT_SPOT_BYTES + 4096 * self.random.random_range(0..16) - (32 << 10)
        });
        let reads = offsets
            .take(READS)
            .map(|offset| Request {
                command: Command::Read,
                offset,
                length: 8192,
            })
            .collect();
        self.session(gateway, Plan::Listed(reads))
    }

    fn session(&self, gateway: &str, plan: Plan) -> Result<Session> {
        let uri = self
            .cluster
            .node(gateway)?
            .uri(VOLUME)
            .context("not a gateway")?;
        let uri: Uri = uri.parse().map_err(|error| anyhow!("{error}"))?;
        Ok(Session::over_nbd(
            &self.recorder,
            gateway,
            VOLUME,
            &uri,
            plan,
        ))
    }
}

fn await_progress(session: &Session) -> Result<()> {
    let soon_ns = monotonic_ns() + 30_000_000;
    wait_for(&session.to_string(), || {
        Ok(session.is_served_through(soon_ns) || session.has_ended())
    })
}

fn wait_for(what: &str, done: impl FnMut() -> Result<bool>) -> Result<()> {
    ensure!(
        stonework_dev::wait_until(TIMEOUT, Duration::from_millis(5), done)?,
        "gave up waiting for {what}"
    );
    Ok(())
}

fn finish(sessions: Vec<Session>) -> Result<()> {
    let stuck = Session::finish(sessions, TIMEOUT)?;
    ensure!(stuck.is_empty(), "calls never ended: {}", stuck.join(", "));
    Ok(())
}
