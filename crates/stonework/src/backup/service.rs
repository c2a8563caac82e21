//! `stonework backup serve`: backs volumes up when their rules say so, and when the API has asked.
//!
//! It keeps nothing that matters. The manager knows when each volume was last backed up, and the bucket what
//! to build on, so the service may be killed at any time.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use stonework_backup::Repository;
use stonework_control::{BackupNews, ManagerClient, NodeConfig};
use stonework_map::VolumeId;

use super::settings::Settings;
use super::take::Backup;
use crate::image::{CopyMonitor, is_unfinished_name};
use crate::output::describe;

const TICK: Duration = Duration::from_millis(100);
const REQUESTS_INTERVAL: Duration = Duration::from_secs(2);

/// The longest time between two looks at all volumes, and before a failed back-up is tried again.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// A volume that needs a back-up. Those that have waited longest come first, and requests before all.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Due {
    since_seconds: u64,
    id: VolumeId,
    name: String,
}

pub struct Service<'a> {
    pub config: &'a NodeConfig,
    pub settings: &'a Settings,
    pub repository: &'a Repository,
    pub is_stopping: &'a AtomicBool,
}

impl Service<'_> {
    pub fn run(&self) -> Result<()> {
        let mut admin = self.config.client()?;
        let shortest = self
            .settings
            .schedule
            .iter()
            .filter_map(|it| it.every)
            .min();
        let pause = shortest.map_or(MAX_PAUSE, |it| {
            (Duration::from_secs(it) / 10).min(MAX_PAUSE)
        });
        let (mut next_look, mut next_poll) = (Instant::now(), Instant::now());
        let (mut scheduled, mut requested) = (Vec::new(), Vec::new());
        let mut resting = BTreeMap::new();
        tracing::info!("serving back-ups");

        thread::scope(|scope| {
            let mut running = BTreeMap::<VolumeId, thread::ScopedJoinHandle<bool>>::new();
            while !self.is_stopping.load(Relaxed) {
                let now = Instant::now();
                for (id, job) in running.extract_if(.., |_, it| it.is_finished()) {
                    // What was due while it ran is judged anew.
                    scheduled.retain(|it: &Due| it.id != id);
                    requested.retain(|it: &Due| it.id != id);
                    if !job.join().expect("a panic ends the process") {
                        resting.insert(id, now + pause.max(REQUESTS_INTERVAL));
                    }
                }
                resting.retain(|_, until| *until > now);

                if now >= next_look {
                    scheduled = or_nothing(self.scheduled(&mut admin));
                    next_look = Instant::now() + pause;
                }
                if now >= next_poll {
                    requested = or_nothing(requested_of(&mut admin));
                    next_poll = Instant::now() + REQUESTS_INTERVAL;
                }

                for Due { id, name, .. } in requested.iter().chain(&scheduled) {
                    if running.len() == self.settings.parallel.get() {
                        break;
                    }
                    if !running.contains_key(id) && !resting.contains_key(id) {
                        let name = name.clone();
                        running.insert(*id, scope.spawn(move || self.back_up(&name)));
                    }
                }
                thread::sleep(TICK);
            }
        });
        Ok(())
    }

    /// Tells the manager of each schedule that it lacks, so that it can say what is overdue while this is down.
    fn scheduled(&self, admin: &mut ManagerClient) -> Result<Vec<Due>> {
        let noted = admin.list_backups(false)?.into_iter().map(|it| (it.id, it));
        let noted = BTreeMap::from_iter(noted);
        let mut due = Vec::new();

        for volume in admin.list_volumes()? {
            let rule = self.settings.rule_for(&volume.name);
            let every =
                (rule.and_then(|it| it.every)).filter(|_| !is_unfinished_name(&volume.name));
            let notes = noted.get(&volume.id);
            if notes.and_then(|it| it.every_seconds) != every {
                admin.note_backup(volume.id, BackupNews::Scheduled(every))?;
            }

            let last = notes.and_then(|it| it.last);
            let since =
                every.map(|every| last.map_or(0, |it| it.taken_at_seconds.saturating_add(every)));
            if let Some(since_seconds) = since
                && since_seconds <= UNIX_EPOCH.elapsed()?.as_secs()
            {
                due.push(Due {
                    since_seconds,
                    id: volume.id,
                    name: volume.name,
                });
            }
        }
        due.sort();
        Ok(due)
    }

    /// Returns whether it has succeeded.
    fn back_up(&self, name: &str) -> bool {
        let run = || {
            let volume = self.config.client()?.show_volume(name)?;
            let backup = Backup {
                config: self.config,
                repository: self.repository,
                volume: &volume,
                is_full: false,
                retention: self.settings.retention_of(name),
            };
            backup.run(&mut CopyMonitor {
                progress: &mut drop,
                interrupted: self.is_stopping,
                meant: Some(volume.clone()),
            })
        };

        let outcome = run();
        match &outcome {
            Ok(it) => tracing::info!(
                volume = name,
                number = it.id.number,
                full = it.parent.is_none(),
                bytes = it.stream_bytes,
                "made a back-up"
            ),
            Err(error) => tracing::warn!(
                volume = name,
                error = describe(error),
                "a back-up has failed"
            ),
        }
        outcome.is_ok()
    }
}

fn requested_of(admin: &mut ManagerClient) -> Result<Vec<Due>> {
    let requested = admin.list_backups(true)?.into_iter().map(|it| Due {
        since_seconds: 0,
        id: it.id,
        name: it.volume,
    });
    Ok(requested.collect())
}

fn or_nothing(due: Result<Vec<Due>>) -> Vec<Due> {
    due.inspect_err(|it| tracing::warn!(error = describe(it), "cannot ask the manager what is due"))
        .unwrap_or_default()
}
