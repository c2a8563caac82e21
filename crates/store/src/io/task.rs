//! A unit of work for the disk, and its result.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::buffer::Buffer;
use super::files::{File, read_salvaging};

/// Tasks are numbered in the order in which they are submitted.
pub(crate) type TaskId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// One read or write of whole pages.
pub(crate) struct Transfer {
    pub id: TaskId,
    pub direction: Direction,
    /// Whether it goes ahead of the transfers that are waiting.
    pub is_urgent: bool,
    pub file: Arc<dyn File>,
    pub offset: u64,
    pub buffer: Buffer,
    /// A write may have these in place of the buffer, and writes them end to end. Each is aligned.
    pub pieces: Vec<Bytes>,
}

impl Transfer {
    pub fn bytes(&self) -> usize {
        self.buffer.len() + self.pieces.iter().map(Bytes::len).sum::<usize>()
    }
}

pub(crate) enum Task {
    Transfer(Transfer),
    /// Any other work, which runs on a thread because it may block.
    Blocking(TaskId, Box<dyn FnOnce() -> io::Result<()> + Send>),
}

/// A task that has ended.
pub(crate) struct Done {
    pub id: TaskId,
    /// The buffer of a transfer. After a failed read it has the pages that could be read, and zeros
    /// for the others.
    pub buffer: Buffer,
    pub result: io::Result<()>,
}

impl Task {
    /// Does the task on the calling thread.
    pub fn run(self) -> Done {
        match self {
            Self::Blocking(id, work) => Done {
                id,
                buffer: Buffer::default(),
                result: work(),
            },
            Self::Transfer(Transfer {
                id,
                direction,
                file,
                offset,
                mut buffer,
                pieces,
                ..
            }) => {
                if !pieces.is_empty() {
                    buffer = Buffer::concat(&pieces);
                }
                let result = match direction {
                    Direction::Read => read_salvaging(&*file, &mut buffer, offset),
                    Direction::Write => file.write(&buffer, offset),
                };
                Done { id, buffer, result }
            }
        }
    }
}
