//! Looking through what nodes have stored, as a thief of their disks would.

use std::fs;
use std::path::{Path, PathBuf};

/// Every file under this directory, or else the path itself.
pub fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => (entries.flatten())
            .flat_map(|entry| files_under(&entry.path()))
            .collect(),
        Err(_) => vec![path.into()],
    }
}

/// How often the files under a directory have these bytes. Sockets, and files that vanish, have none.
pub fn count_in(directory: &Path, bytes: &[u8]) -> usize {
    let contents = files_under(directory).into_iter().flat_map(fs::read);
    (contents.map(|it| memchr::memmem::find_iter(&it, bytes).count())).sum()
}
