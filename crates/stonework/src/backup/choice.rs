//! Which back-up a command means. In doubt it refuses, since a restore of the wrong one looks like a success.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use clap::Args;
use stonework_backup::{Disk, Manifest, Series};
use stonework_control::{BackupView, Refusal, RefusalKind};
use stonework_map::VolumeId;

use super::listing::{cluster, time};
use crate::subject::take_id;

/// A damaged manifest whose number is further ahead of the last sound one is somebody else's object.
const MAX_GAP: u64 = 256;

#[derive(Args)]
pub struct Choice {
    /// The name that the volume had, or NAME=ID if several have had it
    volume: String,
    /// The back-up's number [default: the newest]
    #[arg(long)]
    number: Option<u64>,
}

/// A name in the bucket, and perhaps which of the volumes that have had it.
pub struct Subject {
    pub name: String,
    pub id: Option<VolumeId>,
    pub number: Option<u64>,
}

impl Choice {
    pub fn subject(self) -> Result<Subject> {
        Ok(Subject {
            number: self.number,
            ..Subject::parse(self.volume)?
        })
    }
}

impl Subject {
    pub fn parse(mut name: String) -> Result<Self> {
        let id = take_id(&mut name)?;
        Ok(Self {
            name,
            id,
            number: None,
        })
    }

    /// The back-up with the number, or else the newest. A damaged one is never passed over in silence.
    pub fn find<'a>(&self, series: &'a Series) -> Result<&'a Manifest> {
        let name = &self.name;
        let hint =
            format!("`stonework backup list {name}` shows the others, and --number chooses one");
        let found = self.newest_of_one_volume(series)?;

        let newest = found.map_or(0, |it| it.id.number);
        let is_meant = |number: u64| match self.number {
            Some(wanted) => found.is_none() && number == wanted,
            None => number > newest && (found.is_none() || number <= newest + MAX_GAP),
        };
        if let Some((number, object)) = series.damaged().find(|it| is_meant(it.0)) {
            bail!(
                "the bucket has damaged the manifest of back-up {number} of {name}: {object}\nhint: {hint}"
            );
        }

        let id = self.id.map_or(String::new(), |it| format!("={it}"));
        let (message, hint) = match (found, self.number) {
            (Some(backup), _) => return Ok(backup),
            (None, Some(number)) if series.backups().next().is_some() => (
                format!("the bucket has no back-up {number} of {name}{id}"),
                hint,
            ),
            _ => (
                format!("the bucket has no back-up of {name}{id}"),
                "see `stonework backup list`".into(),
            ),
        };
        bail!(Refusal::new(RefusalKind::NotFound, message).hint(hint))
    }

    /// Refuses if the back-ups that match are those of several volumes.
    pub fn newest_of_one_volume<'a>(&self, series: &'a Series) -> Result<Option<&'a Manifest>> {
        let matches = |it: &&Manifest| {
            self.id.is_none_or(|id| id.0 == it.disk.id)
                && self.number.is_none_or(|number| number == it.id.number)
        };
        let newest = newest_by_volume(series.backups().filter(matches));
        if newest.len() > 1 {
            let (name, volumes) = (&self.name, describe(series.backups().filter(matches)));
            let message =
                format!("the bucket has back-ups of several volumes named {name}: {volumes}");
            bail!(Refusal::new(RefusalKind::Invalid, message).hint(format!(
                "choose one as {name}=ID, or by its --number; see `stonework backup list {name}`"
            )));
        }
        Ok(newest.first().copied())
    }
}

/// The bucket may have lost all trace of the newest back-up, of which the manager has heard.
pub fn check_is_newest(backup: &Manifest, notes: &BackupView) -> Result<()> {
    let Disk {
        name,
        taken_at_seconds,
        ..
    } = &backup.disk;
    if let Some(last) = notes.last
        && last.number > backup.id.number
        && last.taken_at_seconds >= *taken_at_seconds
    {
        bail!(
            "the manager has heard of back-up {} of {name}, which the bucket does not show\n\
             hint: check the bucket, or take the one of {} with --number {}",
            last.number,
            time(*taken_at_seconds),
            backup.id.number
        );
    }
    Ok(())
}

fn newest_by_volume<'a>(backups: impl Iterator<Item = &'a Manifest>) -> Vec<&'a Manifest> {
    let mut newest = BTreeMap::new();
    newest.extend(backups.map(|it| (it.disk.volume(), it)));
    let mut newest = Vec::from_iter(newest.into_values());
    newest.sort_by_key(|it| it.id);
    newest
}

/// Names the volumes that these back-ups are of.
pub fn describe<'a>(backups: impl Iterator<Item = &'a Manifest>) -> String {
    let volumes = newest_by_volume(backups)
        .into_iter()
        .map(|Manifest { id, disk, .. }| {
            let (cluster, time) = (cluster(disk), time(disk.taken_at_seconds));
            format!(
                "{}={} of cluster {cluster}, up to number {} of {time}",
                disk.name, disk.id, id.number
            )
        });
    Vec::from_iter(volumes).join("; ")
}
