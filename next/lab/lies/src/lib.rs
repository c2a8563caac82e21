//! Liars, with which to attack a running cluster. The product contains no code that lies.
//!
//! [`server`] is a proxy that holds one server's key, stands in front of that server, and
//! falsifies the messages that pass.

mod command;
pub mod server;

pub use command::{LieArguments, run_lie};
use stonework_wire::{MAX_MESSAGE_BYTES, PROTOCOL_NAME};

fn link_options() -> stonework_net::Options {
    stonework_net::Options::new(PROTOCOL_NAME, MAX_MESSAGE_BYTES)
}

/// The name that a mode has on the command line.
fn write_name(
    mode: &impl clap::ValueEnum,
    formatter: &mut std::fmt::Formatter,
) -> std::fmt::Result {
    formatter.pad(
        mode.to_possible_value()
            .expect("no mode is hidden")
            .get_name(),
    )
}
