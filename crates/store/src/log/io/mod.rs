//! All that the log asks of the operating system, narrow enough for a test to fake.

mod buffer;
mod files;
mod queue;
mod ring;

pub(crate) use buffer::{Buffer, SECTOR_BYTES};
pub(crate) use files::{File, Files, LocalFiles, is_out_of_space, read_salvaging};
pub(crate) use queue::{Done, Queue, SystemQueue, Task, Transfer};
