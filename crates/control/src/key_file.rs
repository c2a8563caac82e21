//! A node's private key on disk: 64 hex digits, in a file that only its owner can read.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use stonework_map::NodeKey;

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    /// It cannot be read.
    #[error("cannot read the key file {0}: {1}\nhint: check `key_file` in the configuration")]
    Read(PathBuf, io::Error),
    /// It holds something else.
    #[error("{0} is not a key file\nhint: a key file holds 64 hex digits; restore it, or make and register a new key")]
    Malformed(PathBuf),
    /// Creating it would destroy a key.
    #[error("the key file {0} already exists\nhint: a key is never overwritten; choose another path")]
    Exists(PathBuf),
    /// It cannot be written.
    #[error("cannot write the key file {0}: {1}")]
    Write(PathBuf, io::Error),
}

/// Draws a key and stores it durably in a new file, with mode 0600.
pub fn create_key(path: &Path) -> Result<NodeKey, KeyFileError> {
    let key = NodeKey::from_seed(rand::random());
    // Linked into place once it is whole, so that a crash leaves a key or no file.
    let draft = path.with_added_extension(format!("{:08x}", rand::random::<u32>()));
    let written = write_new(&draft, &key).and_then(|()| fs::hard_link(&draft, path));
    let _ = fs::remove_file(&draft);
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    match written.and_then(|()| File::open(directory)?.sync_all()) {
        Ok(()) => Ok(key),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Err(KeyFileError::Exists(path.into())),
        Err(error) => Err(KeyFileError::Write(path.into(), error)),
    }
}

fn write_new(path: &Path, key: &NodeKey) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", hex::encode(key.seed()))?;
    file.sync_all()
}

/// Reads a key.
pub fn load_key(path: &Path) -> Result<NodeKey, KeyFileError> {
    let mut text = Vec::new();
    File::open(path)
        .and_then(|file| file.take(1024).read_to_end(&mut text))
        .map_err(|error| KeyFileError::Read(path.into(), error))?;
    hex::FromHex::from_hex(text.trim_ascii()).map(NodeKey::from_seed).map_err(|_| KeyFileError::Malformed(path.into()))
}

/// Reads a key, or creates one if there is no such file.
pub fn load_or_create_key(path: &Path) -> Result<NodeKey, KeyFileError> {
    match load_key(path) {
        Err(KeyFileError::Read(_, error)) if error.kind() == io::ErrorKind::NotFound => create_key(path),
        loaded => loaded,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key");
        let key = load_or_create_key(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert!(matches!(create_key(&path), Err(KeyFileError::Exists(_))));
        assert_eq!(load_key(&path).unwrap().public(), key.public());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);

        fs::write(&path, "not a key").unwrap();
        assert!(matches!(load_or_create_key(&path), Err(KeyFileError::Malformed(_))));
    }
}
