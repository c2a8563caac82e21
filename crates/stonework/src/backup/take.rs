//! Makes one back-up of a volume, and prunes the older ones.
//!
//! The stream is a difference, as `volume export-diff` writes it. The volume keeps the back-up's snapshot until
//! the next has been compared with it. If that snapshot is gone, the next back-up is full.

use anyhow::{Context, Result, anyhow};
use stonework_backup::{Disk, Manifest, Repository, Retention, Series, Upload, VolumeKey};
use stonework_client::{Error, Volume};
use stonework_control::{
    BACKUP_SNAPSHOT_PREFIX, BackupNews, LastBackup, ManagerClient, NodeConfig, SnapshotName,
    SnapshotState, SnapshotView, VolumeView, is_backup_snapshot_name,
};
use stonework_map::{Access, PinId};
use stonework_rbd_diff::{Header, Origin};

use super::now_seconds;
use super::turn::Turn;
use crate::image::{
    CopyMonitor, EphemeralAttachment, ProgressCounters, identity, write_difference,
};
use crate::output;
use crate::snap::after_flattening;

const FLATTENING_SECONDS: u64 = 60;

pub struct Backup<'a> {
    pub config: &'a NodeConfig,
    pub repository: &'a Repository,
    pub volume: &'a VolumeView,
    /// Whether to begin a new chain in any case.
    pub is_full: bool,
    pub retention: Retention,
    pub turn: Turn,
    /// Whether the manager is told. It has one note for each volume, which is about the schedule's bucket.
    pub is_noted: bool,
}

pub struct Outcome {
    /// The volume's newest back-up.
    pub newest: Manifest,
    /// How old that is, if none was due.
    pub age_seconds: Option<u64>,
    /// Whether other volumes have back-ups under its name.
    pub has_namesakes: bool,
}

impl Backup<'_> {
    pub fn run(&self, monitor: &mut CopyMonitor) -> Result<Manifest> {
        self.noting_failure(|admin, series| self.store_and_prune(admin, series, monitor))
    }

    /// Without `every_seconds` one is always due.
    pub fn run_if_due(
        &self,
        every_seconds: Option<u64>,
        monitor: &mut CopyMonitor,
    ) -> Result<Outcome> {
        self.noting_failure(|admin, series| {
            let has_namesakes = (series.backups()).any(|it| it.disk.volume() != self.volume_key());
            let outcome = |newest, age_seconds| Outcome {
                newest,
                age_seconds,
                has_namesakes,
            };
            let newest = series.newest_with_age(self.volume_key(), now_seconds());
            let Some((newest, age_seconds)) = newest.filter(|it| Some(it.1) < every_seconds) else {
                return Ok(outcome(self.store_and_prune(admin, series, monitor)?, None));
            };

            // The notes have been lost, or the run that has made this one has not ended well.
            let notes = admin.show_backups(&self.volume.name)?;
            if notes.last != Some(last(newest)) || notes.failure.is_some() {
                self.prune()?;
                admin.note_backup(self.volume.id, BackupNews::Done(PinId(0), last(newest)))?;
            }
            Ok(outcome(newest.clone(), Some(age_seconds)))
        })
    }

    fn noting_failure<T>(
        &self,
        work: impl FnOnce(&mut ManagerClient, Series) -> Result<T>,
    ) -> Result<T> {
        let mut admin = self.config.client()?;
        admin.keep_to(self.volume);
        let series = (self.turn).at_bucket(|| Ok(self.repository.series(&self.volume.name)?));
        let outcome = series.and_then(|series| work(&mut admin, series));
        if let Err(error) = &outcome
            && self.is_noted
        {
            let why = output::describe(error).replace('\n', "; ");
            let _ = admin.note_backup(self.volume.id, BackupNews::Failed(why));
        }
        outcome
    }

    fn store_and_prune(
        &self,
        admin: &mut ManagerClient,
        series: Series,
        monitor: &mut CopyMonitor,
    ) -> Result<Manifest> {
        let name = &self.volume.name;
        let known = Vec::from_iter(series.backups().map(|it| it.disk.snapshot));
        let base = (series.base()).filter(|it| it.disk.volume() == self.volume_key());
        let is_base =
            |it: &SnapshotView| base.is_some_and(|base| base.disk.snapshot == self.identity(it));
        let base = self
            .own_snapshots(admin, &known)?
            .into_iter()
            .find(is_base)
            .map(|it| it.id);
        // A later back-up would have deleted that snapshot. Without it, only the manager can tell of one.
        let taken = match base {
            Some(_) => None,
            None => admin.show_backups(name)?.last.map(|it| it.number),
        };
        // Killed runs leave theirs behind.
        self.delete_snapshots(admin, &known, |it| Some(it.id) != base)?;
        let upload = self.repository.begin(series, self.volume_key(), taken)?;

        let snapshot = SnapshotName {
            volume: name.clone(),
            snapshot: format!(
                "{}{:08x}",
                prefix(self.repository.tag()),
                rand::random::<u32>()
            ),
        };
        let snapshot = after_flattening(FLATTENING_SECONDS, || admin.create_snapshot(&snapshot))?;
        let since = base.filter(|_| !self.is_full);
        let stored = (monitor.await_snapshot(admin, &snapshot))
            .and_then(|()| self.store(upload, &snapshot, since, monitor));
        let manifest = stored.inspect_err(|_| {
            let _ = admin.delete_snapshot(&snapshot.full_name(), true);
        })?;

        let done = BackupNews::Done(snapshot.id, last(&manifest));
        let note = || match self.is_noted {
            true => admin.note_backup(self.volume.id, done.clone()),
            false => Ok(()),
        };
        (monitor.await_confirmation(note))
            .and_then(|()| self.delete_snapshots(admin, &known, |it| it.id < snapshot.id))
            .and_then(|()| self.prune())
            .context("the back-up is whole, but the older ones have not been pruned")?;
        Ok(manifest)
    }

    fn prune(&self) -> Result<()> {
        self.turn.at_bucket(|| {
            let series = self.repository.series(&self.volume.name)?;
            (self.repository).prune(&series, self.retention, now_seconds())?;
            Ok(())
        })
    }

    fn store(
        &self,
        mut upload: Upload,
        snapshot: &SnapshotView,
        since: Option<PinId>,
        monitor: &mut CopyMonitor,
    ) -> Result<Manifest> {
        let name = snapshot.full_name().to_string();
        // After an outage many snapshots are ready at once, and each open volume takes memory.
        self.turn.await_place();
        let mut attachment = EphemeralAttachment::begin(self.config, "backup-")?;
        attachment.attach(&name, Access::ReadOnly, false, monitor)?;
        let volume = attachment.open(&name, monitor)?;

        let (cluster, id) = self.volume_key();
        let disk = Disk {
            name: self.volume.name.clone(),
            cluster,
            id,
            size_bytes: volume.size_bytes(),
            block_bytes: volume.block_bytes(),
            taken_at_seconds: snapshot.taken_at_seconds,
            snapshot: self.identity(snapshot),
        };
        let size_bytes = disk.size_bytes;
        let header = Header {
            size_bytes,
            ..Header::default()
        };
        let (repository, turn) = (self.repository.clone(), self.turn.clone());
        // The end may wait for the bucket as long as a piece does, so a signal must be able to interrupt it too.
        let copy = move |volume: &Volume, counters: &ProgressCounters| {
            let put = |bytes: &[u8]| Ok(turn.at_bucket(|| upload.put(bytes))?);
            write_difference(volume, since, (&header, &Origin::default()), put, counters)?;
            Ok(turn.at_bucket(|| repository.finish(upload, disk, since.is_none()))?)
        };
        let copied = monitor.watch(volume, Some(size_bytes), copy);
        let (_, manifest) = copied.map_err(|error| match error.downcast_ref() {
            Some(Error::Fenced | Error::Refused) => anyhow!(
                "a snapshot that the back-up needs was deleted, as happens when the guest needs its space or a flattening ends\n\
                 hint: see `stonework status`, and run the back-up again"
            ),
            _ => error,
        })?;
        Ok(manifest)
    }

    fn volume_key(&self) -> VolumeKey {
        (self.config.manager.key.0, self.volume.id.0)
    }

    fn identity(&self, snapshot: &SnapshotView) -> [u8; 32] {
        identity(&self.config.manager.key, snapshot)
    }

    /// A volume may be backed up to several buckets, and has a snapshot for each. One with another name is this
    /// bucket's too if it is `known` to it, as after the bucket has moved.
    fn own_snapshots(
        &self,
        admin: &mut ManagerClient,
        known: &[[u8; 32]],
    ) -> Result<Vec<SnapshotView>> {
        let prefixes = [self.repository.tag(), self.repository.shared_tag()].map(prefix);
        let is_own = |it: &SnapshotView| {
            prefixes.iter().any(|prefix| it.name.starts_with(prefix))
                || known.contains(&self.identity(it))
        };
        let mut all = admin.list_snapshots(&self.volume.name)?;
        all.retain(|it| {
            is_backup_snapshot_name(&it.name) && it.state != SnapshotState::Deleting && is_own(it)
        });
        Ok(all)
    }

    /// One that is attached may be a running back-up's, and is left to a later run.
    fn delete_snapshots(
        &self,
        admin: &mut ManagerClient,
        known: &[[u8; 32]],
        is_unwanted: impl Fn(&SnapshotView) -> bool,
    ) -> Result<()> {
        for snapshot in self.own_snapshots(admin, known)? {
            if is_unwanted(&snapshot) && snapshot.attachments.is_empty() {
                admin.delete_snapshot(&snapshot.full_name(), false)?;
            }
        }
        Ok(())
    }
}

fn prefix(tag: String) -> String {
    format!("{BACKUP_SNAPSHOT_PREFIX}{tag:.8}")
}

pub fn last(backup: &Manifest) -> LastBackup {
    LastBackup {
        number: backup.id.number,
        taken_at_seconds: backup.disk.taken_at_seconds,
    }
}
