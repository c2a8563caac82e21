//! A change's way from its number to the servers, and what is kept of it until the next commit.

pub mod buffer;
pub mod edges;
pub mod entry;
pub mod extents;
pub mod gathering;
pub mod pack;
pub mod ticket;
pub mod writer;
