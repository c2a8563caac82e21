//! The part of the configuration that the manager's decisions depend on.

use std::time::Duration;

use stonework_map::Code;

/// The default of [`Settings::shards_per_server`]. One shard is then under a tenth of a server's
/// data.
pub const SHARDS_PER_SERVER: usize = 12;

/// So many volumes take a tick about 10 ms to review, and 40,000 then have their turn in 20 s.
pub const REVIEWS_PER_TICK: usize = 512;

/// What a manager's file chooses, and what only a simulation changes.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "docs/CONFIGURATION.md describes the fields")]
pub struct Settings {
    pub grace: Duration,
    pub stall: Duration,
    pub holder_grace: Duration,
    pub trash: Duration,
    pub max_down: Option<usize>,
    pub moves_per_server: usize,
    pub max_provisioned_percent: Option<u32>,
    pub default_code: Option<Code>,
    /// In a small cluster, a server of the usual size joins no new group once it has this many
    /// shards under one code. Only a simulation changes it.
    pub shards_per_server: usize,
    pub reviews_per_tick: usize,
}
