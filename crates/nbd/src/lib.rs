//! The server side of the Network Block Device protocol, as a state machine with no sockets, clock
//! or threads.
//!
//! A driver gives a [`Connection`] what the client sent, takes [`Event`]s from it, answers each
//! when it can and in any order, and sends the client what the connection has queued. Requests that
//! are out of range, misaligned, too large or unknown are answered here and never reach the driver.
//!
//! ```
//! use std::io::{self, Read, Write};
//!
//! use stonework_nbd::{Command, Connection, Event, Export, Failure, TlsPolicy};
//!
//! fn turn(nbd: &mut Connection, socket: &mut (impl Read + Write)) -> io::Result<()> {
//!     if nbd.wants_input() && nbd.read_from(socket)? == 0 {
//!         return Err(io::ErrorKind::UnexpectedEof.into());
//!     }
//!     while let Some(event) = nbd.poll_event().map_err(io::Error::other)? {
//!         match event {
//!             Event::List => nbd.handle_list(["zeros"]),
//!             Event::Lookup { .. } => nbd.handle_lookup(Ok(Export::new(1 << 30))),
//!             Event::Request { ticket, command: Command::Read { length_bytes, .. } } => {
//!                 nbd.reply_read(ticket, [vec![0; length_bytes as usize].into()])
//!             }
//!             Event::Request { ticket, .. } => nbd.reply_failure(ticket, Failure::NotPermitted),
//!             Event::LongWrite { .. } => unreachable!("only `poll_event_within` has these"),
//!             Event::StartTls | Event::Disconnect => break,
//!         }
//!     }
//!     nbd.write_to(socket)
//! }
//!
//! let nbd = Connection::new(TlsPolicy::Off);
//! assert_eq!(nbd.output_bytes(), 18, "the server speaks first");
//! ```

mod buffers;
mod connection;
mod contexts;
mod doubts;
mod event;
mod negotiation;
mod probe;
mod transmission;
pub mod wire;

pub use connection::{Connection, Suspended};
pub use doubts::{Client, Doubts, Slot, SuspendedDoubt, Verdict};
pub use event::{
    Command, DirtyBitmap, Event, Export, Extent, Failure, MAX_PAYLOAD_BYTES, Ticket, TlsPolicy,
    Violation,
};
pub use probe::Probe;
