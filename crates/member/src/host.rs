//! What all of a member's volumes share.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use async_lock::Semaphore;
use stonework_catalog::NodeCache;
use stonework_map::{Endpoint, MemberCounters, NodeKey};
use stonework_segment::Peers;
use stonework_storage::Storage;
use stonework_task::Context;

use crate::damaged::DamagedParts;
use crate::grants::Grants;
use crate::pace::{Pace, Throttle};
use crate::records::Records;
use crate::standing::Standing;
use crate::summaries::Stale;

/// Enough for the branches of the largest catalog, and the leaves that recent commits have touched.
const NODE_CACHE_BYTES: usize = 32 << 20;

/// The segments that are rebuilt side by side, each with up to 4 MiB on the network.
const MAX_REBUILDS: usize = 8;

/// A look at one segment takes about 2 µs. So work that somebody waits for gets half of the thread, and
/// other work a twentieth.
const BRISK_STEP: Duration = Duration::from_micros(4);
const IDLE_STEP: Duration = Duration::from_micros(40);

pub struct Host {
    pub context: Context,
    pub key: Arc<NodeKey>,
    pub storage: Rc<dyn Storage>,
    pub records: Records,
    pub standing: Standing,
    pub grants: Grants,
    pub stale: Stale,
    pub counters: RefCell<MemberCounters>,
    pub nodes: NodeCache,
    pub peers: Peers,
    /// For the work that follows a record, on which a full volume's writes wait.
    pub prompt_pace: Pace,
    /// For the scans that follow a start.
    pub start_pace: Pace,
    /// For the work that only looks for what was missed.
    pub idle_pace: Pace,
    pub damaged: DamagedParts,
    pub rebuilds: Semaphore,
    pub throttle: Throttle,
}

impl Host {
    /// Knows nothing of the disk yet.
    pub fn new(context: &Context, key: NodeKey, storage: Rc<dyn Storage>) -> Self {
        let stale = Stale::default();
        Self {
            context: context.clone(),
            key: Arc::new(key),
            records: Records::new(context, &storage, &stale),
            stale,
            standing: Standing::new(context, &storage),
            damaged: DamagedParts::new(&storage),
            storage,
            grants: Grants::default(),
            counters: RefCell::default(),
            nodes: NodeCache::new(NODE_CACHE_BYTES),
            peers: Peers::new(context),
            prompt_pace: Pace::new(context, BRISK_STEP),
            start_pace: Pace::new(context, BRISK_STEP),
            idle_pace: Pace::new(context, IDLE_STEP),
            rebuilds: Semaphore::new(MAX_REBUILDS),
            throttle: Throttle::new(context),
        }
    }

    /// Whether the endpoint is this server's, under any key that it has had.
    pub fn is_own(&self, endpoint: &Endpoint) -> bool {
        self.standing.server() == Some(endpoint.server) || self.key.is_or_was(&endpoint.key)
    }
}
