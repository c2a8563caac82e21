//! The manager's HTTP API.
//!
//! A handler translates its request to the control requests that the command line sends, and hands
//! them to the manager's loop with the caller's token. This crate has no state of the cluster and
//! judges no right. `server` bounds what a client can cost, and `caller` is the way to the manager.
//! The OpenAPI document is generated from the handlers and from [`model`].

mod attachments;
mod backups;
mod caller;
mod clones;
mod cluster;
mod decisions;
mod error;
mod extract;
mod images;
pub mod model;
mod queue;
mod routes;
mod server;
mod snapshots;
mod tenants;
mod trash;
mod upgrades;
mod volumes;

pub use decisions::{CLOCK, DECIDED_AT};
pub use queue::Responder;
pub use routes::openapi;
pub use server::{ApiConfig, Server, StartError};
