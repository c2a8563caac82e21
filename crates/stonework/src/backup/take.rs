//! Makes one back-up of a volume, and prunes the older ones.
//!
//! The stream is a difference, as `volume export-diff` writes it. The volume keeps the back-up's snapshot until
//! the next has been compared with it. If that snapshot is gone, the next back-up is full.

use anyhow::{Context, Result, anyhow};
use stonework_backup::{Disk, Manifest, Repository, Retention, Series};
use stonework_client::{Error, Volume};
use stonework_control::{
    BACKUP_SNAPSHOT_PREFIX, BackupNews, LastBackup, ManagerClient, NodeConfig, SnapshotName,
    SnapshotState, SnapshotView, VolumeView, is_backup_snapshot_name,
};
use stonework_map::{Access, PinId};
use stonework_rbd_diff::{Header, Origin};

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
}

impl Backup<'_> {
    /// Tells the manager how it has ended.
    pub fn run(&self, monitor: &mut CopyMonitor) -> Result<Manifest> {
        let mut admin = self.config.client()?;
        admin.keep_to(self.volume);
        let outcome = self.store_and_prune(&mut admin, monitor);
        if let Err(error) = &outcome {
            let why = output::describe(error).replace('\n', "; ");
            let _ = admin.note_backup(self.volume.id, BackupNews::Failed(why));
        }
        outcome
    }

    fn store_and_prune(
        &self,
        admin: &mut ManagerClient,
        monitor: &mut CopyMonitor,
    ) -> Result<Manifest> {
        let name = &self.volume.name;
        let series = self.repository.series(name)?;
        let is_base = |it: &SnapshotView| {
            (series.base()).is_some_and(|base| base.disk.snapshot == self.identity(it))
        };
        let base = self.own_snapshots(admin)?.into_iter().find(is_base);
        // Killed runs leave theirs behind.
        self.delete_snapshots(admin, |it| Some(it.id) != base.as_ref().map(|it| it.id))?;

        let snapshot = SnapshotName {
            volume: name.clone(),
            snapshot: format!("{}{:08x}", self.prefix(), rand::random::<u32>()),
        };
        let snapshot = after_flattening(FLATTENING_SECONDS, || admin.create_snapshot(&snapshot))?;
        let since = base.filter(|_| !self.is_full).map(|it| it.id);
        let stored = (monitor.await_snapshot(admin, &snapshot))
            .and_then(|()| self.store(series, &snapshot, since, monitor));
        let manifest = stored.inspect_err(|_| {
            let _ = admin.delete_snapshot(&snapshot.full_name(), true);
        })?;

        let last = LastBackup {
            number: manifest.id.number,
            taken_at_seconds: snapshot.taken_at_seconds,
        };
        let done = BackupNews::Done(snapshot.id, last);
        (monitor.await_confirmation(|| admin.note_backup(self.volume.id, done.clone())))
            .and_then(|()| self.delete_snapshots(admin, |it| it.id < snapshot.id))
            .and_then(|()| {
                let series = self.repository.series(name)?;
                Ok(self.repository.prune(&series, self.retention)?)
            })
            .context("the back-up is whole, but the older ones have not been pruned")?;
        Ok(manifest)
    }

    fn store(
        &self,
        series: Series,
        snapshot: &SnapshotView,
        since: Option<PinId>,
        monitor: &mut CopyMonitor,
    ) -> Result<Manifest> {
        let name = snapshot.full_name().to_string();
        let mut attachment = EphemeralAttachment::begin(self.config, "backup-")?;
        attachment.attach(&name, Access::ReadOnly, false, monitor)?;
        let volume = attachment.open(&name, monitor)?;

        let disk = Disk {
            name: self.volume.name.clone(),
            cluster: self.config.manager.key.0,
            id: self.volume.id.0,
            size_bytes: volume.size_bytes(),
            block_bytes: volume.block_bytes(),
            taken_at_seconds: snapshot.taken_at_seconds,
            snapshot: self.identity(snapshot),
        };
        let header = Header {
            size_bytes: disk.size_bytes,
            ..Header::default()
        };
        let mut upload = self.repository.begin(series);
        let copy = move |volume: &Volume, counters: &ProgressCounters| {
            let put = |bytes: &[u8]| Ok(upload.put(bytes)?);
            write_difference(volume, since, (&header, &Origin::default()), put, counters)?;
            upload.drain()?;
            Ok(upload)
        };
        let copied = monitor.watch(volume, Some(disk.size_bytes), copy);
        let (_, upload) = copied.map_err(|error| match error.downcast_ref() {
            Some(Error::Fenced | Error::Refused) => anyhow!(
                "a snapshot that the back-up needs was deleted, as happens when the guest needs its space\n\
                 hint: see `stonework status`, and run the back-up again"
            ),
            _ => error,
        })?;
        Ok(self.repository.finish(upload, disk, since.is_none())?)
    }

    fn identity(&self, snapshot: &SnapshotView) -> [u8; 32] {
        identity(&self.config.manager.key, snapshot)
    }

    /// A volume may be backed up to several buckets, and has a snapshot for each.
    fn prefix(&self) -> String {
        format!("{BACKUP_SNAPSHOT_PREFIX}{:.8}", self.repository.tag())
    }

    fn own_snapshots(&self, admin: &mut ManagerClient) -> Result<Vec<SnapshotView>> {
        let (prefix, mut all) = (self.prefix(), admin.list_snapshots(&self.volume.name)?);
        all.retain(|it| {
            is_backup_snapshot_name(&it.name)
                && it.name.starts_with(&prefix)
                && it.state != SnapshotState::Deleting
        });
        Ok(all)
    }

    /// One that is attached may be a running back-up's, and is left to a later run.
    fn delete_snapshots(
        &self,
        admin: &mut ManagerClient,
        is_unwanted: impl Fn(&SnapshotView) -> bool,
    ) -> Result<()> {
        for snapshot in self.own_snapshots(admin)? {
            if is_unwanted(&snapshot) && snapshot.attachments.is_empty() {
                admin.delete_snapshot(&snapshot.full_name(), false)?;
            }
        }
        Ok(())
    }
}
