//! The rules for each kind of request: what is refused and why, and which changes it makes to the
//! registry.
//!
//! The registry has no rollback, so a handler makes its checks before the changes that depend on
//! them. A handler is given only the parts of the manager that it needs, and knows nothing of links
//! or of who may call it. So another way to reach the manager can use the same handlers.

pub(crate) mod attachments;
pub(crate) mod backups;
pub(crate) mod clones;
pub(crate) mod idempotency;
pub(crate) mod image_copies;
mod images;
pub(crate) mod keys;
mod lineage;
pub(crate) mod maintenance;
pub(crate) mod nodes;
pub(crate) mod reconnection;
pub(crate) mod repeats;
pub(crate) mod salvage;
pub(crate) mod servers;
pub(crate) mod snapshots;
pub(crate) mod tenancy;
pub(crate) mod tokens;
pub(crate) mod trash;
pub(crate) mod volumes;
