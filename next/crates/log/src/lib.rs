//! The user's side of a volume's log.
//!
//! A log lives on t = 6f servers, and its entries are coded k+3f with k = 3f. A quorum is q = t − f, so
//! two quorums share k correct members, which is enough to decode. The holder [`append`]s, and covers
//! each read with a [`FenceCheck`]. Nobody reads the log until it is fenced, and a closer [`recover`]s it.
//!
//! What a payload means is the caller's business. No call here fails: one that cannot succeed, because
//! the log is fenced or its members are away, waits until the caller drops it.

mod append;
mod fence_check;
mod recover;

pub use append::{Entry, append, charge};
pub use fence_check::FenceCheck;
pub use recover::{Recovered, recover};
pub use stonework_wire::EntryKind;
