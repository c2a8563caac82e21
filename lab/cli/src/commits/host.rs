//! A stand-in for a gateway: it watches the manager, reports traffic, and commits volumes that hold nothing.
//!
//! It has the servers' keys, and signs their votes itself.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stonework_control::{AttachmentId, ManagerClient, Serving, Traffic, VolumeIo};
use stonework_map::{
    Afterwards, CatalogRoot, Certificate, Commit, Credentials, Declined, Group, Incarnation, Mark,
    NodeKey, Petition, Pinned, PublicKey, Statement, Volume, VotedCatalog,
};

use super::worker::spawn_or_exit;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// One commit in so many leaves its log.
const COMMITS_PER_LOG: u32 = 16;

/// About the size of a real index's root.
const ROOT_BYTES: usize = 128;

pub(super) struct Host {
    manager: ManagerClient,
    server_keys: Arc<HashMap<PublicKey, NodeKey>>,
    volumes: Vec<(AttachmentId, Credentials)>,
}

impl Host {
    pub(super) fn open(
        manager: ManagerClient,
        server_keys: Arc<HashMap<PublicKey, NodeKey>>,
        names: &[String],
    ) -> Result<Self> {
        let mut host = Self {
            manager,
            server_keys,
            volumes: Vec::new(),
        };
        let mut serving = Vec::new();
        for (index, name) in names.iter().enumerate() {
            let found = persist(|| host.manager.find(name))?;
            let (incarnation, after) = (
                Incarnation(rand::random()),
                found.credentials.volume.generation,
            );
            host.volumes.push((found.attachment.id, found.credentials));
            let volume = host.petition(index, &Petition::Open { incarnation, after })?;
            ensure!(
                volume.user.is_some_and(|it| it.incarnation == incarnation),
                "{name} has not been opened"
            );
            serving.push(Serving {
                shut_out: None,
                attachment: found.attachment.id,
                volume: volume.id,
                revision: volume.revision,
                size_bytes: 0,
                reconnects_below_bytes: 0,
                uri: Some(format!("nbd://localhost/{name}")),
            });
        }
        let watcher = host.manager.clone();
        spawn_or_exit(move || watch_for_ever(watcher, &serving))?;
        Ok(host)
    }

    /// Commits at random times, the first volumes far more often than the last, and prints how long each takes.
    /// It fails if the manager refuses a commit, or has lost one.
    pub(super) fn commit_for_ever(mut self, mean_gap: Duration) -> Result<()> {
        let mut due = Instant::now();
        loop {
            due += mean_gap.mul_f64(-(1.0 - rand::random::<f64>()).ln());
            thread::sleep(due.saturating_duration_since(Instant::now()));

            let index = ((self.volumes.len() + 1) as f64).powf(rand::random()) as usize - 1;
            let index = index.min(self.volumes.len() - 1);
            let commit = self.next_commit(&self.volumes[index].1);
            // A real commit that is late covers all that has been written meanwhile, so none is made up for.
            due = Instant::now();
            let volume = self.petition(index, &Petition::Commit(commit.clone().into()))?;
            ensure!(
                (volume.view.commit, &volume.view.root) == (commit.after + 1, &commit.root),
                "{} lacks its commit {}",
                volume.name,
                commit.after + 1
            );
            writeln!(io::stdout(), "{}", due.elapsed().as_micros())?;
        }
    }

    fn petition(&mut self, index: usize, petition: &Petition) -> Result<&Volume> {
        let (attachment, credentials) = &mut self.volumes[index];
        let id = credentials.volume.id;
        *credentials = persist(|| self.manager.petition(*attachment, id, petition.clone()))?;
        Ok(&credentials.volume)
    }

    /// A commit that changes the catalog of each of the volume's groups.
    fn next_commit(&self, credentials: &Credentials) -> Commit {
        let (volume, groups) = (&credentials.volume, credentials.groups.iter());
        let mark = Mark {
            generation: volume.generation,
            number: volume.view.commit + 2,
        };
        Commit {
            after: volume.view.commit,
            mark,
            root: rand::random::<[u8; ROOT_BYTES]>().into(),
            catalogs: groups
                .clone()
                .map(|it| self.vote(volume, it, mark))
                .collect(),
            epochs: groups.map(|it| (it.id, it.epoch)).collect(),
            pins: Vec::new(),
            afterwards: match rand::random_ratio(1, COMMITS_PER_LOG) {
                true => Afterwards::NewLog,
                false => Afterwards::Continue,
            },
            lost_entries: 0,
            flattened_blocks: 0,
            barrier: None,
            repair: credentials.demands.repair.clone(),
            loan: Default::default(),
        }
    }

    fn vote(&self, volume: &Volume, group: &Group, mark: Mark) -> VotedCatalog {
        let quota_parts = volume.share(group.id).map_or(0, |it| it.quota_parts);
        let catalog = CatalogRoot {
            parts: quota_parts.min(volume.view.commit + 1),
            ..CatalogRoot::default()
        };
        let pinned = Pinned::default();
        let vote = Statement::Vote {
            volume: volume.id,
            group: group.id,
            after: volume.view.commit,
            mark,
            catalog,
            pinned,
        };
        let voters = (0..).zip(&group.members).take(group.code.quorum());
        let votes = voters.map(|(position, seat)| {
            vote.sign(&self.server_keys[&seat.endpoint.key], position, seat.since)
        });
        VotedCatalog {
            group: group.id,
            catalog,
            pinned,
            votes: Certificate(votes.collect()),
        }
    }
}

fn persist<T>(mut call: impl FnMut() -> Result<T, stonework_control::Error>) -> Result<T> {
    loop {
        match call() {
            Err(error) if error.declined() != Declined::Detached => thread::sleep(RETRY_PAUSE),
            outcome => return Ok(outcome?),
        }
    }
}

fn watch_for_ever(mut manager: ManagerClient, serving: &[Serving]) -> Result<()> {
    let io = VolumeIo {
        writes: 1,
        written_bytes: 4096,
        ..VolumeIo::default()
    };
    let traffic = Traffic {
        span_ms: 1000,
        oldest_request_ms: 1,
        volumes: serving.iter().map(|it| (it.attachment, io)).collect(),
        ..Traffic::default()
    };
    let (mut seen, mut wait) = (0, Duration::ZERO);
    loop {
        seen = persist(|| manager.watch(seen, serving, wait))?.digest;
        wait = persist(|| manager.report_traffic(traffic.clone()))?;
    }
}
