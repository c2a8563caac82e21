//! The manager's decisions, without I/O: it keeps volumes and nodes, places groups, replaces members,
//! and signs the records.
//!
//! [`Manager`] is a state machine with time passed in. Start reading at `manager`, which lists its parts.
//! The [`Steward`] talks to the servers for it. The crate `stonework-manager` drives both over the network
//! and a database, and [`Simulated`] drives them for a simulator.

mod audit;
mod ballots;
mod changed_disks;
mod claims;
mod confirmation;
mod delays;
mod deletions;
mod destruction;
mod domains;
mod exposures;
mod hashed_map;
mod heartbeats;
mod key_release;
mod listing;
mod liveness;
mod logs;
mod long_polls;
mod manager;
mod names;
mod needs;
mod new_volumes;
mod overrides;
mod overviews;
mod planner;
mod probation;
mod promises;
mod quotas;
mod records;
mod recovery;
mod registry;
mod regrouping;
mod releases;
mod report_line;
mod requests;
mod retirements;
mod rights;
mod rota;
mod rows;
mod settings;
mod simulated;
mod small_disks;
mod snapshot_sets;
mod space;
mod spreading;
mod status;
mod steward;
mod ties;
mod trash;
mod upkeep;
mod vote_checks;
mod watchers;

pub use audit::{AUDIT_TARGET, UnloggedAct, log_backup};
pub use domains::is_same_domain;
pub use long_polls::Link;
pub use manager::{Intervention, Manager, Outputs};
pub use overrides::{FixedQuota, Overrides};
pub use records::MAX_TURN_RECORDS;
pub use registry::{Meta, Principal, Registry, State};
pub use releases::LaterFormat;
pub use rows::{Change, LoadError, Row};
pub use settings::{REVIEWS_PER_TICK, SHARDS_PER_SERVER, Settings};
pub use simulated::{DatabaseCopy, Provenance, Simulated, SimulatedSettings};
pub use steward::{Steward, StewardCommand, StewardReport};
pub use vote_checks::VoteCheck;
