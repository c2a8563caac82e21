//! How the manager chooses among servers that are equally good.

use std::hash::{DefaultHasher, Hash, Hasher};

use stonework_map::ServerId;

/// Breaks ties differently in each group, so that a dead server's groups have different peers and
/// targets.
pub(crate) fn placement_hash(subject: impl Hash, server: ServerId) -> u64 {
    let mut hasher = DefaultHasher::new();
    (subject, server).hash(&mut hasher);
    hasher.finish()
}
