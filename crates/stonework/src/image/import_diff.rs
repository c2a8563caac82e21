//! Applies a difference in Ceph's format to a volume.
//!
//! A difference gives the right result only on top of what it starts from. So the volume must have the
//! older snapshot and must not have changed since, and the newer snapshot is taken only once the whole
//! difference is applied.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Seek;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use stonework_client::{Difference, Pending, Request, Volume};
use stonework_control::{ManagerClient, NodeConfig, Refusal, RefusalKind, SnapshotName};
use stonework_map::Access;
use stonework_rbd_diff::{Header, Reader, Record};

use super::CHUNK_BYTES;
use super::attachment::{
    CopyMonitor, CopyProgress, EphemeralAttachment, ProgressCounters, node_names,
};
use super::import::{WRITES_IN_FLIGHT, is_empty};
use super::source::open_input;
use crate::volume::await_settings;

const UNREADABLE: &str = "cannot read the difference";

#[derive(Args)]
pub struct ImportDiff {
    /// A file from `export-diff` or from Ceph's `rbd export-diff`, or - for the standard input
    file: PathBuf,
    /// The volume
    pub name: String,
    /// Destroy all that the volume holds, for a difference that starts from an empty volume
    #[arg(long)]
    overwrite: bool,
}

impl ImportDiff {
    /// Reads the header, which may wait for a pipe. A file is checked to its end, so that a damaged one
    /// changes nothing.
    pub(super) fn open(&self) -> Result<Reader<File>> {
        let mut file = open_input(&self.file)?;
        if file.metadata()?.is_file() && file.stream_position()? == 0 {
            Reader::new(&file)
                .and_then(Reader::check)
                .context(UNREADABLE)?;
            file.rewind()?;
        }
        Reader::new(file).context(UNREADABLE)
    }

    /// Returns once all is durable, and the volume is detached again.
    pub(super) fn run(
        self,
        reader: Reader<File>,
        config: &NodeConfig,
        mut monitor: CopyMonitor,
    ) -> Result<CopyProgress> {
        let (
            name,
            Header {
                from,
                to,
                size_bytes,
            },
        ) = (&self.name, reader.header().clone());
        let to = to.map(|snapshot| SnapshotName {
            volume: name.clone(),
            snapshot,
        });
        let mut admin = config.client()?;
        monitor.await_killed_copies(&mut admin, name)?;
        self.check_volume(&mut admin, to.as_ref())?;

        let mut attachment = EphemeralAttachment::begin(config, "import")?;
        let attached = attachment.attach(name, Access::Exclusive, false)?;
        admin.keep_to(&attached);
        let volume = attachment.open(name, &monitor)?;
        let remedy = match &from {
            Some(from) => {
                format!("run `stonework snap rollback {name}@{from}`, and import it again")
            }
            None => "import it again, with --overwrite".into(),
        };
        let (checked_name, overwrite) = (name.clone(), self.overwrite);
        monitor.watch(volume.clone(), Some(size_bytes), move |volume, _| {
            check_start(volume, &checked_name, from.as_deref(), overwrite)
        })?;

        if volume.size_bytes() < size_bytes {
            let size_bytes = size_bytes.checked_next_multiple_of(volume.block_bytes().into());
            let size_bytes = size_bytes.context("the difference is larger than any volume")?;
            (admin.resize_volume(name, size_bytes, false)).with_context(|| {
                format!("the difference needs `stonework volume resize {name} --size {size_bytes}`")
            })?;
            await_settings(&mut admin, &attached)?;
            volume.refresh()?;
        }

        let applied = monitor.watch(volume.clone(), Some(size_bytes), move |volume, counters| {
            apply(reader, volume, counters)
        });
        let applied = applied
            .with_context(|| format!("{name} has only a part of the difference\nhint: {remedy}"))?;
        if let Some(to) = to {
            let taken = take_snapshot(&mut admin, &to, &volume, &monitor);
            taken.with_context(|| {
                format!("{name} has the difference, but {to} was not taken\nhint: {remedy}")
            })?;
        }
        // The last handle releases the volume. A detach that came first would fence the log.
        drop(volume);
        attachment.end(&monitor).map(|()| applied)
    }

    fn check_volume(&self, admin: &mut ManagerClient, to: Option<&SnapshotName>) -> Result<()> {
        let name = &self.name;
        ensure!(
            !name.contains('@'),
            "a snapshot never changes\nhint: name only the volume; the difference names its snapshots"
        );
        if let Some(nodes) = node_names(admin.show_volume(name)?.attachments.iter()) {
            let refusal =
                Refusal::new(RefusalKind::InUse, format!("{name} is attached to {nodes}"));
            bail!(refusal.hint(format!("run `stonework volume detach {name}` first")));
        }
        let Some(to) = to else { return Ok(()) };
        stonework_control::name::check("snapshot", &to.snapshot)
            .context("the difference ends in a snapshot that cannot be taken here")?;
        if admin
            .list_snapshots(name)?
            .iter()
            .any(|it| it.name == to.snapshot)
        {
            let refusal = Refusal::new(
                RefusalKind::Exists,
                format!("the difference ends in {to}, which already exists"),
            );
            bail!(refusal.hint("go on with the next difference, or delete that snapshot"));
        }
        Ok(())
    }
}

/// A snapshot that is taken only after the import has lost the volume could hold another writer's data.
fn take_snapshot(
    admin: &mut ManagerClient,
    name: &SnapshotName,
    volume: &Volume,
    monitor: &CopyMonitor,
) -> Result<()> {
    let snapshot = admin.create_snapshot(name).map_err(|error| match error {
        // It is not "done already", since it may hold only a part of the difference.
        stonework_control::Error::Refused(it) if it.is_done_already => {
            let message = format!("another command has taken {name} during the import");
            let refusal = Refusal::new(RefusalKind::Exists, message);
            refusal
                .hint("delete that snapshot, which may lack a part of the difference")
                .into()
        }
        error => error,
    })?;
    let check_still_held = |()| Ok(volume.status(0, 1).map(drop)?);
    let taken = monitor
        .await_snapshot(admin, &snapshot)
        .and_then(check_still_held);
    taken.inspect_err(|_| drop(admin.delete_snapshot(name, true)))
}

/// Refuses a volume that does not hold what the difference starts from.
fn check_start(volume: &Volume, name: &str, from: Option<&str>, overwrite: bool) -> Result<()> {
    let Some(from) = from else {
        ensure!(
            overwrite || is_empty(volume)?,
            "the difference starts from an empty volume, and {name} holds data\nhint: use --overwrite to destroy that"
        );
        return Ok(());
    };
    let record = volume.credentials().volume;
    let Some(start) = record.snapshots().find(|it| it.name == from) else {
        let message = format!("the difference starts from {name}@{from}, which does not exist");
        bail!(
            Refusal::new(RefusalKind::NotFound, message)
                .hint("import the earlier differences first")
        );
    };

    let mut offset = 0;
    while offset < record.size_bytes {
        for (length, difference) in
            volume.difference(offset, record.size_bytes - offset, start.id)?
        {
            ensure!(
                difference == Difference::Unchanged,
                "the difference starts from {name}@{from}, and {name} has changed since\n\
                 hint: `stonework snap rollback {name}@{from}` discards those changes"
            );
            offset += length;
        }
    }
    Ok(())
}

fn apply(mut reader: Reader<File>, volume: &Volume, counters: &ProgressCounters) -> Result<()> {
    // A volume cannot shrink, so what lies beyond the difference's size becomes zeros.
    let Header {
        from, size_bytes, ..
    } = reader.header().clone();
    let kept_bytes = from.map_or(0, |_| size_bytes);
    volume.trim(kept_bytes, volume.size_bytes().saturating_sub(kept_bytes))?;

    let wait = |pending: Pending| pending.wait().map(drop);
    let (mut in_flight, mut position) = (VecDeque::new(), 0);
    while let Some(record) = reader.next_record().context(UNREADABLE)? {
        // Requests in flight take effect in any order, and a record may cover an earlier one.
        let (Record::Write(bytes) | Record::Zero(bytes)) = &record;
        if bytes.start < position {
            in_flight.drain(..).try_for_each(wait)?;
        }
        position = bytes.start;

        while position < bytes.end {
            let (offset, length) = (position, bytes.end - position);
            let request = match record {
                Record::Zero(_) => Request::Trim { offset, length },
                Record::Write(_) => {
                    let length = length.min(CHUNK_BYTES - offset % CHUNK_BYTES);
                    let data = reader
                        .read_data(length as usize)
                        .context(UNREADABLE)?
                        .into();
                    Request::Write { offset, data }
                }
            };
            position = request.bytes().end;
            counters.data_bytes.fetch_add(request.data_bytes(), Relaxed);
            counters.done_bytes.store(position, Relaxed);
            in_flight.push_back(volume.start(request));
            if in_flight.len() > WRITES_IN_FLIGHT {
                in_flight.drain(..1).try_for_each(wait)?;
            }
        }
    }
    counters.done_bytes.store(size_bytes, Relaxed);
    Ok(in_flight.into_iter().try_for_each(wait)?)
}
