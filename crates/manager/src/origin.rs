//! Tells a manager's data directory from a copy of it.
//!
//! **Problem.** A directory that is copied back by hand looks like a restart. The servers may be away, or
//! may know nothing of what the copy lacks.
//!
//! **Rule.** No program can copy a file's birth time. So each start makes an empty file, whose birth time
//! is its name and goes into the database. A database whose file is missing, or was born at another time,
//! is a copy. A snapshot of the whole file system goes unnoticed, as does any copy on a file system without
//! birth times.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use stonework_control::rename_file;
use stonework_manager_core::State;
use stonework_map::PublicKey;

const PREFIX: &str = "origin-";

/// The files that mark a data directory.
pub(crate) struct Origin(pub(crate) PathBuf);

impl Origin {
    /// Doubts the directory's state, unless the directory has the very file that [`Self::mark`] has made.
    pub(crate) fn check(&self, state: &mut State, listed_admins: &[PublicKey]) {
        if (state.meta.origin).is_some_and(|it| birth_ns(&self.path(it)) != Some(it)) {
            tracing::warn!("the manager's state is a copy, and may be old; see docs/MANAGER.md");
            state.doubt(listed_admins);
        }
    }

    /// Makes a new file durably, and returns its birth time.
    pub(crate) fn mark(&self) -> io::Result<Option<u128>> {
        let draft = self.path(0);
        File::create(&draft)?.sync_all()?;
        let Some(born_ns) = birth_ns(&draft) else {
            return Ok(None);
        };
        rename_file(&draft, &self.path(born_ns))?;
        Ok(Some(born_ns))
    }

    /// Removes the other files, once the database names this one.
    pub(crate) fn retain(&self, born_ns: Option<u128>) -> io::Result<()> {
        let kept = born_ns.map(|it| self.path(it));
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(PREFIX) && Some(entry.path()) != kept
            {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn path(&self, born_ns: u128) -> PathBuf {
        self.0.join(format!("{PREFIX}{born_ns}"))
    }
}

fn birth_ns(path: &Path) -> Option<u128> {
    let born = fs::metadata(path).ok()?.created().ok()?;
    Some(born.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}
