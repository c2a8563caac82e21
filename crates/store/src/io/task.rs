//! A unit of work for the disk, and its result.

use std::io;
use std::sync::Arc;

use super::buffer::Buffer;
use super::files::{File, read_salvaging};

/// Who started a task, and is told when it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Owner {
    Journal,
    JournalGrowth,
    /// The number of a fetch, and of one of its reads.
    Fetch(usize, usize),
    /// The number of a write-back's job.
    WriteBack(usize),
    /// The write-back's batch for the double-write file.
    DoubleWrite,
    /// The write-back's sync of the files of cells.
    Sync,
    Punch,
    Catalog,
    Capacity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// One read or write of whole pages.
pub(crate) struct Transfer {
    pub owner: Owner,
    pub direction: Direction,
    pub file: Arc<dyn File>,
    pub offset: u64,
    pub buffer: Buffer,
}

pub(crate) enum Task {
    Transfer(Transfer),
    /// Any other work, which runs on a thread because it may block.
    Blocking(Owner, Box<dyn FnOnce() -> io::Result<()> + Send>),
}

/// A task that has ended.
pub(crate) struct Done {
    pub owner: Owner,
    /// The buffer of a transfer. After a failed read it has the pages that could be read, and zeros
    /// for the others.
    pub buffer: Buffer,
    pub result: io::Result<()>,
}

impl Task {
    pub fn read(owner: Owner, file: Arc<dyn File>, offset: u64, bytes: usize) -> Self {
        Self::Transfer(Transfer {
            owner,
            direction: Direction::Read,
            file,
            offset,
            buffer: Buffer::zeroed(bytes),
        })
    }

    pub fn write(owner: Owner, file: Arc<dyn File>, offset: u64, buffer: Buffer) -> Self {
        Self::Transfer(Transfer {
            owner,
            direction: Direction::Write,
            file,
            offset,
            buffer,
        })
    }

    pub fn blocking(owner: Owner, work: impl FnOnce() -> io::Result<()> + Send + 'static) -> Self {
        Self::Blocking(owner, Box::new(work))
    }

    /// Does the task on the calling thread.
    pub fn run(self) -> Done {
        match self {
            Self::Blocking(owner, work) => Done {
                owner,
                buffer: Buffer::default(),
                result: work(),
            },
            Self::Transfer(Transfer {
                owner,
                direction,
                file,
                offset,
                mut buffer,
            }) => {
                let result = match direction {
                    Direction::Read => read_salvaging(&*file, &mut buffer, offset, |_| {}),
                    Direction::Write => file.write(&buffer, offset),
                };
                Done {
                    owner,
                    buffer,
                    result,
                }
            }
        }
    }
}
