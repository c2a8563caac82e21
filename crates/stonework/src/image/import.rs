//! Copies an image into a volume. The volume is empty, or is emptied first, so only the image's
//! blocks that are not zeros need to be written.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use stonework_client::{Pending, Request, Volume};
use stonework_control::{
    ManagerClient, NodeConfig, Refusal, RefusalKind, Size, VolumeSpec, VolumeView,
};
use stonework_map::{Access, Code, VolumeId};

use super::attachment::{
    CopyMonitor, CopyProgress, EphemeralAttachment, ProgressCounters, node_names,
};
use super::source::Source;
use super::{CHUNK_BYTES, stretches_with_data};

/// The client library separately bounds the bytes of these writes.
pub(super) const WRITES_IN_FLIGHT: usize = 512;

/// What to import. Afterwards the volume reads as the image, followed by zeros.
pub struct Import {
    /// The volume's name.
    pub volume: String,
    /// A file, a block device or a pipe; `-` for the standard input.
    pub image: PathBuf,
    /// If this is set, the volume is created, and is deleted again if the import fails.
    pub create: Option<NewVolume>,
    /// Whether to go on if the volume holds data.
    pub overwrite: bool,
    /// Whether to go on if the volume is attached. Its writers are then fenced.
    pub force: bool,
    /// Whether to copy an image that looks like another format, such as qcow2.
    pub raw: bool,
}

/// The volume that an import creates.
pub struct NewVolume {
    /// The volume's size. By default it is the image's, rounded up to a whole block.
    pub size_bytes: Option<u64>,
    /// The volume's block size.
    pub block_bytes: u32,
    /// The volume's erasure code.
    pub code: Code,
}

/// An import whose image has been opened and checked. It has changed nothing yet.
pub struct OpenedImport {
    import: Import,
    source: Source,
}

impl Import {
    /// Reads the start of the image, which may wait for a pipe.
    pub fn open(self) -> Result<OpenedImport> {
        let mut source = Source::open(&self.image)?;
        if !self.raw {
            source.check_is_raw()?;
        }
        Ok(OpenedImport {
            import: self,
            source,
        })
    }

    fn make_volume(
        &self,
        admin: &mut ManagerClient,
        new_volume: &NewVolume,
        image_bytes: Option<u64>,
    ) -> Result<VolumeId> {
        let NewVolume {
            size_bytes,
            block_bytes,
            code,
        } = *new_volume;
        let fitting =
            image_bytes.and_then(|bytes| bytes.checked_next_multiple_of(block_bytes.max(1).into()));
        let size_bytes = size_bytes
            .or(fitting)
            .context("a pipe does not tell its size\nhint: give the volume's with --size")?;
        ensure!(
            image_bytes <= Some(size_bytes),
            "the image is larger than {}\nhint: leave --size out",
            Size(size_bytes)
        );
        match admin.create_volume(VolumeSpec {
            name: self.volume.clone(),
            size_bytes,
            block_bytes,
            code,
        }) {
            Err(error) if error.refusal() == Some(RefusalKind::Exists) => {
                let message = format!("a volume named {} already exists", self.volume);
                bail!(
                    Refusal::new(RefusalKind::Exists, message)
                        .hint("choose another name, or leave --create out")
                )
            }
            made => Ok(made?.id),
        }
    }

    fn check_volume(&self, admin: &mut ManagerClient, image_bytes: Option<u64>) -> Result<()> {
        let name = &self.volume;
        let view = admin
            .show_volume(name)
            .map_err(|error| match error.refusal() {
                Some(RefusalKind::NotFound) => {
                    let message = format!("there is no volume named {name}");
                    anyhow!(
                        Refusal::new(RefusalKind::NotFound, message)
                            .hint("use --create to make it")
                    )
                }
                _ => error.into(),
            })?;
        if let Some(image_bytes) = image_bytes.filter(|&bytes| bytes > view.size_bytes) {
            let enough = Size(image_bytes.next_multiple_of(view.block_bytes.into()))
                .to_string()
                .replace(' ', "");
            bail!(
                "the image is larger than {name}\nhint: run `stonework volume resize {name} --size {enough}` first"
            );
        }
        match node_names(view.attachments.iter()).filter(|_| !self.force) {
            Some(node_names) => bail!(
                "{name} is attached to {node_names}\n\
                 hint: run `stonework volume detach {name}` first, or take it over with --overwrite --force"
            ),
            None => Ok(()),
        }
    }
}

impl OpenedImport {
    /// Returns once all is durable, and the volume is detached again.
    pub fn run(self, config: &NodeConfig, mut monitor: CopyMonitor) -> Result<CopyProgress> {
        let Self { import, source } = self;
        let mut admin = config.client()?;
        let mut attachment = EphemeralAttachment::begin(config, "import")?;
        let created = match &import.create {
            Some(new) => Some(import.make_volume(&mut admin, new, source.size_bytes)?),
            None => (import.check_volume(&mut admin, source.size_bytes)).map(|()| None)?,
        };
        // Other commands may fill the volume, or give its name to another, at any time. A writer
        // that has come and gone has raised the generation.
        let is_unwritten = |view: &VolumeView| Some(view.id) == created && view.generation == 1;

        let name = &import.volume;
        let has_begun = Arc::<AtomicBool>::default();
        let attached = attachment.attach(name, Access::Exclusive, import.force);
        let is_new = attached.as_ref().is_ok_and(is_unwritten);
        let copied = attached.and_then(|_| {
            let volume = attachment.open(name, &monitor)?;
            let name = name.clone();
            let has_begun = has_begun.clone();
            let overwrite = import.overwrite;
            monitor.watch(volume, source.size_bytes, move |volume, counters| {
                ensure!(
                    is_new || overwrite || is_empty(volume)?,
                    "{name} holds data\nhint: use --overwrite to destroy that"
                );
                has_begun.store(true, Relaxed);
                if overwrite {
                    volume.trim(0, volume.size_bytes())?;
                }
                copy(source, volume, counters)
            })
        });

        let has_only_own_data = |view: &VolumeView| match &view.attachments[..] {
            [] => is_unwritten(view),
            [only] => is_new && only.node == attachment.node(),
            _ => false,
        };
        copied.map_err(|error| {
            if created.is_some()
                && (admin.delete_volume_if(name, has_only_own_data)).unwrap_or_default()
            {
                error.context(format!("the import failed, so {name} was deleted again"))
            } else if has_begun.load(Relaxed) {
                error.context(format!(
                    "{name} holds only a part of the image, unless another command has taken it over\n\
                     hint: import it again, with --overwrite"
                ))
            } else {
                error
            }
        })
    }
}

/// A status says only where data may be, and one lying server can add to that. So those parts are
/// read.
pub(super) fn is_empty(volume: &Volume) -> Result<bool> {
    let mut offset = 0;
    let size_bytes = volume.size_bytes();
    while offset < size_bytes {
        for span in volume.status(offset, size_bytes - offset)? {
            let end = offset + span.length;
            while !span.hole && offset < end {
                let data = volume.read(offset, (end - offset).min(CHUNK_BYTES) as usize)?;
                if data.iter().any(|&byte| byte != 0) {
                    return Ok(false);
                }
                offset += data.len() as u64;
            }
            offset = end;
        }
    }
    Ok(true)
}

/// Writes the blocks that are not zeros, into a volume that is all zeros.
fn copy(mut source: Source, volume: &Volume, counters: &ProgressCounters) -> Result<()> {
    let block_len = volume.block_bytes() as usize;
    let size_bytes = volume.size_bytes();
    let mut writes: VecDeque<Pending> = VecDeque::new();
    while let Some((offset, mut chunk)) = source.next_chunk().context("cannot read the image")? {
        ensure!(
            source.position <= size_bytes,
            "the image is larger than the volume, which has {}",
            Size(size_bytes)
        );
        chunk.resize(chunk.len().next_multiple_of(block_len), 0);
        let chunk = Bytes::from(chunk);
        for stretch in stretches_with_data(&chunk, block_len) {
            if writes.len() == WRITES_IN_FLIGHT {
                writes.pop_front().map(Pending::wait).transpose()?;
            }
            counters.data_bytes.fetch_add(stretch.len() as u64, Relaxed);
            // A slice would keep its whole chunk in memory, which the library does not count.
            let is_whole = stretch.len() == chunk.len();
            let data = if is_whole {
                chunk.clone()
            } else {
                Bytes::copy_from_slice(&chunk[stretch.clone()])
            };
            writes.push_back(volume.start(Request::Write {
                offset: offset + stretch.start as u64,
                data,
            }));
        }
        counters.done_bytes.store(source.position, Relaxed);
    }
    source.finish()?;
    counters.done_bytes.store(source.position, Relaxed);
    Ok(writes
        .into_iter()
        .try_for_each(|write| write.wait().map(drop))?)
}
