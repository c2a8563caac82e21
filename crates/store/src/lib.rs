//! A server's disk: [`Storage`](stonework_storage::Storage) on real files.
//!
//! | file | what it holds |
//! |---|---|
//! | `format-parts-3` | nothing: its name is the format |
//! | `journal` | the rows, and the table that says which slots hold which parts |
//! | `slots-0`, … | the parts, one in each slot |
//!
//! Nothing that is live is ever overwritten, so a torn write can harm only what was not yet
//! confirmed. All that is read back has a checksum which also covers what the bytes should be, and
//! so catches stale and misdirected writes.
//!
//! One thread owns the [`Store`], and never waits for the disk once it is open. The work that takes
//! several steps runs as tasks, which that thread advances in [`Store::poll`] and [`Store::flush`].

mod arrivals;
mod cleaner;
mod contents;
mod directory;
mod error;
#[cfg(any(test, feature = "simulated"))]
mod fake;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod io;
mod journal;
mod options;
mod parts;
mod readers;
mod removals;
mod rows;
mod scrub;
#[cfg(feature = "simulated")]
mod simulated;
mod slots;
mod space;
mod store;
mod table;
#[cfg(test)]
mod tests;

pub use directory::reserve_directory;
pub use error::{Fault, OpenError};
pub use options::{Options, ScrubProgress, Traffic, Usage};
#[cfg(feature = "simulated")]
pub use simulated::{SimulatedDisk, Stall};
pub use store::Store;

/// The value that is sent, or nothing ever if the sender has gone with a failed store.
async fn unless_failed<T>(receiver: futures::channel::oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}

fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
