//! Applies a difference in Ceph's format to a volume.
//!
//! A difference gives the right result only on top of what it starts from. So the volume must have a
//! [copy](super::origin) of the older snapshot and must not have changed since, and the newer snapshot is taken
//! only once the whole difference is applied.
//!
//! The checksum and the origin come last. A file is read twice, so that a wrong one changes nothing. A pipe is
//! applied as it comes, and [undone](super::unfinished) if its end shows that it was wrong.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use stonework_client::{Difference, Volume};
use stonework_control::{
    ManagerClient, NodeConfig, Refusal, RefusalKind, SnapshotName, SnapshotOrigin, SnapshotSource,
    VolumeView, Waiting, name,
};
use stonework_map::Access;
use stonework_rbd_diff::{Error, Header, Origin, Reader};

use super::apply::{Stream, apply};
use super::attachment::{
    CONFIRMATION_SECONDS, CopyMonitor, CopyProgress, EphemeralAttachment, node_names,
};
use super::import::is_empty;
use super::origin::{self, find_snapshot};
use super::source::open_input;
use super::unfinished::Unfinished;
use crate::snap::after_flattening;
use crate::volume::await_settings;

const UNREADABLE: &str = "cannot read the difference";

/// More than any header of version 1.
const HEAD_BYTES: u64 = 16 << 10;

#[derive(Args)]
pub struct ImportDiff {
    /// A file from `export-diff` or from Ceph's `rbd export-diff`, or - for the standard input
    file: PathBuf,
    /// The volume
    pub name: String,
    /// Destroy all that the volume holds, for a difference that starts from an empty volume
    #[arg(long)]
    overwrite: bool,
    /// Take the volume's snapshot for the one that the difference starts from, though it is not known to
    /// be a copy of that. If their contents differ, the result is garbage
    #[arg(long)]
    same_start: bool,
}

/// A difference whose header has been read.
pub(super) struct OpenedDifference {
    stream: Stream,
    end: End,
}

/// What is known of a stream's end.
#[derive(Clone, Copy)]
enum End {
    Unread,
    Checked(Option<Origin>),
}

impl OpenedDifference {
    /// The header, with the names that its snapshots have here.
    pub fn header(&self) -> Header {
        let header = self.stream.header().clone();
        Header {
            from: header.from.as_deref().map(name::of_foreign_snapshot),
            to: header.to.as_deref().map(name::of_foreign_snapshot),
            ..header
        }
    }

    fn of_file(mut file: File) -> Result<Self> {
        let _waiting = Waiting::because("the file is being checked");
        file.rewind()?;
        let mut reader = Reader::new(&file).context(UNREADABLE)?;
        reader.check().context(UNREADABLE)?;
        let end = End::Checked(reader.origin());
        file.rewind()?;
        let stream = Stream::new(Box::new(file)).context(UNREADABLE)?;
        Ok(Self { stream, end })
    }
}

impl ImportDiff {
    /// Reads the header, which may wait for a pipe. A file is checked to its end.
    pub(super) fn open(&self, config: &NodeConfig) -> Result<OpenedDifference> {
        let mut file = open_input(&self.file)?;
        if file.metadata()?.is_file() && file.stream_position()? == 0 {
            return OpenedDifference::of_file(file);
        }

        let mut head = Vec::new();
        (&file).take(HEAD_BYTES).read_to_end(&mut head)?;
        let size_bytes = match Reader::new(&head[..]) {
            Ok(reader) => reader.header().size_bytes,
            Err(Error::Truncated) => u64::MAX,
            Err(error) => return Err(error).context(UNREADABLE),
        };
        let mut pipe = Cursor::new(head).chain(file);
        if size_bytes <= config.client()?.show_volume(&self.name)?.size_bytes {
            let stream = Stream::new(Box::new(pipe)).context(UNREADABLE)?;
            let end = End::Unread;
            return Ok(OpenedDifference { stream, end });
        }

        // No rollback undoes a growth, so such a difference must be checked first.
        let _waiting = Waiting::because("the pipe has not ended yet");
        let saved = tempfile::tempfile()
            .and_then(|mut saved| io::copy(&mut pipe, &mut saved).map(|_| saved));
        OpenedDifference::of_file(saved.with_context(|| {
            format!(
                "cannot keep a difference that grows its volume in {}, to check it\n\
                 hint: set TMPDIR, or run `stonework volume resize {} --size {size_bytes}` first",
                std::env::temp_dir().display(),
                self.name
            )
        })?)
    }

    /// Returns once all is durable, and the volume is detached again.
    pub(super) fn run(
        self,
        difference: OpenedDifference,
        config: &NodeConfig,
        mut monitor: CopyMonitor,
    ) -> Result<CopyProgress> {
        let (name, header) = (&self.name, difference.header());
        let OpenedDifference { mut stream, end } = difference;
        let snapshot_named = |snapshot: &String| SnapshotName {
            volume: name.clone(),
            snapshot: snapshot.clone(),
        };
        let mut admin = config.client()?;
        monitor.await_killed_copies(&mut admin, name)?;
        self.check_volume(&mut admin, header.to.as_ref().map(snapshot_named).as_ref())?;

        let mut attachment = EphemeralAttachment::begin(config, SnapshotName::IMPORTER_PREFIX)?;
        let attached = attachment.attach(name, Access::Exclusive, false, &monitor)?;
        admin.keep_to(&attached);
        let volume = attachment.open(name, &monitor)?;
        let (checked_name, from, overwrite) = (name.clone(), header.from.clone(), self.overwrite);
        monitor.watch(volume.clone(), Some(header.size_bytes), move |volume, _| {
            check_start(volume, &checked_name, from.as_deref(), overwrite)
        })?;

        let start = header.from.as_ref().filter(|_| !self.same_start);
        let start = start.map(|it| find_snapshot(&mut admin, &snapshot_named(it)));
        let start = start.transpose()?;
        let check_origin = |origin, monitor: &mut CopyMonitor| match (origin, &start) {
            (Some(origin), Some(start)) => origin::check_start(&origin, start, config, monitor),
            _ => Ok(()),
        };
        if let End::Checked(origin) = end {
            check_origin(origin, &mut monitor)?;
        }
        grow(&mut admin, &attached, &volume, header.size_bytes)?;

        let replaces = overwrite && header.from.is_none();
        let mut unfinished = Unfinished::begin(admin, &attachment, (&attached, &volume), &monitor)?;
        // A pipe may yet turn out to be wrong, so its volume's old data is kept.
        let emptied = match end {
            End::Checked(_) if replaces => unfinished.empty(&volume, &mut monitor),
            _ => Ok(()),
        };
        let size_bytes = Some(header.size_bytes);
        let applied = emptied.and_then(|()| {
            monitor.watch(volume.clone(), size_bytes, move |volume, counters| {
                if replaces {
                    volume.trim(0, volume.size_bytes())?;
                }
                apply(&mut stream, UNREADABLE, volume, counters).map(|()| stream.origin())
            })
        });
        let applied = applied.and_then(|(copied, origin)| {
            match end {
                End::Unread => check_origin(origin, &mut monitor)?,
                End::Checked(before) => ensure!(origin == before, "the file has changed meanwhile"),
            }
            Ok((copied, origin))
        });
        let (copied, origin) = match applied {
            Ok(applied) => applied,
            Err(error) => {
                drop(volume);
                return Err(unfinished.undo(attachment, error));
            }
        };

        let (name, mut admin) = unfinished.finish(&monitor)?;
        if let Some(snapshot) = header.to {
            let volume_name = name.clone();
            let to = SnapshotName {
                volume: volume_name,
                snapshot,
            };
            let source = origin.map_or(SnapshotSource::Unknown, |it| SnapshotSource::CopyOf(it.to));
            take_snapshot(&mut admin, &to, source, &volume, &monitor).with_context(|| {
                let remedy = match &header.from {
                    Some(from) => {
                        format!("run `stonework snap rollback {name}@{from}`, and import it again")
                    }
                    None => "import it again, with --overwrite".into(),
                };
                format!("{name} has the difference, but {to} was not taken\nhint: {remedy}")
            })?;
        }
        // The last handle releases the volume. A detach that came first would fence the log.
        drop(volume);
        attachment.end(&monitor)?;
        if origin.is_none() {
            let note = "the difference has no checksum and does not say where it comes from, so neither was checked";
            let _ = writeln!(io::stderr(), "note: {note}");
        }
        Ok(copied)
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

fn grow(
    admin: &mut ManagerClient,
    view: &VolumeView,
    volume: &Volume,
    size_bytes: u64,
) -> Result<()> {
    if volume.size_bytes() >= size_bytes {
        return Ok(());
    }
    let (name, block_bytes) = (&view.name, volume.block_bytes().into());
    let size_bytes = size_bytes.checked_next_multiple_of(block_bytes);
    let size_bytes = size_bytes.context("the difference is larger than any volume")?;
    (admin.resize_volume(name, size_bytes, false)).with_context(|| {
        format!("the difference needs `stonework volume resize {name} --size {size_bytes}`")
    })?;
    await_settings(admin, view)?;
    volume.refresh()?;
    Ok(())
}

/// A snapshot that is taken only after the import has lost the volume could hold another writer's data.
fn take_snapshot(
    admin: &mut ManagerClient,
    name: &SnapshotName,
    source: SnapshotSource,
    volume: &Volume,
    monitor: &CopyMonitor,
) -> Result<()> {
    let asked = after_flattening(CONFIRMATION_SECONDS, || admin.create_snapshot(name));
    let snapshot = asked.map_err(|error| match error {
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
    let (id, contents) = (volume.credentials().volume.id, None);
    let origin = SnapshotOrigin { source, contents };
    let taken = (monitor.await_snapshot(admin, &snapshot))
        .and_then(|()| Ok(volume.status(0, 1).map(drop)?))
        .and_then(|()| monitor.await_confirmation(|| admin.note_origin(id, snapshot.id, origin)));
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
