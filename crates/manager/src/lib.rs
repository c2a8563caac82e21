//! The one trusted party: it keeps volumes and nodes, places groups, replaces members, and signs
//! the records.
//!
//! The manager is never on the data path. Its decisions are a state machine with time passed in:
//! start reading at `manager`, which lists the parts. `service` drives that state machine over the
//! network, and commits its changes to the `database` before any response that rests on them
//! leaves. The `steward` talks to the servers for it. `simulated` drives the same state machine for the simulator.

mod api_calls;
mod audit;
mod backup;
mod claims;
mod config;
mod confirmation;
mod database;
mod deletions;
mod domains;
mod heartbeats;
mod idle_links;
mod liveness;
mod logs;
mod long_polls;
mod manager;
mod names;
mod new_volumes;
mod origin;
mod planner;
mod probation;
mod promises;
mod quotas;
mod records;
mod recovery;
mod registry;
mod requests;
mod rights;
mod rota;
mod service;
mod settings;
mod simulated;
mod small_disks;
mod space;
mod spreading;
mod status;
mod steward;
mod upkeep;
mod vote_checks;
mod watchers;
mod web;

pub use audit::AUDIT_TARGET;
pub use backup::{BackupError, Contents, back_up, migrate, restore};
pub use config::{Config, EtcdConfig};
pub use database::DatabaseError;
pub use domains::is_same_domain;
pub use service::{Error, Service, run};
pub use simulated::{DatabaseCopy, Provenance, Simulated, SimulatedSettings};
pub use steward::{Steward, StewardCommand, StewardReport};
pub use web::{Login, WebConfig, WebError};
