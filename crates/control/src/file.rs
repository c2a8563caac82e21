//! Small files that a crash must not leave half written.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

/// Makes a file durably, whole or not at all. It fails with `AlreadyExists` rather than replace
/// one.
pub fn create_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    draft(path, contents, mode)?.persist_noclobber(path)?;
    File::open(directory_of(path))?.sync_all()
}

/// Writes a file durably, so that a crash leaves the old one or the new.
pub fn replace_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    draft(path, contents, mode)?.persist(path)?;
    File::open(directory_of(path))?.sync_all()
}

/// Makes a directory durably, with those of its ancestors that are missing. Returns all that it has made.
pub fn create_directory(path: &Path) -> io::Result<Vec<&Path>> {
    let is_missing = |ancestor: &&Path| !ancestor.exists() && !ancestor.as_os_str().is_empty();
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    fs::create_dir_all(path)?;
    for made in &missing {
        File::open(made.join(".."))?.sync_all()?;
    }
    Ok(missing)
}

/// Renames a file durably, within its directory.
pub fn rename_file(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    File::open(directory_of(to))?.sync_all()
}

/// Writes a temporary file beside `path`. Only its owner can read it until it is given `mode`.
fn draft(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut draft = NamedTempFile::new_in(directory_of(path))?;
    draft.write_all(contents)?;
    draft
        .as_file()
        .set_permissions(Permissions::from_mode(mode))?;
    draft.as_file().sync_all()?;
    Ok(draft)
}

pub(crate) fn directory_of(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}
