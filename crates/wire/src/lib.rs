//! The messages between clients and servers.
//!
//! A frame is one byte of [`VERSION`], a head in Borsh, and then a payload that is never copied.
//! Any message may be lost or repeated, so every request is idempotent.

mod entry;
mod frame;
mod request;
mod response;
mod shared;

pub use entry::{EntryHeader, EntryKind, EntryName};
pub use frame::BadMessage;
pub use request::{Body, Priority, Request, Shown};
pub use response::{Refusal, Reply, Response};
pub use shared::{
    Announcement, Ask, Author, Finished, Highest, Named, Replica, Sectors, Tag, WriterId,
};

/// Names the protocol and its [`VERSION`] in the handshake, so that another release is refused by name.
pub const PROTOCOL_NAME: &str = "stonework-data/12";

/// The same for the format before, while this release knows that too.
pub const EARLIER_PROTOCOL_NAME: Option<&str> = Some("stonework-data/11");

/// The newest format of the frames.
pub const VERSION: u8 = stonework_base::FORMATS.newest;

/// The longest frame, which an `Amend` with all its certificates may need.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
