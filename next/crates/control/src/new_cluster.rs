//! The mark by which a manager knows that its cluster is new.
//!
//! **Problem.** The manager of a new cluster has an empty database. So has one whose disk is not
//! mounted, or whose prefix in etcd is wrong, and that one knows of no revoked key.
//!
//! **Rule.** Whoever makes the manager's key leaves an empty file in its data directory. The manager
//! founds a cluster only if it finds that file, which it removes once its database has a state.

use std::io;
use std::path::{Path, PathBuf};

use crate::replace_file;

/// The file, which need not exist.
pub struct NewClusterMark(PathBuf);

impl NewClusterMark {
    /// Its name in the manager's data directory.
    pub const NAME: &str = "new-cluster";

    /// The mark of the manager with this data directory.
    pub fn of(data_dir: &Path) -> Self {
        Self(data_dir.join(Self::NAME))
    }

    /// Makes the file, and the directory if that is missing.
    pub fn set(&self) -> io::Result<()> {
        self.0.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        replace_file(&self.0, &[], 0o644)
    }

    /// Whether the file exists.
    pub fn is_set(&self) -> bool {
        self.0.exists()
    }

    /// Removes the file durably.
    pub fn clear(&self) -> io::Result<()> {
        std::fs::remove_file(&self.0)?;
        std::fs::File::open(crate::file::directory_of(&self.0))?.sync_all()
    }
}
