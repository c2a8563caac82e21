//! Why a node or a volume cannot be opened.

use std::io;

use stonework_control::{self as control, ConfigError, KeyFileError};

/// Why a node or a volume cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The configuration file is missing or wrong.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The key file is missing or wrong.
    #[error(transparent)]
    Key(#[from] KeyFileError),
    /// The manager is away, or the volume is not attached to this node.
    #[error(transparent)]
    Manager(#[from] control::Error),
    /// The system has no thread or descriptor to spare.
    #[error("cannot start the client: {0}")]
    System(#[from] io::Error),
}
