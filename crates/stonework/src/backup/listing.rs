//! Prints what the bucket has, and what the manager knows.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail};
use serde::Serialize;
use stonework_backup::{Disk, Manifest, Repository, Series};
use stonework_control::{BackupView, Size};

use crate::admin::Admin;
use crate::output::table;

/// A back-up, as `--json` prints it.
#[derive(Serialize)]
pub struct Listed<'a> {
    pub volume: &'a str,
    /// Tells apart the volumes that have had the name.
    volume_id: u64,
    /// The start of its manager's key. Two clusters may give one id.
    cluster: String,
    pub number: u64,
    taken_at_seconds: u64,
    size_bytes: u64,
    full: bool,
    /// What it adds to the bucket.
    pub stored_bytes: u64,
    /// Whether the bucket has all its pieces, and all that it builds on.
    has_chain: bool,
}

impl<'a> Listed<'a> {
    pub fn new(backup: &'a Manifest, has_chain: bool) -> Self {
        Self {
            volume: &backup.disk.name,
            volume_id: backup.disk.id,
            cluster: cluster(&backup.disk),
            number: backup.id.number,
            taken_at_seconds: backup.disk.taken_at_seconds,
            size_bytes: backup.disk.size_bytes,
            full: backup.parent.is_none(),
            stored_bytes: backup.stream_bytes,
            has_chain,
        }
    }

    pub fn kind(&self) -> &'static str {
        match (self.full, self.has_chain) {
            (true, true) => "full",
            (false, true) => "incremental",
            (_, false) => "broken",
        }
    }

    pub fn time(&self) -> String {
        time(self.taken_at_seconds)
    }
}

pub fn cluster(disk: &Disk) -> String {
    disk.cluster[..4]
        .iter()
        .map(|it| format!("{it:02x}"))
        .collect()
}

pub fn time(seconds: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}

/// The series of one name, or all.
pub fn series(repository: &Repository, volume: Option<String>) -> Result<Vec<Series>> {
    Ok(match volume {
        Some(name) => vec![repository.series(&name)?],
        None => repository.all_series()?,
    })
}

/// Fails, after it has printed the rest, if any manifest is damaged.
pub fn list(admin: &Admin, all: &[Series]) -> Result<()> {
    let mut listed = Vec::from_iter(
        all.iter()
            .flat_map(|series| (series.backups()).map(|it| Listed::new(it, series.is_whole(it)))),
    );
    listed.sort_by_key(|it| (it.volume, it.number));
    let row = |it: &Listed| {
        [
            it.volume.into(),
            it.volume_id.to_string(),
            it.number.to_string(),
            it.time(),
            Size(it.size_bytes).to_string(),
            it.kind().into(),
            Size(it.stored_bytes).rounded(),
            it.cluster.clone(),
        ]
    };
    let headings = [
        "VOLUME", "ID", "NUMBER", "TAKEN", "SIZE", "KIND", "STORED", "CLUSTER",
    ];
    admin.print(&listed, |all| table(headings, all.iter().map(row)))?;

    let damaged = Vec::from_iter(all.iter().flat_map(Series::damaged));
    if let Some((_, first)) = damaged.first() {
        bail!(
            "the bucket has damaged the manifests of further back-ups: {}, of which the first is {first}\n\
             hint: no pruning deletes those, so remove them from the bucket if they stay damaged",
            damaged.len()
        );
    }
    Ok(())
}

pub fn status(admin: &Admin) -> Result<()> {
    let mut views = admin.connect()?.list_backups(false)?;
    views.sort_by(|a, b| a.volume.cmp(&b.volume));
    let row = |it: &BackupView| {
        let every =
            (it.every_seconds).map(|it| humantime::format_duration(Duration::from_secs(it)));
        let state = match it {
            BackupView {
                failure: Some(why), ..
            } => format!("failed: {why}"),
            BackupView { overdue: true, .. } => "overdue; see whether `backup serve` runs".into(),
            BackupView {
                requested: true, ..
            } => "requested".into(),
            _ => "ok".into(),
        };
        [
            it.volume.clone(),
            every.map_or("-".into(), |it| it.to_string()),
            it.last.map_or("-".into(), |it| it.number.to_string()),
            it.last.map_or("-".into(), |it| time(it.taken_at_seconds)),
            state,
        ]
    };
    let headings = ["VOLUME", "EVERY", "LAST", "TAKEN", "STATE"];
    admin.print(&views, |all| table(headings, all.iter().map(row)))
}
