//! A volume's segments on one group, as a Merkle tree that every member keeps.
//!
//! A volume may have millions of segments, so a catalog can neither travel in a record nor be
//! rewritten at each commit. It is a copy-on-write B-tree of [`Line`](stonework_map::Line)s, in the
//! order of their ids, whose [`Node`]s are named by their hashes. The volume's record has the top
//! node's hash, so whoever has the record can take any node from any one member.
//!
//! [`apply`] is deterministic, which lets the members of a group vote on its result. [`find`],
//! [`lines`] and [`Diff`] read trees from any source of [`Nodes`]. A client's source is
//! [`Catalogs`].

mod amend;
mod apply;
mod cache;
mod client;
mod diff;
mod node;
mod pinned;
mod search;

pub use apply::{NodeStore, NotApplied, apply};
pub use cache::NodeCache;
pub use client::Catalogs;
pub use diff::Diff;
pub use node::{Link, Node, Nodes};
pub use pinned::count_pinned;
pub use search::{contains, find, lines};
