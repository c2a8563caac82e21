//! The one trusted party: it keeps volumes and nodes, places groups, replaces members, and signs
//! the map and grants.
//!
//! The manager is never on the data path. Its decisions are a state machine with time passed in:
//! start reading at `manager`, which lists the parts. `service` drives that state machine over the
//! network, and commits its changes to the `database` before any response that rests on them
//! leaves. `simulated` drives the same state machine for the simulator.

mod audit;
mod backup;
mod closing;
mod config;
mod confirmation;
mod database;
mod deletion;
mod domains;
mod heartbeats;
mod liveness;
mod long_polls;
mod manager;
mod names;
mod naming;
mod planner;
mod recovery;
mod registry;
mod requests;
mod service;
mod settings;
mod simulated;
mod space;
mod staleness;
mod status;
#[cfg(test)]
mod tests;
mod watchers;
mod web;

pub use audit::AUDIT_TARGET;
pub use backup::{BackupError, Contents, back_up, migrate, restore};
pub use config::{Config, EtcdConfig};
pub use database::DatabaseError;
pub use service::{Error, Service, run};
pub use simulated::{Simulated, SimulatedSettings};
pub use stonework_steward::{StewardCommand, StewardReport};
pub use web::{Login, WebConfig, WebError};
