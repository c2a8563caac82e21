//! Sets a node up on this machine: its key, its configuration file and its directory.
//!
//! Each step makes only what is missing, so `stonework init` and `stonework join` can be run again,
//! after a crash or by mistake.

mod address;
mod command;
mod files;
mod init;
mod join;
mod server;

pub use command::{InitArguments, JoinArguments, init, join};
pub use files::{hand_over_restored, prepare_restore};
