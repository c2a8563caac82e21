//! The parts of a server that outlive its store.
//!
//! When a store fails, the server opens it afresh and starts a new member on it. It keeps its port,
//! its threads and its statistics meanwhile.

use std::collections::HashSet;

use mio::{Poll, Token};
use stonework_map::{NodeKey, PublicKey};
use stonework_net::Links;

use crate::accusations::AccusationLog;
use crate::config::Config;
use crate::heartbeat::Heartbeat;
use crate::loans::Loans;
use crate::metrics::Metrics;
use crate::workers::Workers;

/// The token with which the heartbeat's thread and the workers wake the loop.
pub(crate) const WAKER: Token = Token(0);
/// The token of the store's file descriptors.
pub(crate) const STORE: Token = Token(1);

/// Everything of a server but its member and its store.
pub(crate) struct Node {
    pub(crate) config: Config,
    pub(crate) key: NodeKey,
    /// The address at which others reach this server.
    pub(crate) advertised: String,
    pub(crate) poll: Poll,
    /// The links of callers.
    pub(crate) links: Links,
    pub(crate) workers: Workers,
    pub(crate) loans: Loans,
    pub(crate) heartbeat: Heartbeat,
    /// The keys that the manager has revoked, which outlast even the data directory.
    pub(crate) revoked: HashSet<PublicKey>,
    pub(crate) accusations: AccusationLog,
    pub(crate) metrics: Metrics,
    /// The HTTP server for the metrics, which stops when it is dropped.
    pub(crate) _metrics: Option<stonework_observe::http::Server>,
}
