//! Tells systemd when the gateway has started.
//!
//! The unit orders libvirt after the gateway, since a guest whose disk has no socket fails to start.
//! The sockets are made only once the manager has listed the attachments, so the gateway counts as
//! started only then. A manager that is away must not hold up the host's other guests for ever.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

/// Well below the unit's `TimeoutStartSec`, after which systemd would kill the gateway.
const MAX_WAIT_FOR_MANAGER: Duration = Duration::from_secs(60);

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
            && let Err(error) = notify(&socket, "READY=1")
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
    socket.map_or(Ok(()), |it| notify(&it, &format!("MAINPID={pid}")))
}

/// See sd_notify(3).
fn notify(socket: &OsStr, message: &str) -> io::Result<()> {
    let address = match socket.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(socket),
    }?;
    UnixDatagram::unbound()?.send_to_addr(message.as_bytes(), &address)?;
    Ok(())
}
