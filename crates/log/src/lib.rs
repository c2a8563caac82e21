//! The user's side of a volume's log.
//!
//! A log lives on t = 6f servers, and its entries are coded k+3f with k = 3f. A quorum is q = t − f, so
//! two quorums share k correct members, which is enough to decode. The holder [appends](Appender), and covers
//! each read with a [`FenceCheck`]. Nobody reads the log until it is fenced, and a closer [`recover`]s it.
//! A reader beside the holder can only [confirm](confirm_current) that the log is empty.
//! A [`SharedLog`] has no holder, and all its clients write and read it.
//!
//! What a payload means is the caller's business. No call here fails: one that cannot succeed, because
//! the log is fenced or its members are away, waits until the caller drops it.

mod announce;
mod append;
mod current;
mod decide;
mod fence_check;
mod findings;
mod isolation;
mod laggards;
mod lookout;
mod recover;
pub mod replica;
mod shared;
mod shared_read;
mod survey;
mod tops;

pub use announce::Announced;
pub use append::{Appender, Entry, charge};
pub use current::confirm_current;
pub use fence_check::FenceCheck;
pub use findings::Reading;
pub use lookout::Lookout;
pub use recover::{Recovered, drop_entries, recover};
pub use shared::SharedLog;
pub use stonework_wire::EntryKind;
pub use tops::Tops;
