//! The manager as a process: the one trusted party, which is never on the data path.
//!
//! Its decisions are the state machine of `stonework-manager-core`. `service` drives that over the
//! network, and commits its changes to the `database` before any response that rests on them leaves.

mod acceptor;
mod api_calls;
mod backup;
mod callers;
mod config;
mod database;
mod idle_links;
mod origin;
mod request_line;
mod service;
mod steward_thread;
mod vote_checkers;
mod waiting_room;
mod web;

pub use backup::{BackupError, Contents, back_up, migrate, restore};
pub use config::{Config, EtcdConfig};
pub use database::DatabaseError;
pub use service::{Error, Service, run};
pub use web::{Login, WebConfig, WebError};
