//! Shared mode: many clients on one log, and no holder.
//!
//! ```text
//! write ─▶ announcement ─▶ signed entry ─▶ shared log ─the steward's close─▶ segments, index and stamps
//! read  ◀─ an entry that is as high as what was announced, or else the last commit
//! ```
//!
//! Nothing is packed or committed while a shared log is open, so the last commit is every register's
//! initial value. The members drop overwritten entries by themselves, and a log that is full all the
//! same is closed.

mod overlay;
pub mod room;
mod seniority;
mod sharer;

pub use overlay::replay;
pub use sharer::{Change, Sharer};
