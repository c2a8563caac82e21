//! Records what clients send and get, and checks the record against each promise.
//!
//! The checker sees only times and bytes. It knows nothing of versions, servers or quorums, and
//! shares no code with the product, so a mistake in the protocol cannot hide itself here.
//!
//! ```
//! use stonework_lab_history::{Action, Broken, Record, Value, check};
//!
//! let call = |invoked_ns, ended_ns, action| Record::whole(0, 7, 1, invoked_ns, ended_ns, action);
//! let mut history = [
//!     call(10, 20, Action::Write(Value::Written(1))),
//!     call(30, 40, Action::Read(Value::Zeros)),
//! ];
//! assert_eq!(check(&mut history).violations[0].broken, Broken::LostWrite);
//! ```

mod block;
pub mod clock;
pub mod file;
pub mod pattern;
pub mod porcupine;
mod record;
mod register;
mod verdict;

pub use block::check;
pub use record::{Action, NEVER, Record, SECTOR_BYTES, Value};
pub use verdict::{Broken, Verdict, Violation};
