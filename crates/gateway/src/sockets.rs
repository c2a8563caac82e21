//! A Unix socket for each attachment, so that a guest's QEMU can be given its own disk and no way
//! to any other.
//!
//! **Problem.** A socket is made anew whenever the gateway starts, and would lose any owner, ACL or
//! bind mount that the operator had given it.
//!
//! **Rule.** Each socket is `LABEL/nbd`, in a directory of its own that lasts as long as the
//! attachment. The socket is open to all who can enter that directory, and the gateway sets the
//! directory's mode only when it makes it.
//!
//! **Invariant.** One gateway at a time uses the parent directory, and it removes nothing there but
//! its own sockets and their empty directories.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mio::net::{UnixListener, UnixStream};
use mio::{Interest, Registry, Token};
use stonework_control::{Attachment, AttachmentId, Capability};

const SOCKET_NAME: &str = "nbd";

/// The kernel takes a socket's path in 107 bytes, and two slashes, a label and a name must fit
/// after this.
pub const MAX_SOCKET_DIR_BYTES: usize = 107 - 2 - Capability::LABEL_DIGITS - SOCKET_NAME.len();

/// Others may pass through, but not list.
const PARENT_MODE: u32 = 0o711;
/// The group may connect, but not replace the socket.
const DIRECTORY_MODE: u32 = 0o750;
const SOCKET_MODE: u32 = 0o666;

/// The watcher makes and removes the sockets, and the listener accepts on them.
pub(crate) struct Sockets {
    parent: PathBuf,
    lock: File,
    has_files_in_common: Arc<AtomicBool>,
    registry: Registry,
    /// A socket's token in the listener's poll is its attachment's id.
    bound: Mutex<BTreeMap<AttachmentId, BoundSocket>>,
}

impl Sockets {
    /// `lock` is the directory, if a predecessor has locked it.
    pub fn new(
        parent: &Path,
        lock: Option<OwnedFd>,
        registry: Registry,
        has_files_in_common: Arc<AtomicBool>,
    ) -> io::Result<Self> {
        let parent = std::path::absolute(parent)?;
        if parent
            .to_str()
            .is_none_or(|path| path.len() > MAX_SOCKET_DIR_BYTES)
        {
            return Err(io::Error::other(format!(
                "its path must be at most {MAX_SOCKET_DIR_BYTES} bytes of UTF-8"
            )));
        }

        make_directory(&parent, PARENT_MODE)?;
        let lock = lock.map_or_else(|| File::open(&parent), |it| Ok(it.into()))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another gateway uses it"),
            TryLockError::Error(error) => error,
        })?;
        rustix::fs::access(&parent, rustix::fs::Access::WRITE_OK)?;

        Ok(Self {
            parent,
            lock,
            has_files_in_common,
            registry,
            bound: Mutex::default(),
        })
    }

    /// The locked directory, for a successor.
    pub fn lend_lock(&self) -> io::Result<OwnedFd> {
        self.lock.as_fd().try_clone_to_owned()
    }

    /// The attachment's socket, for a successor.
    pub fn lend(&self, attachment: AttachmentId) -> io::Result<Option<OwnedFd>> {
        self.bound()
            .get(&attachment)
            .map(BoundSocket::lend)
            .transpose()
    }

    /// Makes the attachment's socket or takes the `lent` one, unless it has one.
    pub fn bind(&self, attachment: &Attachment, lent: Option<OwnedFd>) -> io::Result<()> {
        let mut bound = self.bound();
        if bound.contains_key(&attachment.id) {
            return Ok(());
        }

        let directory = self.parent.join(attachment.capability.label());
        make_directory(&directory, DIRECTORY_MODE)?;
        let mut socket = BoundSocket::bind(
            &directory.join(SOCKET_NAME),
            lent,
            &self.has_files_in_common,
        )?;
        fs::set_permissions(&socket.path, Permissions::from_mode(SOCKET_MODE))?;
        self.registry.register(
            &mut socket.listener,
            Token(attachment.id.0 as usize),
            Interest::READABLE,
        )?;

        bound.insert(attachment.id, socket);
        Ok(())
    }

    /// Removes the sockets of all other attachments, including those that ended while no gateway
    /// ran.
    pub fn retain(&self, attachments: &[Attachment]) {
        let ids: BTreeSet<_> = attachments.iter().map(|attachment| attachment.id).collect();
        self.bound().retain(|id, _| ids.contains(id));

        let labels: BTreeSet<_> = attachments
            .iter()
            .map(|attachment| attachment.capability.label())
            .collect();
        let is_stale = |name: &str| {
            name.len() == Capability::LABEL_DIGITS
                && name.bytes().all(|digit| digit.is_ascii_hexdigit())
                && !labels.contains(name)
        };
        for entry in fs::read_dir(&self.parent).into_iter().flatten().flatten() {
            if entry.file_name().to_str().is_some_and(is_stale) {
                // What cannot be removed does no harm, since nobody listens there.
                let _ = remove_dead_socket(&entry.path().join(SOCKET_NAME));
                let _ = fs::remove_dir(entry.path());
            }
        }
    }

    /// Removes the sockets and keeps their directories, because the gateway is stopping.
    pub fn close(&self) {
        self.bound().clear();
    }

    pub fn path(&self, attachment: AttachmentId) -> Option<PathBuf> {
        self.bound()
            .get(&attachment)
            .map(|socket| socket.path.clone())
    }

    pub fn accept(&self, attachment: AttachmentId) -> io::Result<UnixStream> {
        self.bound()
            .get(&attachment)
            .ok_or(io::ErrorKind::WouldBlock)?
            .accept()
    }

    fn bound(&self) -> MutexGuard<'_, BTreeMap<AttachmentId, BoundSocket>> {
        self.bound.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A listening Unix socket, whose file is removed when the socket is dropped, unless another gateway has it too.
pub(crate) struct BoundSocket {
    pub listener: UnixListener,
    pub path: PathBuf,
    has_files_in_common: Arc<AtomicBool>,
}

impl BoundSocket {
    /// Takes the socket that a predecessor has `lent`. Otherwise it replaces one that a dead process left behind,
    /// and nothing else.
    pub fn bind(
        path: &Path,
        lent: Option<OwnedFd>,
        has_files_in_common: &Arc<AtomicBool>,
    ) -> io::Result<Self> {
        let absolute = std::path::absolute(path)?;
        let listener = match lent {
            Some(socket) => socket.into(),
            None => remove_dead_socket(path).and_then(|()| UnixListener::bind(path))?,
        };
        Ok(Self {
            listener,
            path: absolute,
            has_files_in_common: has_files_in_common.clone(),
        })
    }

    pub fn lend(&self) -> io::Result<OwnedFd> {
        self.listener.as_fd().try_clone_to_owned()
    }

    pub fn accept(&self) -> io::Result<UnixStream> {
        self.listener.accept().map(|(stream, _)| stream)
    }
}

impl Drop for BoundSocket {
    fn drop(&mut self) {
        if !self.has_files_in_common.load(Ordering::SeqCst) {
            let _ = fs::remove_file(&self.path);
        }
    }
}

fn remove_dead_socket(path: &Path) -> io::Result<()> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    if is_socket
        && UnixStream::connect(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// Gives a new directory its mode whatever the umask, and leaves one that exists as the operator
/// has it.
fn make_directory(path: &Path, mode: u32) -> io::Result<()> {
    match fs::DirBuilder::new().mode(mode).create(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        made => made.and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode))),
    }
}
