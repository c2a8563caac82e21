//! Copies a volume or a snapshot into an image. Only the parts that hold data are read, and
//! they are written in order, so the image may be a pipe.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use stonework_client::{Difference, OpenError, Volume};
use stonework_control::{
    Error, NodeConfig, RefusalKind, SnapshotName, SnapshotOrigin, SnapshotView, VolumeView,
};
use stonework_map::Access;

use super::attachment::{
    CopyMonitor, CopyProgress, EphemeralAttachment, ProgressCounters, node_names,
};
use super::origin::{Contents, find_snapshot};
use super::parts::{self, Part};
use super::sink::{PartialFile, Sink};

/// What to export.
pub struct Export {
    /// `VOL` or `VOL@SNAP`.
    pub volume: String,
    /// A file, a block device or a pipe; `-` for the standard output.
    pub image: PathBuf,
    /// Whether an existing file may be replaced, or a device overwritten.
    pub overwrite: bool,
    /// Whether to read a temporary snapshot. Otherwise a volume must have no writers, and the
    /// export keeps new ones out.
    pub live: bool,
}

impl Export {
    /// Returns once the image is durable, and the volume is detached again.
    pub fn run(self, config: &NodeConfig, mut monitor: CopyMonitor) -> Result<CopyProgress> {
        let name = &self.volume;
        let mut admin = config.client()?;
        if !self.live && !name.contains('@') {
            monitor.await_killed_copies(&mut admin, name)?;
        }
        let view = admin.show_volume(name)?;
        let writers = node_names(
            view.attachments
                .iter()
                .filter(|attachment| attachment.access.may_write() || attachment.standby),
        );
        if let Some(writers) = writers.filter(|_| !self.live) {
            bail!(
                "{name} is attached for writing to {writers}, so the image could mix old and new\n\
                 hint: use --live, which exports a snapshot; or run `stonework volume detach {name}` first"
            );
        }
        let (sink, partial_file) = Sink::open(&self.image, Some(view.size_bytes), self.overwrite)?;
        let mut attachment = EphemeralAttachment::begin(config, "export-")?;
        let is_temporary = self.live && !name.contains('@');
        let blame_room = |error| match is_temporary && has_lost_snapshot(config, &view, &error) {
            true => anyhow::anyhow!(
                "the export's snapshot was deleted, as happens when the guest needs its space\n\
                 hint: see `stonework status`, and make room if the disks are full"
            ),
            false => error,
        };
        let source = match is_temporary {
            true => (attachment.take_temporary_snapshot(name, &monitor)).map_err(blame_room)?,
            false => name.clone(),
        };
        let access = if source.contains('@') {
            Access::ReadOnly
        } else {
            Access::Exclusive
        };
        // The volume may have grown, or have been replaced by another of its name.
        let attached = (attachment.attach(&source, access, false, &monitor)).map_err(blame_room)?;
        ensure!(
            (attached.id, attached.size_bytes) == (view.id, view.size_bytes),
            "{name} has just been changed by another command\nhint: run the export again"
        );
        let volume = attachment.open(&source, &monitor).map_err(blame_room)?;
        // The image may become the start of a chain of differences.
        let snapshot = match name.parse::<SnapshotName>() {
            Ok(name) => Some(find_snapshot(&mut admin, &name)?),
            Err(_) => None,
        };
        let snapshot = snapshot.filter(|it| it.origin.contents.is_none());
        let contents = snapshot.is_some().then(Contents::default);
        let copy = move |volume: &Volume, counters: &ProgressCounters| {
            copy(volume, view.size_bytes, sink, contents, counters)
        };
        let (copied, contents) = (monitor.watch(volume, Some(view.size_bytes), copy))
            .map_err(|error| blame_room(error.context("the export failed")))?;
        partial_file.map_or(Ok(()), PartialFile::publish)?;
        if let Some(SnapshotView { id, origin, .. }) = snapshot {
            let origin = SnapshotOrigin { contents, ..origin };
            (monitor.await_confirmation(|| admin.note_origin(view.id, id, origin)))
                .context("the image is whole, but the manager has not noted its digest")?;
        }
        attachment.end(&monitor).map(|()| copied)
    }
}

/// Whether a step of a live export has failed for want of its snapshot, and not of the whole volume. Each step
/// has other words for that.
fn has_lost_snapshot(config: &NodeConfig, volume: &VolumeView, error: &anyhow::Error) -> bool {
    use RefusalKind::{NotAttached, NotFound, Overtaken};
    let of_manager = match error.downcast_ref() {
        Some(OpenError::Manager(error)) => Some(error),
        _ => error.downcast_ref::<Error>(),
    };
    let refusal = of_manager.and_then(Error::refusal);
    let is_gone = matches!(refusal, Some(NotAttached | NotFound | Overtaken))
        || matches!(error.downcast_ref(), Some(stonework_client::Error::Fenced));
    let shown = || config.client().ok()?.show_volume(&volume.name).ok();
    is_gone && shown().is_some_and(|it| it.id == volume.id)
}

fn copy(
    volume: &Volume,
    size_bytes: u64,
    mut sink: Sink,
    mut contents: Option<Contents>,
    counters: &ProgressCounters,
) -> Result<Option<[u8; 32]>> {
    let runs = |offset| parts::data_runs(volume, offset..size_bytes, Difference::Trimmed);
    parts::read_in_order(volume, size_bytes, counters, runs, |offset, part| {
        let saved = match part {
            Part::Zeros(length) => sink.put_zeros(length),
            Part::Data(data) => {
                contents.iter_mut().for_each(|it| it.add(offset, &data));
                sink.put(&data)
            }
        };
        saved.context("cannot write the image")
    })?;
    sink.finish().context("cannot write the image")?;
    Ok(contents.map(Contents::digest))
}
