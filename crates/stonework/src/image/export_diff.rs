//! Writes the difference between two snapshots, in Ceph's format. It is written in order, so it may go
//! into a pipe.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use stonework_client::{Difference, Error, Volume};
use stonework_control::{NodeConfig, Refusal, RefusalKind, SnapshotName};
use stonework_map::{Access, PinId};
use stonework_rbd_diff::{END, Header, Record};

use super::attachment::{CopyMonitor, CopyProgress, EphemeralAttachment, ProgressCounters};
use super::parts::{self, Part};
use super::sink::{PartialFile, Sink};

#[derive(Args)]
pub struct ExportDiff {
    /// The snapshot that the difference leads to
    #[arg(value_name = "VOL@SNAP")]
    pub name: SnapshotName,
    /// A file, or - for the standard output
    pub file: PathBuf,
    /// The older snapshot of the same volume that it starts from [default: an empty volume]
    #[arg(long, value_name = "SNAP")]
    from_snap: Option<String>,
    /// Replace the file
    #[arg(long)]
    overwrite: bool,
}

impl ExportDiff {
    /// Returns once the file is durable.
    pub(super) fn run(self, config: &NodeConfig, mut monitor: CopyMonitor) -> Result<CopyProgress> {
        let name = self.name.to_string();
        let (sink, partial_file) = Sink::open(&self.file, None, self.overwrite)?;
        let mut attachment = EphemeralAttachment::begin(config, "export")?;
        attachment.attach(&name, Access::ReadOnly, false)?;
        let volume = attachment.open(&name, &monitor)?;

        let prefix = format!("{}@", self.name.volume);
        let from = (self.from_snap.as_deref()).map(|it| it.strip_prefix(&prefix).unwrap_or(it));
        let since = from
            .map(|from| self.find_older(&volume, from))
            .transpose()?;
        let header = Header {
            from: from.map(String::from),
            to: Some(self.name.snapshot),
            size_bytes: volume.size_bytes(),
        };
        let copied = monitor.watch(volume, Some(header.size_bytes), move |volume, counters| {
            copy(volume, since, &header, sink, counters)
        });
        let copied = copied.map_err(|error| match error.downcast_ref() {
            Some(Error::Refused) => {
                anyhow!("the older snapshot was deleted meanwhile\nhint: start from another")
            }
            _ => error,
        });
        let copied = copied.context("the export failed")?;
        partial_file.map_or(Ok(()), PartialFile::publish)?;
        attachment.end(&monitor).map(|()| copied)
    }

    fn find_older(&self, volume: &Volume, from: &str) -> Result<PinId> {
        let (name, record) = (&self.name, volume.credentials().volume);
        let hint = format!(
            "`stonework snap ls {}` lists them, the oldest first",
            name.volume
        );
        let Some(older) = record.snapshots().find(|it| it.name == from) else {
            let message = format!("{} has no snapshot named {from:?}", name.volume);
            bail!(Refusal::new(RefusalKind::NotFound, message).hint(hint));
        };
        let mut earlier = record.snapshots().take_while(|it| it.name != name.snapshot);
        ensure!(
            earlier.any(|it| it.id == older.id),
            "{from} is not older than {name}\nhint: {hint}"
        );
        Ok(older.id)
    }
}

fn copy(
    volume: &Volume,
    since: Option<PinId>,
    header: &Header,
    mut sink: Sink,
    counters: &ProgressCounters,
) -> Result<()> {
    const FAILURE: &str = "cannot write the difference";
    sink.put(&header.encode()).context(FAILURE)?;
    let runs = |offset| match since {
        Some(since) => volume.difference(offset, header.size_bytes - offset, since),
        None => parts::data_runs(volume, offset..header.size_bytes, Difference::Unchanged),
    };
    parts::read_in_order(volume, header.size_bytes, counters, runs, |offset, part| {
        let saved = match part {
            Part::Zeros(length) => sink.put(&Record::Zero(offset..offset + length).encode()),
            Part::Data(data) => {
                let record = Record::Write(offset..offset + data.len() as u64);
                sink.put(&record.encode()).and_then(|()| sink.put(&data))
            }
        };
        saved.context(FAILURE)
    })?;
    sink.put(&[END])
        .and_then(|()| sink.finish())
        .context(FAILURE)
}
