//! Authenticated connections, frames and back-pressure.
//!
//! Every connection is mutual TLS 1.3, in which each side presents its Ed25519 key raw (RFC 7250).
//! The side that dials pins the key that it expects. The side that accepts takes any key, and
//! leaves it to the layer above to decide what that key may do. A *frame* is a length of four
//! bytes, little-endian, and then that many bytes.
//!
//! Anyone can connect, and any peer may be a liar. So every buffer and queue has a limit, no
//! claimed length is allocated before the bytes arrive, and a frame that finds its queue full is
//! dropped. The layer above retransmits.
//!
//! - [`Links`] is any number of non-blocking connections inside the caller's [`mio::Poll`], for the
//!   data path.
//! - [`Connection`] is one blocking connection, for calls to the manager.
//! - [`names`] looks up host names for both.
//! - [`Spinner`] keeps such a loop awake for input that is about to come.
//! - [`tls`] has the rustls configurations that both use.
//! - [`pem`] has a configuration with ordinary certificates, for the ports that outsiders reach.

mod blocking;
mod deframer;
mod dial;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
#[cfg(test)]
mod half_handshakes;
mod handshake;
mod link;
mod link_table;
mod links;
pub mod names;
mod options;
mod outbox;
pub mod pem;
mod random;
mod read_half;
mod record;
mod resolver;
mod silence;
mod socket;
mod sources;
mod spinner;
#[cfg(test)]
mod tests;
pub mod tls;

pub use blocking::Connection;
pub use deframer::Deframer;
pub use error::{Dropped, Error};
pub use link_table::LinkId;
pub use links::{Arrival, Event, Links};
pub use options::Options;
pub use read_half::{ReadHalf, Scratch};
pub use socket::raise_descriptor_limit;
pub use spinner::Spinner;

/// The bytes that give a frame's length.
pub const LENGTH_BYTES: usize = 4;
