//! Tells systemd when the gateway has started, and uses its store of descriptors.
//!
//! The unit orders libvirt after the gateway, since a guest whose disk has no socket fails to start.
//! The sockets are made only once the manager has listed the attachments, so the gateway counts as
//! started only then. A manager that is away must not hold up the host's other guests for ever.

use std::ffi::{OsStr, OsString};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};

/// Well below the unit's `TimeoutStartSec`, after which systemd would kill the gateway.
const MAX_WAIT_FOR_MANAGER: Duration = Duration::from_secs(60);

/// The name of the one descriptor that the gateway stores, and the number under which it comes back.
const STORED_NAME: &str = "sharers";
const STORED_NUMBER: RawFd = 3;

pub(crate) struct Readiness {
    /// Where systemd listens. `None` if it does not, or has been told.
    socket: Option<OsString>,
    deadline: Instant,
}

impl Readiness {
    pub fn new() -> Self {
        Self {
            socket: std::env::var_os("NOTIFY_SOCKET"),
            deadline: Instant::now() + MAX_WAIT_FOR_MANAGER,
        }
    }

    pub fn announce(&mut self) {
        if let Some(socket) = self.socket.take()
            && let Err(error) = notify(&socket, "READY=1", &[])
        {
            tracing::warn!(%error, "cannot tell systemd that the gateway has started");
        }
    }

    pub fn announce_if_overdue(&mut self) {
        if self.deadline <= Instant::now() {
            self.announce();
        }
    }
}

/// Tells systemd that the service goes on in another process, so that the end of this one is not its end.
pub(crate) fn name_successor(pid: u32) -> io::Result<()> {
    let socket = std::env::var_os("NOTIFY_SOCKET");
    socket.map_or(Ok(()), |it| notify(&it, &format!("MAINPID={pid}"), &[]))
}

pub(crate) fn is_under_systemd() -> bool {
    std::env::var_os("NOTIFY_SOCKET").is_some()
}

/// Has systemd hold a descriptor through a restart of the service. A stop closes it.
pub(crate) fn store(descriptor: BorrowedFd) -> io::Result<()> {
    let socket = std::env::var_os("NOTIFY_SOCKET").unwrap_or_default();
    let message = format!("FDSTORE=1\nFDNAME={STORED_NAME}\nFDPOLL=0");
    notify(&socket, &message, &[descriptor])
}

/// Takes that descriptor out of the store. See sd_listen_fds(3).
pub(crate) fn take_stored() -> Option<OwnedFd> {
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    let has = |name, value: &str| std::env::var(name).is_ok_and(|it| it == value);
    if !has("LISTEN_PID", &std::process::id().to_string())
        || !has("LISTEN_FDNAMES", STORED_NAME)
        || IS_TAKEN.swap(true, Ordering::SeqCst)
    {
        return None;
    }
    let socket = std::env::var_os("NOTIFY_SOCKET").unwrap_or_default();
    let message = format!("FDSTOREREMOVE=1\nFDNAME={STORED_NAME}");
    if let Err(error) = notify(&socket, &message, &[]) {
        tracing::warn!(%error, "cannot empty systemd's store of descriptors");
    }
    // SAFETY: systemd has passed the descriptor to this very process, which takes it only once.
    Some(unsafe { OwnedFd::from_raw_fd(STORED_NUMBER) })
}

/// See sd_notify(3).
fn notify(socket: &OsStr, message: &str, descriptors: &[BorrowedFd]) -> io::Result<()> {
    let address = match socket.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(socket),
    }?;
    let sender = UnixDatagram::unbound()?;
    sender.connect_addr(&address)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        control.push(SendAncillaryMessage::ScmRights(descriptors));
    }
    let message = [IoSlice::new(message.as_bytes())];
    rustix::net::sendmsg(&sender, &message, &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}
