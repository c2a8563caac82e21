//! The part of the configuration that the manager's decisions depend on.

use std::time::Duration;

/// The default of [`Settings::shards_per_server`]. One shard is then under a tenth of a server's
/// data.
pub(crate) const SHARDS_PER_SERVER: usize = 12;

/// So many volumes take a tick about 10 ms to [review](crate::upkeep), and 40,000 then have their turn in 20 s.
pub(crate) const REVIEWS_PER_TICK: usize = 1024;

/// All but the last field are documented in [`Config`](crate::Config).
#[derive(Clone, Debug)]
pub(crate) struct Settings {
    pub(crate) grace: Duration,
    pub(crate) stall: Duration,
    pub(crate) holder_grace: Duration,
    pub(crate) max_down: Option<usize>,
    pub(crate) moves_per_server: usize,
    pub(crate) max_provisioned_percent: Option<u32>,
    /// In a small cluster, a server of the usual size joins no new group once it has this many
    /// shards under one code. Only a simulation changes it.
    pub(crate) shards_per_server: usize,
    pub(crate) reviews_per_tick: usize,
}
