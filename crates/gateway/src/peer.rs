//! What the kernel knows at this moment of a connection's client, for any thread that asks.

use std::sync::{Arc, Weak};
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{Pid, PidfdFlags};
use stonework_nbd::Client;

use crate::disconnects::Path;
use crate::loopback::{self, FarEnd};
use crate::socket::{Stream, socket_option};

/// A connection that its session has closed counts as hung up.
#[derive(Clone)]
pub(crate) struct Peer {
    stream: Weak<Stream>,
    /// A TCP client's hang-up waits behind its unread data. On this host, its own socket shows it at once.
    is_local_tcp: bool,
}

impl Peer {
    /// Also says who the client is. `is_guest` is the client's own word.
    pub fn identify(stream: &Arc<Stream>, path: Path, is_guest: bool) -> (Self, Client) {
        let is_local_tcp = path == Path::Direct && far_end(stream).is_some();
        let client = match &**stream {
            Stream::Tcp(tcp) => {
                let name = (tcp.peer_addr())
                    .map_or("a TCP client".into(), |it| format!("the client at {it}"));
                match is_local_tcp {
                    true => Client::Local(name),
                    false => Client::Remote(name),
                }
            }
            Stream::Unix(_) if path == Path::Proxied => {
                Client::Remote("a client behind a proxy".into())
            }
            Stream::Unix(unix) => {
                // SAFETY: the structure has only integers.
                let owner: Option<libc::ucred> =
                    unsafe { socket_option(unix, libc::SOL_SOCKET, libc::SO_PEERCRED) };
                match owner.map_or(0, |it| it.pid.unsigned_abs()) {
                    0 => Client::Local("a process in another PID namespace".into()),
                    pid if is_guest => Client::Guest(pid),
                    pid => Client::Process(pid),
                }
            }
        };
        let stream = Arc::downgrade(stream);
        let peer = Self {
            stream,
            is_local_tcp,
        };
        (peer, client)
    }

    pub fn has_session(&self) -> bool {
        self.stream.strong_count() > 0
    }

    /// Whether the client can still read a reply.
    pub fn listens(&self) -> bool {
        self.is_open(PollFlags::empty(), |it| it.listens)
    }

    /// Whether the client has closed at least its sending side.
    pub fn has_hung_up(&self) -> bool {
        !self.is_open(PollFlags::RDHUP, |it| it.sends)
    }

    fn is_open(&self, closed: PollFlags, is_open: fn(FarEnd) -> bool) -> bool {
        self.stream.upgrade().is_some_and(|stream| {
            !stream.reports(closed | PollFlags::HUP | PollFlags::ERR)
                && (!self.is_local_tcp || far_end(&stream).is_some_and(is_open))
        })
    }
}

/// The client's own socket, if it is a TCP socket on this host.
pub(crate) fn far_end(stream: &Stream) -> Option<FarEnd> {
    let Stream::Tcp(tcp) = stream else {
        return None;
    };
    loopback::find(tcp.peer_addr().ok()?, tcp.local_addr().ok()?)
}

fn pid_of(pid: u32) -> Option<Pid> {
    Pid::from_raw(pid.try_into().ok()?)
}

pub(crate) fn has_exited(pid: u32) -> bool {
    pid_of(pid)
        .is_some_and(|it| rustix::process::test_kill_process(it) == Err(rustix::io::Errno::SRCH))
}

/// Differs for each start of the host.
pub(crate) fn boot() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?
        .trim()
        .into())
}

/// Tells a running process from one that has its number later. Before Linux 6.9, only a reboot changes it.
///
/// The gateway's unit hides other users' processes in `/proc`, so their times of start cannot serve.
pub(crate) fn identity_of(pid: u32) -> Option<String> {
    let process = rustix::process::pidfd_open(pid_of(pid)?, PidfdFlags::empty()).ok()?;
    let exit = &mut [PollFd::new(&process, PollFlags::IN)];
    let has_exited = rustix::event::poll(exit, Some(&Timespec::default())).ok()? > 0;
    let inode = rustix::fs::fstat(&process)
        .ok()
        .filter(|_| !has_exited)?
        .st_ino;
    Some(format!("{} {inode}", boot().ok()?))
}
