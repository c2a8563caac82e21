//! What the manager asks of a database, and how that can fail.
//!
//! Several managers may share a database, and one that has been paused may not know that another
//! has taken over. So a commit succeeds only for the leader, and even a response that changes
//! nothing waits for proof of the lead.

use std::path::PathBuf;
use std::time::Instant;

use stonework_manager_core::LoadError;
pub(crate) use stonework_manager_core::{Change, Row};

/// All that the manager asks of a database. It has one leader at a time, and after any error that
/// may be another.
pub(crate) trait Database: Send {
    /// Takes the lead if nobody else has it. A manager that waits calls this several times a
    /// second.
    fn try_lead(&mut self) -> Result<bool, DatabaseError>;

    /// When [`Self::try_lead`] will succeed, if the leader has missed its sign of life and stays silent.
    fn takeover_at(&self) -> Option<Instant> {
        None
    }

    /// One row's value, for a manager that stands by. It may be a commit behind.
    fn peek(&mut self, _key: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Every row, as of one moment.
    fn load(&mut self) -> Result<Vec<Row>, DatabaseError>;

    /// Makes all the changes or none, durably, and none unless this is still the leader. After an
    /// error nobody knows which, so the manager must forget all that it has not yet said.
    fn commit(&mut self, changes: &[Change]) -> Result<(), DatabaseError>;

    /// The same for changes that the servers could tell again, so that rot may undo them unnoticed.
    fn commit_records(&mut self, changes: &[Change]) -> Result<(), DatabaseError> {
        self.commit(changes)
    }

    /// Keeps the lead, in a turn without changes. If it `is_responding`, this proves that nobody
    /// has taken over.
    fn confirm(&mut self, is_responding: bool) -> Result<(), DatabaseError>;

    /// Waits, if need be, so that more requests share the next turn's [`confirm`](Self::confirm).
    fn pace(&self) {}

    /// Lets another take over at once.
    fn resign(&mut self);
}

/// Why the manager's state cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    /// Another process has the database open.
    #[error(
        "{0} is in use by another manager\n\
         hint: stop that process, or give this one its own data_dir"
    )]
    InUse(PathBuf),
    /// The disk or the file is at fault.
    #[error("cannot use the database in {0}: {1}")]
    Failed(PathBuf, Box<redb::Error>),
    /// Another release wrote the database, or it is damaged.
    #[error(
        "the database is not in a format that this release knows\n\
         hint: nothing was changed, so run the release that wrote it. To move the cluster to this release, \
         export its volumes with that release, and import them into a new cluster: from release 0.1, `stonework upgrade` does both"
    )]
    Format,
    /// The database or a server shows that a later release has switched the cluster.
    #[error(
        "the cluster is in format {0}, and release {release} knows none after {newest}\n\
         hint: install the release that the other nodes run",
        release = stonework_control::Release::THIS,
        newest = stonework_control::FORMATS.newest
    )]
    LaterFormat(u8),
    /// The rows are not those that were committed.
    #[error(
        "the manager's database is damaged\n\
         hint: move it away and restore a back-up, which loses no data; see docs/MANAGER.md"
    )]
    Damaged,
    /// The records bear another manager's signature.
    #[error(
        "the database belongs to the manager with the key {0}\n\
         hint: check `key_file` and `data_dir`"
    )]
    OtherKey(stonework_map::PublicKey),
    /// There are two databases to choose from.
    #[error(
        "[etcd] is configured, but there is a database in {0}\n\
         hint: move it with `stonework manager migrate`"
    )]
    NotMigrated(PathBuf),
    /// The `[etcd]` table cannot be used.
    #[error("[etcd] is not valid: {0}\nhint: see docs/MANAGER.md")]
    EtcdConfig(String),
    /// No member of etcd answered, or they refuse.
    #[error(
        "cannot use etcd: {0}\nhint: check that most of its members run, and [etcd] in the \
         configuration"
    )]
    Etcd(String),
    /// etcd has passed its quota, and takes no write until its operator has acted.
    #[error(
        "etcd is full\n\
         hint: run `etcdctl compaction $(etcdctl get none -w fields | sed -n 's/.Revision. : //p')`, \
         `etcdctl defrag --cluster` and `etcdctl alarm disarm`"
    )]
    EtcdFull,
    /// etcd has dropped the revision that was being read.
    #[error("etcd has compacted its history during the reading\nhint: try again")]
    Compacted,
    /// Another manager leads.
    #[error("another manager has taken the lead")]
    Fenced,
}

impl From<LoadError> for DatabaseError {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Format => Self::Format,
            LoadError::LaterFormat(format) => Self::LaterFormat(format),
            LoadError::Damaged => Self::Damaged,
            LoadError::OtherKey(key) => Self::OtherKey(key),
        }
    }
}

impl DatabaseError {
    /// Whether the manager can wait, and lead again later.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Etcd(_) | Self::EtcdFull | Self::Compacted | Self::Fenced
        )
    }
}
