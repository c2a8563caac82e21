//! `stonework backup serve`: backs volumes up when their rules say so, and when the API has asked.
//!
//! It keeps nothing that matters, and so may be killed at any time. The bucket says when each volume was last
//! backed up, and what to build on. The manager's notes do not decide what is due: they may be lost, or be of
//! another name, bucket or clock, and each needless back-up pushes an older one out.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stonework_backup::{BackupId, Repository};
use stonework_control::{BackupNews, ManagerClient, NodeConfig, Role, VolumeView};
use stonework_map::VolumeId;

use super::settings::Settings;
use super::take::{Backup, Outcome};
use super::turn::Turn;
use crate::image::{CopyMonitor, is_unfinished_name};
use crate::output::describe;

const TICK: Duration = Duration::from_millis(100);
const REQUESTS_INTERVAL: Duration = Duration::from_secs(2);

/// The longest time between two looks at all volumes, and before a failed back-up is tried again.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// How many back-ups may wait for the cluster without a place. Volumes whose last one has failed get half of that.
const MAX_WAITING: usize = 128;

/// A volume that may need a back-up. Requests come first, and then those that were tried longest ago.
#[derive(Clone)]
struct Due {
    /// The time between its back-ups, unless this one has been asked for.
    every_seconds: Option<u64>,
    id: VolumeId,
    name: String,
    /// When its last back-up was taken, by the manager's notes.
    noted_seconds: u64,
}

/// How a volume's last attempt has ended.
struct Tried {
    name: String,
    began: Instant,
    ended: Instant,
    /// How old its newest back-up was when the attempt began, unless that has failed.
    age_seconds: Option<u64>,
    /// That back-up, if a namesake's would keep the name in the bucket without it.
    watched: Option<BackupId>,
}

struct Job<'scope> {
    turn: Turn,
    thread: ScopedJoinHandle<'scope, Tried>,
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
        let mut tried = BTreeMap::new();
        tracing::info!("serving back-ups");

        thread::scope(|scope| {
            let mut running = BTreeMap::<VolumeId, Job>::new();
            while !self.is_stopping.load(Relaxed) {
                let now = Instant::now();
                for (id, job) in running.extract_if(.., |_, it| it.thread.is_finished()) {
                    // What was due while it ran is judged anew.
                    scheduled.retain(|it: &Due| it.id != id);
                    requested.retain(|it: &Due| it.id != id);
                    tried.insert(id, job.thread.join().expect("a panic ends the process"));
                }

                if now >= next_look {
                    scheduled = or_nothing(self.scheduled(&mut admin, &mut tried));
                    next_look = Instant::now() + pause;
                }
                if now >= next_poll {
                    requested = or_nothing(requested_of(&mut admin));
                    next_poll = Instant::now() + REQUESTS_INTERVAL;
                }

                let parallel = self.settings.parallel.get();
                let mut places = running.values().filter(|it| it.turn.review(now)).count();
                for job in running.values() {
                    places += usize::from(places < parallel && job.turn.grant());
                }
                for due in requested.iter().chain(&scheduled) {
                    let waiting = running.len() - places;
                    if places >= parallel || waiting >= MAX_WAITING {
                        break;
                    }
                    let failure = tried.get(&due.id).filter(|it| it.age_seconds.is_none());
                    let must_wait = failure.is_some_and(|it| {
                        now < it.ended + pause.max(REQUESTS_INTERVAL) || waiting >= MAX_WAITING / 2
                    });
                    if !must_wait && !running.contains_key(&due.id) {
                        let (turn, own) = (Turn::new(), due.clone());
                        let shared = turn.clone();
                        let thread = scope.spawn(move || self.back_up(own, shared));
                        running.insert(due.id, Job { turn, thread });
                        places += 1;
                    }
                }
                thread::sleep(TICK);
            }
            while running.values().any(|it| !it.thread.is_finished()) {
                running.values().for_each(|it| _ = it.turn.grant());
                thread::sleep(TICK);
            }
        });
        Ok(())
    }

    /// Tells the manager of each schedule that it lacks, so that it can say what is overdue while this is down.
    fn scheduled(
        &self,
        admin: &mut ManagerClient,
        tried: &mut BTreeMap<VolumeId, Tried>,
    ) -> Result<Vec<Due>> {
        let noted = admin.list_backups(false)?.into_iter().map(|it| (it.id, it));
        let noted = BTreeMap::from_iter(noted);
        let volumes = BTreeMap::from_iter(admin.list_volumes()?.into_iter().map(|it| (it.id, it)));
        tried.retain(|id, it| volumes.get(id).is_some_and(|volume| volume.name == it.name));

        let mut due = Vec::new();
        for volume in volumes.into_values() {
            let mut every = self.settings.rule_for(&volume.name).and_then(|it| it.every);
            // What an import has left behind gets no back-up, and so is soon shown as overdue.
            let is_unfinished = is_unfinished_name(&volume.name);
            if is_unfinished && is_being_copied(admin, &volume)? {
                every = None;
            }
            let notes = noted.get(&volume.id);
            if notes.and_then(|it| it.every_seconds) != every {
                admin.note_backup(volume.id, BackupNews::Scheduled(every))?;
            }

            if every.is_some() && !is_unfinished {
                let last = notes.and_then(|it| it.last);
                due.push(Due {
                    every_seconds: every,
                    id: volume.id,
                    name: volume.name,
                    noted_seconds: last.map_or(0, |it| it.taken_at_seconds),
                });
            }
        }

        // A bucket that fails is reported by the back-ups that are due.
        let has_backups = (!due.is_empty())
            .then(|| self.repository.names().ok())
            .flatten();
        let watched_of = |it: &Due| tried.get(&it.id)?.watched;
        let watched = (due.iter()).filter_map(|it| Some((&*it.name, watched_of(it)?)));
        let missing = (has_backups.as_ref())
            .and_then(|_| self.repository.missing(watched).ok())
            .unwrap_or_default();
        let age_of = |it: &Tried| Some(it.age_seconds? + it.began.elapsed().as_secs());
        due.retain(|it| {
            let age = tried.get(&it.id).and_then(age_of);
            age.is_none_or(|age| Some(age) >= it.every_seconds)
                || it.noted_seconds == 0
                || has_backups.as_ref().is_some_and(|has| !has(&it.name))
                || watched_of(it).is_some_and(|id| missing.contains(&id))
        });
        due.sort_by_key(|it| (tried.get(&it.id).map(|it| it.began), it.noted_seconds));
        Ok(due)
    }

    fn back_up(
        &self,
        Due {
            every_seconds,
            id,
            name,
            ..
        }: Due,
        turn: Turn,
    ) -> Tried {
        let began = Instant::now();
        let run = || {
            let volume = self.config.client()?.show_volume(&name)?;
            ensure!(volume.id == id, "another volume has taken the name");
            let backup = Backup {
                config: self.config,
                repository: self.repository,
                volume: &volume,
                is_full: false,
                retention: self.settings.retention_of(&name),
                turn,
                is_noted: true,
            };
            let mut monitor = CopyMonitor {
                progress: &mut drop,
                interrupted: self.is_stopping,
                meant: Some(volume.clone()),
            };
            backup.run_if_due(every_seconds, &mut monitor)
        };

        let outcome = run();
        let shared = outcome.as_ref().ok().filter(|it| it.has_namesakes);
        let watched = shared.map(|it| it.newest.id);
        let age_seconds = match outcome {
            Ok(it) if it.age_seconds.is_some() => it.age_seconds,
            Ok(Outcome { newest: it, .. }) => {
                tracing::info!(
                    volume = name,
                    number = it.id.number,
                    full = it.parent.is_none(),
                    bytes = it.stream_bytes,
                    "made a back-up"
                );
                Some(0)
            }
            Err(error) => {
                tracing::warn!(
                    volume = name,
                    error = describe(&error),
                    "a back-up has failed"
                );
                None
            }
        };
        Tried {
            name,
            began,
            ended: Instant::now(),
            age_seconds,
            watched,
        }
    }
}

fn is_being_copied(admin: &mut ManagerClient, volume: &VolumeView) -> Result<bool> {
    let is_attached = |name: &String| volume.attachments.iter().any(|it| it.node == *name);
    Ok(!volume.attachments.is_empty()
        && (admin.list_nodes()?.iter())
            .any(|it| it.role == Role::Ephemeral && is_attached(&it.name)))
}

fn requested_of(admin: &mut ManagerClient) -> Result<Vec<Due>> {
    let requested = admin.list_backups(true)?.into_iter().map(|it| Due {
        every_seconds: None,
        id: it.id,
        name: it.volume,
        noted_seconds: 0,
    });
    Ok(requested.collect())
}

fn or_nothing(due: Result<Vec<Due>>) -> Vec<Due> {
    due.inspect_err(|it| tracing::warn!(error = describe(it), "cannot ask the manager what is due"))
        .unwrap_or_default()
}
