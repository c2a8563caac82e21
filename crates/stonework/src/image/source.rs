//! An image to read: a file, a block device or a pipe.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;
use std::str::FromStr;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use rustix::io::Errno;
use stonework_control::{Size, Waiting};
use stonework_rbd_diff::{IMAGE_BANNER, Reader};

use super::apply::Stream;
use super::format::{SECTOR_BYTES, Start};
use super::{CHUNK_BYTES, extent};

/// What the user says of an image's length.
#[derive(Clone, Copy)]
pub enum Length {
    /// The image has exactly so many bytes.
    Bytes(u64),
    /// The image ends wherever its pipe does.
    Unknown,
}

impl FromStr for Length {
    type Err = <Size as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim().eq_ignore_ascii_case("unknown") {
            true => Ok(Self::Unknown),
            false => text.parse().map(|Size(bytes)| Self::Bytes(bytes)),
        }
    }
}

pub(crate) struct Source {
    file: File,
    /// The image's size, which is unknown for a pipe.
    size_bytes: Option<u64>,
    /// When the image was last changed before it was opened, if it is a file.
    modified_at: Option<SystemTime>,
    /// The first chunk, until it is taken.
    head: Option<Vec<u8>>,
    /// Everything before this offset has been read, or is a hole.
    pub position: u64,
    /// The last sector's worth of what has been read.
    tail: Vec<u8>,
    /// How a pipe began, if its end has yet to show that it is raw.
    unchecked: Option<Start>,
    stated: Option<Length>,
    /// How long the image's start says that it is, and what says so.
    least_bytes: Option<(u64, &'static str)>,
}

impl Source {
    /// `-` is the standard input.
    pub fn open(path: &Path, stated: Option<Length>) -> Result<Self> {
        let mut file = open_input(path)?;
        let metadata = file.metadata()?;
        let kind = metadata.file_type();
        let mut size_bytes = None;
        // An input whose offset is not at its start is read from that offset, like a pipe.
        if (kind.is_file() || kind.is_block_device()) && file.stream_position()? == 0 {
            size_bytes = Some(file.seek(SeekFrom::End(0))?);
            file.rewind()?;
        }
        let mut source = Self {
            file,
            size_bytes,
            modified_at: metadata.modified().ok().filter(|_| kind.is_file()),
            head: None,
            position: 0,
            tail: Vec::new(),
            unchecked: None,
            stated,
            least_bytes: None,
        };
        let head = source
            .read()
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            !head.is_empty(),
            "the image is empty\nhint: check the file, or the command that feeds the pipe"
        );
        if let (Some(size_bytes), Some(Length::Bytes(stated))) = (size_bytes, stated) {
            ensure!(
                size_bytes == stated,
                "the image has {size_bytes} bytes, and not {stated}\nhint: check the file, or leave --length out"
            );
        }
        source.least_bytes = extent::least_bytes(&head);
        source.head = Some(head);
        Ok(source)
    }

    /// The image's length, if that is known ahead.
    pub fn expected_bytes(&self) -> Option<u64> {
        match self.stated {
            Some(Length::Bytes(bytes)) => Some(bytes),
            Some(Length::Unknown) | None => self.size_bytes,
        }
    }

    /// Whether this is a file of `rbd export --export-format 2`.
    pub fn is_from_ceph(&self) -> bool {
        (self.head.as_ref()).is_some_and(|it| it.starts_with(IMAGE_BANNER))
    }

    /// The differences in such a file, and the disk's size unless a pipe has yet to tell it. A file is checked
    /// to its end.
    pub fn into_differences(mut self) -> Result<(Stream, Option<u64>)> {
        let mut size_bytes = None;
        if self.size_bytes.is_some() {
            let _waiting = Waiting::because("the file is being checked");
            self.file.rewind()?;
            let mut reader = Reader::of_image(&self.file)?;
            reader.check()?;
            size_bytes = Some(reader.header().size_bytes);
            self.file.seek(SeekFrom::Start(self.position))?;
        }
        let head = io::Cursor::new(self.head.unwrap_or_default());
        let stream = Stream::of_image(Box::new(head.chain(self.file)))?;
        let told = (stream.is_last_difference()).then(|| stream.header().size_bytes);
        Ok((stream, size_bytes.or(told)))
    }

    /// Refuses an image in another format. The end of a pipe is left to [`Self::finish`].
    pub fn check_is_raw(&mut self) -> Result<()> {
        let head = self.head.as_deref().unwrap_or_default();
        let start = Start::check(head)?;
        match self.size_bytes {
            _ if self.position < CHUNK_BYTES => start.check_end(self.position, &self.tail),
            Some(size_bytes) => {
                let mut last_sector = [0; SECTOR_BYTES];
                let offset = size_bytes.saturating_sub(SECTOR_BYTES as u64);
                (self.file.read_exact_at(&mut last_sector, offset))
                    .context("cannot read the image")?;
                start.check_end(size_bytes, &last_sector)
            }
            None => {
                self.unchecked = Some(start);
                Ok(())
            }
        }
    }

    /// The next chunk that may hold data, and its offset, which is a multiple of [`CHUNK_BYTES`].
    pub fn next_chunk(&mut self) -> io::Result<Option<(u64, Vec<u8>)>> {
        if let Some(head) = self.head.take() {
            return Ok(Some((0, head)));
        }
        if !self.position.is_multiple_of(CHUNK_BYTES) {
            return Ok(None);
        }
        if let Some(size_bytes) = self.size_bytes {
            self.position =
                match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(self.position)) {
                    Ok(data) => data - data % CHUNK_BYTES,
                    Err(Errno::NXIO) => size_bytes,
                    // The file system cannot report holes.
                    Err(_) => self.position,
                };
            self.file.seek(SeekFrom::Start(self.position))?;
        }
        let offset = self.position;
        let chunk = self.read()?;
        Ok((!chunk.is_empty()).then_some((offset, chunk)))
    }

    /// Call it after the last chunk. The end of a file that has been cut short looks like a hole,
    /// and one that is being replaced may have its old size again by now.
    pub fn finish(&mut self, volume_bytes: u64) -> Result<()> {
        if let Some(start) = self.unchecked {
            start.check_end(self.position, &self.tail)?;
        }
        if self.size_bytes.is_none() {
            self.check_pipe_is_whole(volume_bytes)?;
        }

        let mut is_unchanged = true;
        if let Some(size_bytes) = self.size_bytes {
            is_unchanged &=
                self.position == size_bytes && self.file.seek(SeekFrom::End(0))? == size_bytes;
        }
        if let Some(modified_at) = self.modified_at {
            is_unchanged &= self.file.metadata()?.modified()? == modified_at;
        }
        ensure!(
            is_unchanged,
            "the image has changed meanwhile\nhint: stop whatever writes to it"
        );
        Ok(())
    }

    /// A pipe whose feeder fails looks like a shorter image. So something must show that this is the image's end:
    /// the user's word, the image's start, or a volume that has no room for more.
    fn check_pipe_is_whole(&self, volume_bytes: u64) -> Result<()> {
        let read = self.position;
        let problem = match (self.stated, self.least_bytes) {
            (Some(Length::Bytes(bytes)), _) if read != bytes => format!("--length says {bytes}"),
            (None, Some((bytes, witness))) if read < bytes => {
                format!("the image's {witness} needs {bytes}")
            }
            (None, None) if read < volume_bytes => {
                "nothing shows that this is the whole image".into()
            }
            _ => return Ok(()),
        };
        bail!(
            "the pipe has ended after {read} bytes, and {problem}\n\
             hint: check the command that feeds the pipe; give the image's true length with --length, \
             or accept any with `--length unknown`"
        )
    }

    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut chunk = Vec::with_capacity(CHUNK_BYTES as usize);
        self.position += (&self.file).take(CHUNK_BYTES).read_to_end(&mut chunk)? as u64;
        (self.tail).extend(&chunk[chunk.len().saturating_sub(SECTOR_BYTES)..]);
        (self.tail).drain(..self.tail.len().saturating_sub(SECTOR_BYTES));
        Ok(chunk)
    }
}

/// `-` is the standard input.
pub(super) fn open_input(path: &Path) -> Result<File> {
    let is_stdin = path == Path::new("-");
    let file = if is_stdin {
        io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(path)
    };
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    ensure!(
        !file.is_terminal(),
        "the input cannot come from a terminal\nhint: name a file, or pipe one in"
    );
    Ok(file)
}
