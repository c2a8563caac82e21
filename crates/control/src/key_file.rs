//! A node's private key on disk, in a file that only its owner can read.
//!
//! ```text
//! stonework key 1
//! <the secret, as 64 hex digits>
//! <the public half of each key that the node had before, one to a line>
//! ```

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use stonework_map::{NodeKey, PublicKey};

use crate::{create_file, replace_file};

const MODE: u32 = 0o600;
const HEADING: &str = "stonework key ";
const FORMAT: &str = "1";
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    /// The file cannot be read.
    #[error(
        "cannot read the key file {0}: {1}\n\
         hint: check the path (`key_file`, in a configuration), and who may read it"
    )]
    Read(PathBuf, io::Error),
    /// The file holds something else.
    #[error(
        "{0} is not a key file\nhint: restore it, or give the node a new key with `stonework \
         token new-key`"
    )]
    Malformed(PathBuf),
    /// Another release wrote it.
    #[error(
        "the key file {0} is in format {1:?}, and this program knows only format {FORMAT}\n\
         hint: run the release that wrote it"
    )]
    Format(PathBuf, String),
    /// Creating it would destroy a key.
    #[error(
        "the key file {0} already exists\nhint: a key is never overwritten; choose another path"
    )]
    Exists(PathBuf),
    /// The file cannot be written.
    #[error("cannot write the key file {0}: {1}")]
    Write(PathBuf, io::Error),
}

/// Draws a key and stores it durably in a new file, with mode 0600.
pub fn create_key(path: &Path) -> Result<NodeKey, KeyFileError> {
    let key = NodeKey::from_seed(rand::random());
    match create_file(path, text_of(&key).as_bytes(), MODE) {
        Ok(()) => Ok(key),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            Err(KeyFileError::Exists(path.into()))
        }
        Err(error) => Err(KeyFileError::Write(path.into(), error)),
    }
}

/// Stores `key` durably, in place of whichever the file holds.
pub fn replace_key(path: &Path, key: &NodeKey) -> Result<(), KeyFileError> {
    replace_file(path, text_of(key).as_bytes(), MODE)
        .map_err(|error| KeyFileError::Write(path.into(), error))
}

/// Overwrites `key` with a fresh one that nobody knows, if the file still holds it. The node can
/// then start as before, and its data directory is still its own.
///
/// The file is written in place, since replacing it would leave the secret in the disk's free space.
pub fn destroy_key(path: &Path, key: &NodeKey) -> Result<(), KeyFileError> {
    if load_key(path)?.public() != key.public() {
        return Ok(());
    }
    let former = [key.former(), &[key.public()]].concat();
    let fresh = NodeKey::from_seed(rand::random()).with_former(former);
    let overwrite = |mut file: File| {
        file.write_all(text_of(&fresh).as_bytes())?;
        file.sync_all()
    };
    File::options()
        .write(true)
        .open(path)
        .and_then(overwrite)
        .map_err(|error| KeyFileError::Write(path.into(), error))
}

fn text_of(key: &NodeKey) -> String {
    let former: String = key
        .former()
        .iter()
        .map(|former| format!("{former}\n"))
        .collect();
    format!("{HEADING}{FORMAT}\n{}\n{former}", hex::encode(key.seed()))
}

/// Reads a key.
pub fn load_key(path: &Path) -> Result<NodeKey, KeyFileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes))
        .map_err(|error| KeyFileError::Read(path.into(), error))?;
    let malformed = || KeyFileError::Malformed(path.into());
    let text = String::from_utf8_lossy(&bytes);
    let mut lines = text.trim().lines().map(str::trim);
    let format = lines
        .next()
        .and_then(|line| line.strip_prefix(HEADING))
        .ok_or_else(malformed)?;
    if format != FORMAT {
        // The message must not quote a secret, even if the line break before it is missing.
        return Err(KeyFileError::Format(
            path.into(),
            format.chars().take(2).collect(),
        ));
    }
    let seed = lines
        .next()
        .and_then(|line| hex::FromHex::from_hex(line).ok())
        .ok_or_else(malformed)?;
    let former = lines
        .map(str::parse::<PublicKey>)
        .collect::<Result<_, _>>()
        .map_err(|_| malformed())?;
    Ok(NodeKey::from_seed(seed).with_former(former))
}

/// Reads a key, or creates one if there is no such file.
pub fn load_or_create_key(path: &Path) -> Result<NodeKey, KeyFileError> {
    match load_key(path) {
        Err(KeyFileError::Read(_, error)) if error.kind() == io::ErrorKind::NotFound => {
            create_key(path)
        }
        loaded => loaded,
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key");
        let key = load_or_create_key(&path).unwrap();
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        assert!(matches!(create_key(&path), Err(KeyFileError::Exists(_))));
        assert_eq!(load_key(&path).unwrap().public(), key.public());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);

        replace_key(
            &path,
            &NodeKey::from_seed([1; 32]).with_former(vec![key.public()]),
        )
        .unwrap();
        assert_eq!(
            fs::read_to_string(&path).unwrap(),
            format!("stonework key 1\n{}\n{}\n", "01".repeat(32), key.public())
        );
        assert_eq!(load_key(&path).unwrap().former(), [key.public()]);

        let padded = fs::read_to_string(&path).unwrap().replace('\n', " \n");
        fs::write(&path, padded).unwrap();
        assert_eq!(load_key(&path).unwrap().former(), [key.public()]);

        fs::write(&path, "not a key").unwrap();
        assert!(matches!(
            load_or_create_key(&path),
            Err(KeyFileError::Malformed(_))
        ));
    }
}
