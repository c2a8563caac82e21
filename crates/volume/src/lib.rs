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

mod committing;
mod counters;
mod handle;
mod holder;
mod petitions;
mod progress;
mod reading;
mod request;
mod resources;
mod sharing;
mod space;
mod tuning;
mod writing;

pub use committing::close::settle;
pub use counters::Counters;
pub use handle::{Handle, Role};
pub use holder::Holder;
pub use progress::Progress;
pub use request::{Data, Error, Reply, Request, Span};
pub use resources::Resources;
pub use space::charge::{
    charge_parts, least_quota_parts, min_cleaning_parts, quota_beside_pins, quota_parts,
    working_quota_parts,
};
pub use space::garbage::{
    cleanable_parts, committed_parts, excess_garbage_parts, live_blocks, live_parts,
    settled_quota_parts,
};
pub use stonework_index::{CensusMemory, Difference, read_alike, rewrite_parts};
pub use stonework_segment::ImageCache;
pub use tuning::Tuning;
pub use writing::entry::{Body, History, Payload, Placed};
