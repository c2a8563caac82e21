//! Keeps space for the embedded database on a file system that others may fill.
//!
//! **Problem.** redb writes every commit to new pages of a sparse file, and a commit that fails ends the
//! manager. Without a manager nobody can delete a volume, and so free the space.
//!
//! **Rule.** The file has space for all its length, and for its next growth. It gives none back, so when redb
//! shrinks the file, it only seems shorter. redb finds it longer at the next start, as after a crash.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, fallocate};

/// The file has space for twice its length, since that is how redb grows it, and for this much more.
const EXTRA_BYTES: u64 = 8 << 20;

/// A file system that is nearly full may refuse a large allocation, and still grant small ones.
const STEP_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub(super) struct Reserve {
    file: File,
    /// The length that redb has set.
    length: u64,
    /// The file has space up to here.
    allocated_bytes: u64,
}

impl Reserve {
    pub(super) fn new(file: File) -> io::Result<Self> {
        Ok(Self {
            length: file.metadata()?.len(),
            allocated_bytes: 0,
            file,
        })
    }

    pub(super) fn length(&self) -> u64 {
        self.length
    }

    /// What the file gains reads as zeros.
    pub(super) fn set_length(&mut self, length: u64) -> io::Result<()> {
        let actual = self.file.metadata()?.len();
        let regained = self.length..length.min(actual);
        for offset in regained.clone().step_by(STEP_BYTES as usize) {
            let zeros = vec![0; STEP_BYTES.min(regained.end - offset) as usize];
            self.file.write_all_at(&zeros, offset)?;
        }
        if length > actual {
            self.file.set_len(length)?;
        }
        self.length = length;
        Ok(())
    }

    /// Takes what the file system gives of the space that is lacking. A commit may succeed without it.
    pub(super) fn top_up(&mut self) {
        while self.allocated_bytes < 2 * self.length + EXTRA_BYTES
            && fallocate(
                &self.file,
                FallocateFlags::KEEP_SIZE,
                self.allocated_bytes,
                STEP_BYTES,
            )
            .is_ok()
        {
            self.allocated_bytes += STEP_BYTES;
        }
    }
}
