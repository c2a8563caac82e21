//! A volume as a block device: its holder, and its closer.
//!
//! ```text
//! write ─▶ backlog ─throttle─▶ writer ─┬─ small ─▶ data entry ─▶ buffer ─pack─▶ segments ─▶ notice
//!                                      └─ large ─────────────────────────────▶ segment  ─▶ notice
//! read  ◀─ buffer, or else the index ◀─────────────────── commit ◀── all that lies below its number
//! ```
//!
//! A [`Holder`] lives through one *tenure* for each generation that it gets, and begins each with a
//! close if the log is fenced. Whatever it begins takes the log's next number at once, and each block
//! has the contents of its highest-numbered change. The holder, a commit and a closer all apply that
//! one rule, so it does not matter in which order things end.
//!
//! A [`Handle`] runs what its attachment calls for: a holder, a sharer, or a follower of the holder's commits.
//!
//! This crate knows nothing of codes, quorums or the index's format, and does no I/O.

mod backlog;
mod budget;
mod buffer;
mod close;
mod commit;
mod counters;
mod edges;
mod entry;
mod extents;
mod flatten;
mod follower;
mod forwarding;
mod garbage;
mod handle;
mod holder;
mod litter;
mod log_book;
mod newer_groups;
mod pace;
mod pack;
mod petitioner;
mod progress;
mod reader;
mod request;
mod resources;
mod salvage;
mod shared;
mod sharing;
mod snapshot;
mod space;
mod tenure;
mod throttle;
mod ticket;
mod tuning;
mod watchdog;
mod writer;

pub use close::settle;
pub use counters::Counters;
pub use entry::{Body, History, Payload, Placed};
pub use garbage::{
    cleanable_parts, committed_parts, excess_garbage_parts, live_blocks, live_parts,
};
pub use handle::{Handle, Role};
pub use holder::Holder;
pub use progress::Progress;
pub use request::{Data, Error, Reply, Request, Span};
pub use resources::Resources;
pub use space::{
    least_quota_parts, quota_beside_pins, quota_parts, rollback_quota_parts, working_quota_parts,
};
pub use stonework_index::Difference;
pub use tuning::Tuning;
