//! Reading a volume: as its holder, beside a holder, or as a snapshot.

pub mod follower;
pub mod reader;
pub mod snapshot;
