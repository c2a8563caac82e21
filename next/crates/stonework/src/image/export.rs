//! Copies a volume into an image. Only the parts that hold data are read, several at a time, and
//! they are written in order, so the image may be a pipe.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use stonework_client::{Pending, Reply, Request, Volume};
use stonework_control::NodeConfig;
use stonework_map::Access;

use super::CHUNK_BYTES;
use super::attachment::{
    CopyMonitor, CopyProgress, EphemeralAttachment, ProgressCounters, node_names,
};
use super::sink::{PartialFile, Sink};

const PARTS_IN_FLIGHT: usize = 64;

/// What to export.
pub struct Export {
    /// The volume's name.
    pub volume: String,
    /// A file, a block device or a pipe; `-` for the standard output.
    pub image: PathBuf,
    /// Whether an existing file may be replaced, or a device overwritten.
    pub overwrite: bool,
    /// Whether to read the volume while others write it. Otherwise it must have no writers, and the
    /// export keeps new ones out.
    pub live: bool,
}

impl Export {
    /// Returns once the image is durable, and the volume is detached again.
    pub fn run(self, config: &NodeConfig, mut monitor: CopyMonitor) -> Result<CopyProgress> {
        let name = &self.volume;
        let view = config.client()?.show_volume(&self.volume)?;
        let writers = node_names(
            view.attachments
                .iter()
                .filter(|attachment| attachment.access.may_write() || attachment.standby),
        );
        if let Some(writers) = writers.filter(|_| !self.live) {
            bail!(
                "{name} is attached for writing to {writers}, so the image could mix old and new\n\
                 hint: run `stonework volume detach {name}` first; or pause the guest, and use --live"
            );
        }
        let (sink, partial_file) = Sink::open(&self.image, view.size_bytes, self.overwrite)?;
        let mut attachment = EphemeralAttachment::begin(config, "export")?;
        let access = if self.live {
            Access::ReadOnly
        } else {
            Access::Exclusive
        };
        // The volume may have grown, or have been replaced by another of its name.
        let attached = attachment.attach(name, access, false)?;
        ensure!(
            (attached.id, attached.size_bytes) == (view.id, view.size_bytes),
            "{name} has just been changed by another command\nhint: run the export again"
        );
        let volume = attachment.open(name, &monitor)?;
        let copy = move |volume: &Volume, counters: &ProgressCounters| {
            copy(volume, view.size_bytes, sink, counters)
        };
        let copied = monitor
            .watch(volume, Some(view.size_bytes), copy)
            .context("the export failed")?;
        partial_file
            .map_or(Ok(()), PartialFile::publish)
            .map(|()| copied)
    }
}

enum Part {
    Hole(u64),
    Data(Pending),
}

fn copy(
    volume: &Volume,
    size_bytes: u64,
    mut sink: Sink,
    counters: &ProgressCounters,
) -> Result<()> {
    let mut save = |part| -> Result<()> {
        match part {
            Part::Hole(length) => sink.put_zeros(length).context("cannot write the image")?,
            Part::Data(read) => {
                let Reply::Read { data, .. } = read.wait()? else {
                    bail!("a read returned no data")
                };
                let data = data.into_bytes();
                sink.put(&data).context("cannot write the image")?;
                counters.data_bytes.fetch_add(data.len() as u64, Relaxed);
            }
        }
        counters.done_bytes.store(sink.position, Relaxed);
        Ok(())
    };
    let mut parts = VecDeque::new();
    let mut offset = 0;
    while offset < size_bytes {
        for span in volume.status(offset, size_bytes - offset)? {
            let end = offset + span.length;
            while offset < end {
                // Holes go in steps too, so that a pipe's progress can be seen.
                let step_bytes = if span.hole {
                    256 * CHUNK_BYTES
                } else {
                    CHUNK_BYTES
                };
                let length = (step_bytes - offset % step_bytes).min(end - offset);
                parts.push_back(if span.hole {
                    Part::Hole(length)
                } else {
                    Part::Data(volume.start(Request::Read { offset, length }))
                });
                offset += length;
                if parts.len() > PARTS_IN_FLIGHT {
                    parts.pop_front().map(&mut save).transpose()?;
                }
            }
        }
    }
    parts.into_iter().try_for_each(save)?;
    sink.finish().context("cannot write the image")
}
