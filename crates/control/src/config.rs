//! What every node's TOML file has in common.
//!
//! ```toml
//! key_file = "admin.key"
//!
//! [manager]
//! addresses = ["127.0.0.1:7400"]
//! key = "<64 hex digits>"
//! ```

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{KeyFileError, ManagerAddress, ManagerClient, load_key};

/// The whole file of an admin or a library client. A server's and a gateway's have the same two
/// fields, and more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's private key, relative to the configuration file.
    pub key_file: PathBuf,
    /// How to reach the manager.
    pub manager: ManagerAddress,
}

impl NodeConfig {
    /// Reads the file, and resolves `key_file` against it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = read_toml(path)?;
        Ok(Self {
            key_file: beside(path, &config.key_file),
            ..config
        })
    }

    /// Reads the key, and makes a client that connects at its first call.
    pub fn client(&self) -> Result<ManagerClient, KeyFileError> {
        Ok(ManagerClient::new(
            load_key(&self.key_file)?,
            self.manager.clone(),
        ))
    }
}

/// Why a configuration file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read.
    #[error(
        "cannot read the configuration file {0}: {1}\nhint: check the path, and who may read it"
    )]
    Read(PathBuf, io::Error),
    /// The file has a wrong, missing or unknown field.
    #[error("the configuration file {0} is not valid: {1}\nhint: {hint}", hint = hint_for(.1))]
    Invalid(PathBuf, Box<toml::de::Error>),
}

/// Reads any role's configuration file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = fs::read_to_string(path).map_err(|error| ConfigError::Read(path.into(), error))?;
    toml::from_str(&text).map_err(|error| ConfigError::Invalid(path.into(), Box::new(error)))
}

/// Text that was copied from a web page can look right, and then the parser's message does not help.
fn hint_for(error: &toml::de::Error) -> &'static str {
    // The message quotes the line.
    match error.to_string() {
        line if line.contains("```") => "remove the lines with ```, which are Markdown",
        line if line.contains(['\u{a0}', '\u{200b}', '\u{202f}']) => {
            "the line has a no-break or invisible space; type it anew"
        }
        line if line.contains(['“', '”', '‘', '’']) => "use straight quotes",
        _ => "correct it, or check that it is the file of the right role",
    }
}

/// What `path` means when it is written in `config_file`.
pub fn beside(config_file: &Path, path: &Path) -> PathBuf {
    config_file.parent().unwrap_or(Path::new("")).join(path)
}
