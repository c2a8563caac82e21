//! A Stonework volume as a block device.
//!
//! A program is a [`Node`]: it has a key that the admin has registered, and volumes that the admin
//! has attached to it. It opens one as a [`Volume`], and then reads and writes from any thread.
//!
//! ```no_run
//! use stonework_client::{Node, Request};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let node = Node::load("client.toml")?;
//! let volume = node.open("vol0")?;
//!
//! volume.write(1000, &b"durable once this returns"[..])?;
//! assert_eq!(volume.read(1000, 7)?, &b"durable"[..]);
//!
//! // Many requests at once.
//! let start = |block: u64| {
//!     let data = vec![7; 4096].into();
//!     volume.start(Request::Write { offset: block * 4096, data })
//! };
//! for write in (0..256).map(start).collect::<Vec<_>>() {
//!     write.wait()?;
//! }
//! # Ok(()) }
//! ```
//!
//! A request never times out: while too many servers are away, it waits. An open volume does not
//! need the manager.
//!
//! There are three layers, and each may be used by itself:
//!
//! - [`disk`] turns bytes into calls on the protocol, with no sockets, clock or threads.
//! - [`network`] drives that over TLS, inside the caller's event loop.
//! - [`Runtime`], [`Node`] and [`Volume`] give that loop a thread, and get credentials from the
//!   manager.

pub mod disk;
mod grant_refresher;
mod mutex;
pub mod network;
mod node;
mod open_error;
mod renewal;
pub mod reporter;
mod runtime;
mod stalled_links;
mod takeover;
mod volume;
mod wait_reporter;

pub use disk::{Counters, Data, Error, Reply, Request, Span};
pub use node::Node;
pub use open_error::OpenError;
pub use renewal::renew;
pub use runtime::Runtime;
pub use stonework_map::{Access, ServerId};
pub use takeover::attachment_for;
pub use volume::{Pending, Volume};
