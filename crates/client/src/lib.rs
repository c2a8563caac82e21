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
//! A request never times out: while too many servers are away, it waits. While no manager runs,
//! reads go on, and so do writes until the volume's spare quota is used up.
//!
//! There are two layers:
//!
//! - A [`Network`](network::Network) runs volumes inside the caller's event loop. One thread owns a
//!   volume, and the others see it as an [`Attachment`]. Whatever blocks or takes long goes to the
//!   [`Helpers`].
//! - [`Runtime`], [`Node`] and [`Volume`] give that loop a thread, and follow the manager.

mod alarm;
mod attachment;
mod counters;
mod crew;
mod mailbox;
mod mutex;
pub mod network;
mod node;
mod open_error;
mod opening;
mod poll;
mod pool;
mod rate_limit;
pub mod reporter;
mod runtime;
mod uplink;
mod volume;
mod wait_reporter;
mod watch;

pub use alarm::Alarm;
pub use attachment::Attachment;
pub use counters::add_counters;
pub use mailbox::Mailbox;
pub use node::Node;
pub use open_error::OpenError;
pub use poll::poll;
pub use runtime::Runtime;
pub use stonework_map::{Access, ServerId};
pub use stonework_volume::{
    CensusMemory, Counters, Data, Difference, Error, Progress, Reply, Request, Span,
};
pub use uplink::{Helpers, Uplink};
pub use volume::{Pending, Volume};
pub use stonework_task::trace;
