//! Giving a blank volume a file system, in a way that any host can take back if it is cut short.
//!
//! `mkfs` works on a file in memory. The volume's first block then gets [`MARK`], the other blocks are
//! copied, and one atomic write replaces the mark with the superblock. Neither ext4 nor XFS keeps a file's
//! data in that block. So a volume that has the mark holds nothing that anybody has stored.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use rustix::fs::{MemfdFlags, SeekFrom, memfd_create, seek};
use rustix::io::Errno;

use crate::Result;
use crate::file_system::Kind;
use crate::programs::run;

const BLOCK_BYTES: usize = 4096;
const MAX_VOLUME_BLOCK_BYTES: usize = 64 << 10;
const ZEROS: Block = [0; BLOCK_BYTES];

/// Zeros follow it. It is stored, so later releases must know it too.
const MARK: &[u8] = b"stonework-csi has not finished formatting this volume\n";

type Block = [u8; BLOCK_BYTES];

fn marked_block() -> Block {
    let mut block = ZEROS;
    block[..MARK.len()].copy_from_slice(MARK);
    block
}

fn block_at(file: &File, offset: u64) -> io::Result<Block> {
    let mut block = ZEROS;
    file.read_exact_at(&mut block, offset).map(|()| block)
}

/// Formats a device that reads as zeros throughout.
pub(crate) fn format(device: &Path, size_bytes: u64, kind: Kind) -> Result<()> {
    let image = memfd_create("mkfs", MemfdFlags::CLOEXEC).map_err(io::Error::from)?;
    let image = File::from(image);
    image.set_len(size_bytes)?;
    kind.make(image.try_clone()?)?;

    let device = File::options().write(true).open(device)?;
    install(&image, &device).map_err(|error| {
        tonic::Status::internal(format!("cannot write the new file system: {error}"))
    })
}

fn install(image: &File, device: &File) -> io::Result<()> {
    device.write_all_at(&marked_block(), 0)?;
    device.sync_data()?;

    let mut offset = BLOCK_BYTES as u64;
    loop {
        offset = match seek(image, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => break,
            next => next?,
        };
        let block = block_at(image, offset)?;
        if block != ZEROS {
            device.write_all_at(&block, offset)?;
        }
        offset += BLOCK_BYTES as u64;
    }
    device.sync_data()?;

    device.write_all_at(&block_at(image, 0)?, 0)?;
    device.sync_data()
}

/// Makes a device blank again if its formatting was cut short. The mark goes last.
pub(crate) fn undo_unfinished(device: &Path) -> Result<()> {
    if block_at(&File::open(device)?, 0)? != marked_block() {
        return Ok(());
    }
    // A block that is discarded in two parts does not become a hole. The kernel would cut a long discard so.
    let head = format!("--length={MAX_VOLUME_BLOCK_BYTES}");
    let rest_of_head = format!("--length={}", MAX_VOLUME_BLOCK_BYTES - BLOCK_BYTES);
    for (offset, extent) in [
        (MAX_VOLUME_BLOCK_BYTES, "--step=1GiB"),
        (BLOCK_BYTES, &rest_of_head),
        (0, &head),
    ] {
        run(Command::new("blkdiscard")
            .args(["--force", &format!("--offset={offset}"), extent])
            .arg(device))?;
    }
    Ok(())
}
