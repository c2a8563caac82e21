//! Where the manager's state lives: keys and values, read once and then changed in transactions.
//!
//! A lone manager has an [`Embedded`] database in its data directory. Several share [`Etcd`], which
//! also elects their leader.

mod committer;
mod embedded;
mod etcd;
mod etcd_client;
mod gauge;
mod header_copy;
mod interface;
mod reserve;
#[cfg(all(test, feature = "system-tests"))]
mod tests;

pub(crate) use self::committer::Committer;
pub(crate) use self::embedded::Embedded;
pub(crate) use self::etcd::Etcd;
pub(crate) use self::gauge::Gauge;
pub use self::interface::DatabaseError;
pub(crate) use self::interface::{Change, Database, Row};
use crate::config::Config;

/// The database that the configuration names.
pub(crate) fn open(config: &Config) -> Result<Box<dyn Database>, DatabaseError> {
    let file = Embedded::file(&config.data_dir);
    match &config.etcd {
        Some(_) if file.exists() => Err(DatabaseError::NotMigrated(file)),
        Some(etcd) => Ok(Box::new(Etcd::new(etcd)?)),
        None => Ok(Box::new(Embedded::open(&config.data_dir)?)),
    }
}
