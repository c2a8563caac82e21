//! A server's records and pieces on disk. This crate knows nothing of quorums.
//!
//! [`Store`] is the protocol's [`Storage`], with what a single-threaded loop needs to drive it.
//! Register its file descriptor for reading (edge-triggered; never read it), and in each turn of
//! the loop:
//!
//! 1. call [`Store::poll`], and drain [`Store::poll_read_ahead`];
//! 2. handle requests, each after [`Store::read_ahead`] has said that it will not wait for the
//!    disk;
//! 3. call [`Store::flush`];
//! 4. sleep for no longer than [`Store::poll_timeout`].
//!
//! To read the code, begin with `store.rs`, which draws the files and names the parts.
//!
//! [`Storage`]: stonework_protocol::storage::Storage

mod allocator;
mod capacity;
mod catalog;
mod cell_job;
mod directory;
mod double_write;
mod error;
mod format;
mod io;
mod journal;
mod loans;
mod memory;
mod options;
mod pace;
mod reader;
mod recovery;
mod scrub;
mod space;
mod stamps;
mod state;
mod store;
mod table;
#[cfg(test)]
mod tests;
mod write_back;

pub use error::{Fault, OpenError};
pub use format::parse_disk_records;
pub use options::{Options, ScrubProgress, Usage};
pub use store::Store;
