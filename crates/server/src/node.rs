//! The parts of a server that outlive its store.
//!
//! When a store fails, the server opens it afresh and starts a new member on it. It keeps its port,
//! its threads and its statistics meanwhile.

use mio::{Poll, Token};
use stonework_control::Revocations;
use stonework_map::NodeKey;
use stonework_net::Links;

use crate::accusations::AccusationLog;
use crate::config::Config;
use crate::heartbeat::Heartbeat;
use crate::metrics::Metrics;
use crate::promise::Promise;
use crate::receive_workers::ReceiveWorkers;

/// The token with which the heartbeat's thread and the receive workers wake the loop.
pub(crate) const WAKER: Token = Token(0);
/// The token of the store's file descriptor.
pub(crate) const STORE: Token = Token(1);

/// Everything of a server but its member and its store.
pub(crate) struct Node {
    pub(crate) config: Config,
    pub(crate) key: NodeKey,
    /// The address at which others reach this server.
    pub(crate) advertised: String,
    pub(crate) poll: Poll,
    pub(crate) links: Links,
    pub(crate) receive_workers: ReceiveWorkers,
    pub(crate) heartbeat: Heartbeat,
    /// It outlasts the starts of the member, but not the data directory.
    pub(crate) promise: Promise,
    /// They outlast even that, since the manager sends them only once on each link.
    pub(crate) revocations: Revocations,
    pub(crate) accusations: AccusationLog,
    pub(crate) metrics: Metrics,
    /// The HTTP server for the metrics, which stops when it is dropped.
    pub(crate) _metrics: Option<stonework_observe::http::Server>,
}
