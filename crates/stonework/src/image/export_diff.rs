//! Writes the difference between two snapshots, in Ceph's format. It is written in order, so it may go
//! into a pipe.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use stonework_client::{Difference, Error, Volume};
use stonework_control::{NodeConfig, Refusal, RefusalKind, SnapshotName};
use stonework_map::{Access, PinId};
use stonework_rbd_diff::{Checksum, Header, Origin, Record};

use super::attachment::{CopyMonitor, CopyProgress, EphemeralAttachment, ProgressCounters};
use super::origin::identity;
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
        let (mut sink, partial_file) = Sink::open(&self.file, None, self.overwrite)?;
        let mut attachment = EphemeralAttachment::begin(config, "export-")?;
        attachment.attach(&name, Access::ReadOnly, false, &monitor)?;
        let volume = attachment.open(&name, &monitor)?;

        let prefix = format!("{}@", self.name.volume);
        let from = (self.from_snap.as_deref()).map(|it| it.strip_prefix(&prefix).unwrap_or(it));
        let since = from
            .map(|from| self.find_older(&volume, from))
            .transpose()?;
        let origin = self.origin(config, &volume, since)?;
        let header = Header {
            from: from.map(String::from),
            to: Some(self.name.snapshot),
            size_bytes: volume.size_bytes(),
        };
        let copied = monitor.watch(volume, Some(header.size_bytes), move |volume, counters| {
            const FAILURE: &str = "cannot write the difference";
            let put = |bytes: &[u8]| sink.put(bytes).context(FAILURE);
            write_difference(volume, since, (&header, &origin), put, counters)?;
            sink.finish().context(FAILURE)
        });
        let copied = copied.map_err(|error| match error.downcast_ref() {
            Some(Error::Refused) => {
                anyhow!("the older snapshot was deleted meanwhile\nhint: start from another")
            }
            _ => error,
        });
        let (copied, ()) = copied.context("the export failed")?;
        partial_file.map_or(Ok(()), PartialFile::publish)?;
        attachment.end(&monitor).map(|()| copied)
    }

    /// The snapshots are looked up by their ids, since their names may have been given again by now.
    fn origin(&self, config: &NodeConfig, volume: &Volume, since: Option<PinId>) -> Result<Origin> {
        let snapshots = config.client()?.list_snapshots(&self.name.volume)?;
        let find = |id: Option<PinId>| {
            let found = snapshots.iter().find(|it| Some(it.id) == id);
            found.context("a snapshot has just been deleted\nhint: see `stonework snap ls`")
        };
        let record = volume.credentials().volume;
        let newer = record.snapshots().find(|it| it.name == self.name.snapshot);
        let older = since.map(|id| find(Some(id))).transpose()?;
        Ok(Origin {
            from: older.map(|it| identity(&config.manager.key, it)),
            from_contents: older.and_then(|it| it.origin.contents),
            to: identity(&config.manager.key, find(newer.map(|it| it.id))?),
        })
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

/// Gives `output` the stream of what has changed since an older snapshot, or else of all the volume's data.
pub(crate) fn write_difference(
    volume: &Volume,
    since: Option<PinId>,
    (header, origin): (&Header, &Origin),
    mut output: impl FnMut(&[u8]) -> Result<()>,
    counters: &ProgressCounters,
) -> Result<()> {
    let mut checksum = Checksum::default();
    let mut put = |bytes: &[u8]| {
        checksum.add(bytes);
        output(bytes)
    };
    put(&header.encode())?;
    let runs = |offset| match since {
        Some(since) => volume.difference(offset, header.size_bytes - offset, since),
        None => parts::data_runs(volume, offset..header.size_bytes, Difference::Unchanged),
    };
    parts::read_in_order(
        volume,
        header.size_bytes,
        counters,
        runs,
        |offset, part| match part {
            Part::Zeros(length) => put(&Record::Zero(offset..offset + length).encode()),
            Part::Data(data) => {
                let record = Record::Write(offset..offset + data.len() as u64);
                put(&record.encode()).and_then(|()| put(&data))
            }
        },
    )?;
    // One write takes all of this, since a program of Ceph's closes its pipe after the first byte.
    output(&checksum.into_end(origin))
}
