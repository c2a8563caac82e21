//! Back-ups of disks in an S3 bucket, which is trusted with nothing: see docs/BACKUPS.md.
//!
//! A back-up is a stream of bytes, and this crate does not look inside. Each is either *full*, or builds on
//! a *parent*, so that a restore plays a *chain* of streams. The back-ups under one volume's name are a
//! [`Series`].
//!
//! ```text
//! stonework-backups-1              shows that the secret is the right one
//! manifests/SERIES/ID              says what a back-up is, and how long
//! pieces/SERIES/ID/0, 1, ...       its stream, in pieces of 8 MiB
//! pieces/SERIES/ID/confirmed       a copy of the manifest: this attempt has won its number
//! pieces/SERIES/ID/deleting        a copy of the manifest, if there is one: its deletion has begun
//!
//! SERIES = a keyed hash of the volume's name
//! ID     = the back-up's number in its series, '-', 64 random bits, and a hash of those and of the volume
//! ```
//!
//! Each object is sealed with a key that follows from the secret and its name. So the bucket can withhold
//! objects, but cannot read, change or swap them. Release 0.3.0 writes neither copy. It ignores both, and
//! deletes them with the pieces.
//!
//! **Invariants.** A manifest is written after its pieces and deleted before them, and a parent is deleted
//! after its children. So a command may be killed at any moment. And any reply may be wrong, so nothing is
//! deleted because something else is missing or damaged, but only on the word of sealed objects.

mod bucket;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod manifest;
mod names;
mod pieces;
mod repository;
mod retention;
mod secret;
mod series;
#[cfg(test)]
mod tests;
mod transport;

pub use bucket::{Bucket, S3Settings};
pub use manifest::{BackupId, Disk, Manifest, VolumeKey};
pub use pieces::{Download, Upload};
pub use repository::Repository;
pub use retention::Retention;
pub use secret::Secret;
pub use series::{Deletion, Series};

/// Why a bucket or a back-up cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A request has failed, and so have its repeats.
    #[error(
        "the bucket does not serve a request: {0}\nhint: check its address, its name and the access key"
    )]
    Bucket(#[from] object_store::Error),
    /// The client cannot be set up.
    #[error("cannot set up a client for the bucket: {0}\nhint: check `ca_file`")]
    Client(#[from] reqwest::Error),
    /// A listing is longer than any true one.
    #[error(
        "the bucket's listing of {0} is too long\nhint: keep other files out of the back-ups' prefix"
    )]
    EndlessListing(String),
    /// The threads that talk to the bucket cannot be started.
    #[error("cannot start threads: {0}")]
    Threads(std::io::Error),
    /// Nobody has prepared the bucket.
    #[error(
        "the bucket has no back-ups under this prefix\nhint: check it, or run `stonework backup init`"
    )]
    NotPrepared,
    /// The first object does not open.
    #[error("the secret is not the one of this bucket's back-ups\nhint: check `secret_file`")]
    WrongSecret,
    /// An object is not there.
    #[error("the bucket has lost the object {0}")]
    Missing(String),
    /// An object is not what was stored under its name.
    #[error("the bucket has damaged or replaced the object {0}")]
    Damaged(String),
    /// A back-up's parent has no sound manifest.
    #[error("the back-up builds on number {0}, whose manifest the bucket has lost or damaged")]
    BrokenChain(u64),
    /// A back-up was given up, since its parent or its pieces may have been pruned.
    #[error(
        "another command has made or deleted a back-up of this name meanwhile\nhint: run this one again"
    )]
    Overtaken,
    /// A deletion was given up.
    #[error(
        "a newer back-up builds on those that were to be deleted, so nothing was deleted\nhint: run this again"
    )]
    BuiltOn,
    /// No number is left.
    #[error(
        "the back-ups of this name have reached the highest number\nhint: rename the volume, or delete them"
    )]
    OutOfNumbers,
}

type Result<T> = std::result::Result<T, Error>;
