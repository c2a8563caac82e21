//! A socket in `state_dir`, at which a new gateway finds its predecessor or the [keeper](super::keeper).

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use super::channel::Channel;
use crate::sockets::BoundSocket;

/// The name of a gateway's own door.
pub(super) const HANDOVER: &str = "handover";

pub(super) struct Door {
    /// It comes first, since its path needs the directory until it is dropped.
    socket: BoundSocket,
    _directory: File,
}

/// A socket's path has room for only 107 bytes, and `state_dir` may be longer.
fn path_in(directory: &File, name: &str) -> PathBuf {
    format!("/proc/self/fd/{}/{name}", directory.as_raw_fd()).into()
}

impl Door {
    pub fn open(
        state_dir: &Path,
        name: &str,
        lent: Option<OwnedFd>,
        has_files_in_common: &Arc<AtomicBool>,
    ) -> io::Result<Self> {
        fs::create_dir_all(state_dir)?;
        let directory = File::open(state_dir)?;
        let socket = BoundSocket::bind(&path_in(&directory, name), lent, has_files_in_common)?;
        fs::set_permissions(&socket.path, Permissions::from_mode(0o600))?;
        Ok(Self {
            socket,
            _directory: directory,
        })
    }

    pub fn knock(state_dir: &Path, name: &str) -> io::Result<Channel> {
        Channel::new(UnixStream::connect(path_in(&File::open(state_dir)?, name))?)
    }

    /// A successor that waits, if there is one.
    pub fn accept(&self) -> Option<Channel> {
        let channel = Channel::new(self.socket.accept().ok()?.into());
        channel
            .inspect_err(|error| tracing::warn!(%error, "refused a successor"))
            .ok()
    }

    pub fn lend(&self) -> io::Result<OwnedFd> {
        self.socket.lend()
    }
}
