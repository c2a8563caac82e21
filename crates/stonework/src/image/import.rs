//! Copies an image into a volume. The volume is empty, or is emptied first, so only the image's
//! blocks that are not zeros need to be written.
//!
//! A volume that the import creates gets its name only once it is whole. So however the command ends, half an
//! image never passes for that volume. One that exists already is [marked](super::unfinished) meanwhile.

use std::collections::VecDeque;
use std::io::Read;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use stonework_client::{Pending, Request, Volume};
use stonework_control::{
    CodeChoice, ManagerClient, NodeConfig, Placement, Refusal, RefusalKind, Size, SnapshotName,
    TENANT_SEPARATOR, VolumeSpec, VolumeView, name,
};
use stonework_map::{Access, Code};

use super::apply::{Stream, apply};
use super::attachment::{
    CopyMonitor, CopyProgress, EphemeralAttachment, ProgressCounters, RESTART_SECONDS, node_names,
};
use super::source::{Length, Source};
use super::unfinished::Unfinished;
use super::{CHUNK_BYTES, stretches_with_data};
use crate::volume::ask_patiently;

/// The client library separately bounds the bytes of these writes.
pub(super) const WRITES_IN_FLIGHT: usize = 512;

const UNREADABLE: &str = "cannot read the image";

const UNFINISHED: &str = "unfinished-";

/// How much of a volume's name fits into its unfinished one.
const MAX_NAME_PART_CHARS: usize = 40;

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
    /// How long a raw image is, which a pipe does not tell.
    pub length: Option<Length>,
}

/// The volume that an import creates.
pub struct NewVolume {
    /// The volume's size. By default it is the image's, rounded up to a whole block.
    pub size_bytes: Option<u64>,
    /// The volume's block size.
    pub block_bytes: u32,
    /// The volume's erasure code, if it is not to be the cluster's default.
    pub code: Option<Code>,
}

/// An import whose image has been opened and checked. It has changed nothing yet.
pub struct OpenedImport {
    import: Import,
    image: Image,
    /// The disk's size, which a pipe may not tell ahead.
    size_bytes: Option<u64>,
}

enum Image {
    Raw(Source),
    /// From `rbd export --export-format 2`.
    Ceph(Box<Stream>),
    /// Differences that follow each other, the first from an empty disk.
    Chain(Vec<Box<dyn Read + Send>>),
}

impl Import {
    /// Reads the start of the image, which may wait for a pipe.
    pub fn open(self) -> Result<OpenedImport> {
        let mut source = Source::open(&self.image, self.length)?;
        let (size_bytes, image) = if source.is_from_ceph() && !self.raw {
            let (stream, size_bytes) = source.into_differences().context(UNREADABLE)?;
            (size_bytes, Image::Ceph(Box::new(stream)))
        } else {
            if !self.raw {
                source.check_is_raw()?;
            }
            (source.expected_bytes(), Image::Raw(source))
        };
        Ok(OpenedImport {
            import: self,
            image,
            size_bytes,
        })
    }

    /// Creates the volume, under a name that says that it is unfinished.
    fn make_draft(
        &self,
        admin: &mut ManagerClient,
        new_volume: &NewVolume,
        image_bytes: Option<u64>,
    ) -> Result<VolumeView> {
        let NewVolume {
            size_bytes,
            block_bytes,
            code,
        } = *new_volume;
        let fitting =
            image_bytes.and_then(|bytes| bytes.checked_next_multiple_of(block_bytes.max(1).into()));
        let size_bytes = size_bytes
            .or(fitting)
            .context("a pipe does not tell its size\nhint: give the image's with --length, or the volume's with --size")?;
        ensure!(
            image_bytes <= Some(size_bytes),
            "the image is larger than {}\nhint: leave --size out",
            Size(size_bytes)
        );

        let name = &self.volume;
        name::check_volume(name)?;
        match admin.show_volume(name) {
            Err(error) if error.refusal() == Some(RefusalKind::NotFound) => {}
            Err(error) => return Err(error.into()),
            Ok(_) => {
                let message = format!("a volume named {name} already exists");
                bail!(Refusal::new(RefusalKind::Exists, message).hint(
                    "choose another name, as with a restore's --as; an import can also write into it, without --create"
                ))
            }
        }
        let spec = VolumeSpec {
            name: match is_unfinished_name(name) {
                true => name.clone(),
                false => unfinished_name(name),
            },
            size_bytes,
            block_bytes,
            code: code.unwrap_or_default(),
        };
        let placement = Placement {
            code: CodeChoice::for_new_volume(code),
            ..Placement::default()
        };
        Ok(admin.place_volume(spec, placement)?)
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
    /// Makes a new volume of a back-up's differences.
    pub fn of_chain(name: String, volume: NewVolume, streams: Vec<Box<dyn Read + Send>>) -> Self {
        Self {
            size_bytes: volume.size_bytes,
            image: Image::Chain(streams),
            import: Import {
                volume: name,
                image: PathBuf::new(),
                create: Some(volume),
                overwrite: false,
                force: false,
                raw: false,
                length: None,
            },
        }
    }

    /// Returns once all is durable, and the volume is detached again.
    pub fn run(self, config: &NodeConfig, mut monitor: CopyMonitor) -> Result<CopyProgress> {
        let mut admin = config.client()?;
        let attachment = EphemeralAttachment::begin(config, SnapshotName::IMPORTER_PREFIX)?;
        let (name, image_bytes) = (self.import.volume.clone(), self.size_bytes);
        let Some(new) = &self.import.create else {
            if !self.import.force {
                monitor.await_killed_copies(&mut admin, &name)?;
            }
            self.import.check_volume(&mut admin, image_bytes)?;
            return self.fill_existing(admin, attachment, &mut monitor);
        };

        let draft = self.import.make_draft(&mut admin, new, image_bytes)?;
        let node = attachment.node().to_owned();
        let filled = self.fill_draft(&draft.name, attachment, &mut monitor);
        let copied = filled.map_err(|error| discard(&mut admin, &draft, &node, error))?;
        let published = publish(&mut admin, &draft, &name, &monitor);
        published.map(|()| copied).map_err(|error| match admin.show_volume(&name) {
            // Others may have begun to use it by that name, so it is not deleted.
            Ok(named) if named.id == draft.id => error.context(format!(
                "the import has left {name} behind, which is whole, but its servers may lack that name\n\
                 hint: see `stonework status`; then use the volume, or delete it"
            )),
            _ => discard(&mut admin, &draft, &node, error),
        })
    }

    fn fill_draft(
        self,
        name: &str,
        mut attachment: EphemeralAttachment,
        monitor: &mut CopyMonitor,
    ) -> Result<CopyProgress> {
        attachment.attach(name, Access::Exclusive, false, monitor)?;
        let volume = attachment.open(name, monitor)?;
        let copied = self.copy(volume, monitor)?;
        attachment.end(monitor).map(|()| copied)
    }

    fn fill_existing(
        self,
        admin: ManagerClient,
        mut attachment: EphemeralAttachment,
        monitor: &mut CopyMonitor,
    ) -> Result<CopyProgress> {
        let name = &self.import.volume;
        let view = attachment.attach(name, Access::Exclusive, self.import.force, monitor)?;
        let volume = attachment.open(name, monitor)?;
        if !self.import.overwrite {
            let (_, is_empty) = monitor.watch(volume.clone(), None, |it, _| is_empty(it))?;
            ensure!(
                is_empty,
                "{name} holds data\nhint: use --overwrite to destroy that"
            );
        }

        let mut unfinished = Unfinished::begin(admin, &attachment, (&view, &volume), monitor)?;
        let emptied = match self.import.overwrite {
            true => unfinished.empty(&volume, monitor),
            false => Ok(()),
        };
        match emptied.and_then(|()| self.copy(volume, monitor)) {
            Ok(copied) => {
                unfinished.finish(monitor)?;
                attachment.end(monitor).map(|()| copied)
            }
            Err(error) => Err(unfinished.undo(attachment, error)),
        }
    }

    /// The volume must be all zeros.
    fn copy(self, volume: Volume, monitor: &mut CopyMonitor) -> Result<CopyProgress> {
        let copy = move |volume: &Volume, counters: &ProgressCounters| match self.image {
            Image::Raw(source) => copy_raw(source, volume, counters),
            Image::Ceph(stream) => copy_differences(*stream, volume, counters),
            Image::Chain(streams) => streams.into_iter().try_for_each(|stream| {
                const UNREADABLE: &str = "cannot read the back-up";
                let mut stream = Stream::new(stream).context(UNREADABLE)?;
                apply(&mut stream, UNREADABLE, volume, counters)
            }),
        };
        Ok(monitor.watch(volume, self.size_bytes, copy)?.0)
    }
}

/// A name for a volume that is to be called `name` once it is whole.
pub fn unfinished_name(name: &str) -> String {
    let (name, nonce) = (name.replace(TENANT_SEPARATOR, "-"), rand::random::<u32>());
    format!("{UNFINISHED}{name:.MAX_NAME_PART_CHARS$}-{nonce:08x}")
}

/// Whether an import is writing the volume, or was killed while it did.
pub fn is_unfinished_name(name: &str) -> bool {
    name.starts_with(UNFINISHED)
}

/// Gives the whole volume its name. A manager that is away is waited for, since the copy may have taken hours.
fn publish(
    admin: &mut ManagerClient,
    draft: &VolumeView,
    name: &str,
    monitor: &CopyMonitor,
) -> Result<()> {
    let named = VolumeView {
        name: name.into(),
        ..draft.clone()
    };
    monitor.await_confirmation(|| {
        // An earlier attempt may have taken effect without an answer.
        admin.check_name(&named).or_else(|error| {
            if error.refusal() != Some(RefusalKind::Overtaken) {
                return Err(error);
            }
            admin.rename_volume(&draft.name, name)?;
            admin.check_name(&named)
        })
    })
}

/// Deletes the volume of an import that has failed, unless an admin has renamed it or given it to another
/// node than the import's. Adds the outcome to the error.
fn discard(
    admin: &mut ManagerClient,
    draft: &VolumeView,
    node: &str,
    error: anyhow::Error,
) -> anyhow::Error {
    let is_own = |view: &VolumeView| {
        view.id == draft.id && view.attachments.iter().all(|it| it.node == node)
    };
    let delete = || admin.delete_volume_if(&draft.name, is_own);
    match ask_patiently(Instant::now(), RESTART_SECONDS, delete) {
        Ok(true) => error.context("the import failed, so its volume was deleted again"),
        Err(gone) if gone.refusal() == Some(RefusalKind::NotFound) => error.context(format!(
            "the import failed, and {} has been renamed or deleted\nhint: `stonework volume list` shows what is left behind",
            draft.name
        )),
        Ok(false) | Err(_) => error.context(format!(
            "the import failed, and has left {0} behind\nhint: run `stonework volume delete {0}`",
            draft.name
        )),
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

fn check_fits(image_bytes: u64, volume: &Volume) -> Result<()> {
    ensure!(
        image_bytes <= volume.size_bytes(),
        "the image is larger than the volume, which has {}",
        Size(volume.size_bytes())
    );
    Ok(())
}

/// The file has no copy of the disk as it is now, but only its history.
fn copy_differences(
    mut stream: Stream,
    volume: &Volume,
    counters: &ProgressCounters,
) -> Result<()> {
    while !stream.is_last_difference() {
        apply(&mut stream, UNREADABLE, volume, counters)?;
        stream.next_difference().context(UNREADABLE)?;
    }
    check_fits(stream.header().size_bytes, volume)?;
    apply(&mut stream, UNREADABLE, volume, counters)
}

/// Writes the blocks that are not zeros.
fn copy_raw(mut source: Source, volume: &Volume, counters: &ProgressCounters) -> Result<()> {
    let block_len = volume.block_bytes() as usize;
    let mut writes: VecDeque<Pending> = VecDeque::new();
    while let Some((offset, mut chunk)) = source.next_chunk().context(UNREADABLE)? {
        check_fits(source.position, volume)?;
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
    source.finish(volume.size_bytes())?;
    counters.done_bytes.store(source.position, Relaxed);
    Ok(writes
        .into_iter()
        .try_for_each(|write| write.wait().map(drop))?)
}
