//! Where an image is written: a file, a block device or a pipe.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, IsTerminal, Read, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{
    FileExt, FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown,
};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FallocateFlags, OFlags, XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use stonework_control::Size;
use tempfile::TempPath;

use super::stretches_with_data;

/// The smallest hole that a file system keeps.
const PAGE_LEN: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// A new file, in which whatever is not written is a hole.
    File,
    Device,
    Pipe,
}

/// Writes an image in order, from its start to its end.
pub(crate) struct Sink {
    file: File,
    kind: Kind,
    pub position: u64,
}

/// A file with a temporary name, which is removed unless it is published. So the final name never
/// refers to half an image.
pub(crate) struct PartialFile {
    temporary: TempPath,
    path: PathBuf,
    overwrite: bool,
}

impl Sink {
    /// `-` is the standard output. Only an image has a size that is known ahead.
    pub fn open(
        path: &Path,
        size_bytes: Option<u64>,
        overwrite: bool,
    ) -> Result<(Self, Option<PartialFile>)> {
        let shown = path.display();
        let sink = |file, kind| Self {
            file,
            kind,
            position: 0,
        };
        let cannot = || format!("cannot write {shown}");
        let old = fs::metadata(path).ok();
        let found = old.as_ref().map(|metadata| metadata.file_type());
        if path == Path::new("-")
            || found.is_some_and(|kind| kind.is_fifo() || kind.is_char_device())
        {
            let file = match path == Path::new("-") {
                true => io::stdout().as_fd().try_clone_to_owned().map(File::from),
                false => File::options().write(true).open(path),
            };
            let file = file.with_context(cannot)?;
            ensure!(
                !file.is_terminal(),
                "an image cannot go to a terminal\nhint: name a file, or pipe it on"
            );
            let is_new = is_empty_file(&file).with_context(cannot)?;
            let kind = if is_new { Kind::File } else { Kind::Pipe };
            return Ok((sink(file, kind), None));
        }
        ensure!(
            found.is_none_or(|kind| !kind.is_dir()),
            "{shown} is a directory\nhint: name a file in it"
        );
        ensure!(
            found.is_none() || overwrite,
            "{shown} already exists\nhint: use --overwrite to destroy what it holds"
        );
        if found.is_some_and(|kind| kind.is_block_device()) {
            let size_bytes =
                size_bytes.context("only an image can go to a device\nhint: name a file")?;
            // The kernel refuses this flag while the device is mounted, or part of another.
            let mut file = File::options()
                .write(true)
                .custom_flags(OFlags::EXCL.bits() as i32)
                .open(path)
                .with_context(cannot)?;
            ensure!(
                file.seek(SeekFrom::End(0))? >= size_bytes,
                "{shown} is smaller than the volume, which has {}",
                Size(size_bytes)
            );
            file.rewind()?;
            return Ok((sink(file, Kind::Device), None));
        }
        let path = if found.is_some() {
            path.canonicalize()?
        } else {
            std::path::absolute(path)?
        };
        let mut prefix = path.file_name().unwrap_or_default().to_owned();
        let folder = path.parent().unwrap_or(&path);
        prefix.push(".partial-");
        let (file, temporary) = tempfile::Builder::new()
            .prefix(&prefix)
            .tempfile_in(folder)
            .with_context(cannot)?
            .into_parts();
        file.set_len(size_bytes.unwrap_or(0)).with_context(cannot)?;
        if let Some(old) = old {
            // After a failure, at most the old file's owner has gained access.
            let _ = copy_access(&path, &old, &file);
        }
        Ok((
            sink(file, Kind::File),
            Some(PartialFile {
                temporary,
                path,
                overwrite,
            }),
        ))
    }

    pub fn put(&mut self, data: &[u8]) -> io::Result<()> {
        if self.kind == Kind::File {
            for stretch in stretches_with_data(data, PAGE_LEN) {
                self.file
                    .write_all_at(&data[stretch.clone()], self.position + stretch.start as u64)?;
            }
        } else {
            self.file.write_all(data)?;
        }
        self.position += data.len() as u64;
        Ok(())
    }

    pub fn put_zeros(&mut self, length: u64) -> io::Result<()> {
        // A device accepts this request only if the range then reads as zeros.
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match self.kind {
            Kind::File => {}
            Kind::Device
                if rustix::fs::fallocate(&self.file, punch, self.position, length).is_ok() =>
            {
                self.file.seek(SeekFrom::Start(self.position + length))?;
            }
            Kind::Device | Kind::Pipe => {
                let mut output =
                    io::BufWriter::with_capacity(super::CHUNK_BYTES as usize, &self.file);
                io::copy(&mut io::repeat(0).take(length), &mut output)
                    .and_then(|_| output.flush())?;
            }
        }
        self.position += length;
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        if self.kind == Kind::File {
            // The image may end with a hole, and the standard output is left at its end.
            self.file.set_len(self.position)?;
            self.file.seek(SeekFrom::End(0))?;
        }
        match self.file.sync_all() {
            // The standard output may be a file, which can be synced, or a pipe, which cannot.
            Err(error) if self.kind == Kind::Pipe && error.kind() == ErrorKind::InvalidInput => {
                Ok(())
            }
            synced => synced,
        }
    }
}

/// Opens a private file to those who may use the old one. A mode means what it did only with the same owner,
/// group and ACL, so it comes last.
fn copy_access(old_path: &Path, old: &Metadata, file: &File) -> io::Result<()> {
    const ACL: &str = "system.posix_acl_access";
    fchown(file, Some(old.uid()), Some(old.gid()))?;

    let mut acl = vec![0; 64 << 10];
    match getxattr(old_path, ACL, &mut acl[..]) {
        Ok(length) => fsetxattr(file, ACL, &acl[..length], XattrFlags::empty())?,
        Err(Errno::NOTSUP) => {}
        // The new file may have got one from its directory.
        Err(Errno::NODATA) => match fremovexattr(file, ACL) {
            Ok(()) | Err(Errno::NODATA) => {}
            Err(error) => return Err(error.into()),
        },
        Err(error) => return Err(error.into()),
    }
    file.set_permissions(Permissions::from_mode(old.mode() & 0o777))
}

/// Whether the file is as a shell's `>` leaves it, so that it can have holes.
fn is_empty_file(mut file: &File) -> io::Result<bool> {
    let metadata = file.metadata()?;
    Ok(metadata.is_file()
        && metadata.len() == 0
        && file.stream_position()? == 0
        && !rustix::fs::fcntl_getfl(file)?.contains(OFlags::APPEND))
}

impl PartialFile {
    pub fn publish(self) -> Result<()> {
        let Self {
            temporary,
            path,
            overwrite,
        } = self;
        let moved = if overwrite {
            temporary.persist(&path)
        } else {
            temporary.persist_noclobber(&path)
        };
        moved.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(File::open(path.parent().unwrap_or(&path))?.sync_all()?)
    }
}
