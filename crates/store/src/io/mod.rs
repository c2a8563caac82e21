//! All that the store asks of the operating system, narrow enough for a test to fake.

mod buffer;
mod disk;
mod extents;
mod files;
mod queue;
mod ring;
mod task;

pub(crate) use buffer::{Buffer, PAGE_BYTES};
pub(crate) use disk::{Disk, Lane, Place, REREADS, ReadMark, STREAM_TIME};
pub(crate) use files::{Durability, File, Files, LocalFiles, is_out_of_space, read_at_start};
pub(crate) use queue::{Queue, SystemQueue};
#[cfg(test)]
pub(crate) use task::Direction;
#[cfg(any(test, feature = "simulated"))]
pub(crate) use task::{Done, Task};
