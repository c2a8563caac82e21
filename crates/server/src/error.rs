//! Why a server does not start, or stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use stonework_control::KeyFileError;
use stonework_map::PublicKey;
use stonework_store::{Fault, OpenError};

/// Why a server does not start, or stops.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The server's key cannot be read.
    #[error(transparent)]
    Key(#[from] KeyFileError),
    /// The configuration contradicts itself.
    #[error("{problem}\nhint: {hint}")]
    Config {
        /// What is wrong.
        problem: String,
        /// What to do.
        hint: &'static str,
    },
    #[error(
        "cannot listen on {address}: {cause}\n\
         hint: stop the process that uses this port, or change `listen`"
    )]
    /// The server cannot listen on its port.
    Listen {
        /// The address.
        address: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
    /// The server cannot listen on the port for its metrics.
    #[error(transparent)]
    Metrics(#[from] stonework_observe::http::Error),
    /// The store does not open.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// The disk is another server's.
    #[error(
        "the data directory {path} belongs to the server with the key {owner}\n\
         hint: check `data_dir`, `key_file` and which disk is mounted there; \
         empty it only if that server is gone for good"
    )]
    OtherOwner {
        /// The directory.
        path: PathBuf,
        /// The key with which the directory was first used.
        owner: PublicKey,
    },
    /// The disk was used under another manager.
    #[error(
        "the data directory {path} belongs to another cluster, \
         whose manager has the key {manager}\n\
         hint: check `key` under [manager]; \
         empty the directory only if that cluster's data is no longer wanted"
    )]
    OtherCluster {
        /// The directory.
        path: PathBuf,
        /// The manager's key when the directory was first used.
        manager: PublicKey,
    },
    /// A later release has used the disk.
    #[error(
        "the data directory {path} is in format {format}, and release {} knows none after {}\n\
         hint: nothing was changed; install the release that the manager runs",
        stonework_control::Release::THIS,
        stonework_control::FORMATS.newest
    )]
    LaterFormat {
        /// The directory.
        path: PathBuf,
        /// The format to which the cluster has been switched.
        format: u8,
    },
    /// The disk is not mounted.
    #[error(
        "no disk is mounted at {mount_point}\n\
         hint: mount it; if the data directory has moved on purpose, \
         change or remove `mount_point`"
    )]
    NotMounted {
        /// Where the disk should be mounted.
        mount_point: PathBuf,
    },
    /// The store failed while it was being closed. Nothing that was acknowledged is lost.
    #[error(transparent)]
    Close(#[from] Fault),
    /// The operating system refused something basic.
    #[error(
        "cannot run the event loop: {0}\n\
         hint: check the limits on open files, threads and memory"
    )]
    System(#[from] io::Error),
}
