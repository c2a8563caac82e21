//! Liars, with which to attack a running cluster. The product contains no code that lies.
//!
//! [`server`] is a proxy that holds one server's key, stands in front of that server, and
//! falsifies the messages that pass.
//! [`client`] is a client that breaks the rules, alone or with the keys of f servers, its *league*.

pub mod client;
mod command;
mod manager;
pub mod server;

pub use command::{LieArguments, LieClientArguments, run_lie, run_lie_client};
pub use manager::{LieManagerArguments, run_lie_manager};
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
