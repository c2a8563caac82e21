//! Why a store does not open, and why it stops.

use std::io;
use std::path::PathBuf;

/// Why a store does not open. Wrong or missing bytes are never the reason, but a disk that fails
/// its reads may be.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the data directory {0} is in use by another process\n\
         hint: stop that server, or choose another directory"
    )]
    /// Another process has the directory open.
    InUse(PathBuf),
    /// The directory holds something else.
    #[error(
        "{path} is not a Stonework data directory: it holds {file:?}\n\
         hint: choose an empty directory"
    )]
    Foreign {
        /// The directory.
        path: PathBuf,
        /// A file that no store makes.
        file: String,
    },
    /// The store is in a format that this program does not read.
    #[error(
        "the data directory {path} has the format {found:?}, and this server expects {expected:?}\n\
         hint: nothing was changed, so run the release that wrote it. To move the whole cluster to this release, \
         export its volumes with that release, and import them into a new cluster: from release 0.1, `stonework upgrade` does both. \
         Only if the other servers run this release and are in sync, empty the directory and let the server rebuild"
    )]
    Format {
        /// The directory.
        path: PathBuf,
        /// The format that the directory has.
        found: String,
        /// The format that this program writes.
        expected: String,
    },
    #[error(
        "cannot open the data directory {path}: {cause}\n\
         hint: check its permissions, its free space and its disk"
    )]
    /// The operating system reported an error.
    Io {
        /// The directory.
        path: PathBuf,
        /// That error.
        cause: io::Error,
    },
}

/// The disk has failed a write, or all reads, so what it holds is unknown until the store is opened again.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the disk failed {0}\n\
     hint: check the kernel's log, and replace the disk if this recurs"
)]
pub struct Fault(pub(crate) String);
