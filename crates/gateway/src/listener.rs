//! Listens on the configured addresses, accepts NBD connections, and hands them to the worker pool.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Interest, Token};
use stonework_control::AttachmentId;

use crate::address::Address;
use crate::config::Config;
use crate::connections::Source;
use crate::error::Error;
use crate::socket::Stream;
use crate::sockets::{BoundSocket, Sockets};
use crate::worker_pool::WorkerPool;

/// How often to look at the flag that asks for a stop, and to try again for connections that could
/// not be accepted.
const TICK: Duration = Duration::from_millis(100);
const WAIT_INTERVAL: Duration = Duration::from_millis(2);
const WARN_INTERVAL: Duration = Duration::from_secs(10);

/// The limit for each listener, so that a flood on one does not starve the others.
const MAX_ACCEPTS_PER_TURN: usize = 64;

/// The tokens of the listeners that all attachments share count down from here. Other tokens are
/// the ids of attachments.
const FIRST_SHARED_TOKEN: usize = usize::MAX;

/// What the listener is to do next.
pub(crate) enum Step {
    Accept,
    /// A predecessor still accepts on the same sockets.
    Wait,
    Stop,
}

enum SharedListener {
    Tcp(TcpListener, SocketAddr),
    Unix(BoundSocket),
}

pub(crate) struct Listener {
    poll: mio::Poll,
    shared: Vec<SharedListener>,
    sockets: Option<Arc<Sockets>>,
    /// Whether a predecessor or a successor uses the same sockets, whose files must then stay.
    has_files_in_common: Arc<AtomicBool>,
}

impl Listener {
    /// Takes what a predecessor with the same settings has [lent](Self::lend), if there is one.
    pub fn bind(config: &Config, lent: Option<Vec<OwnedFd>>) -> Result<Self, Error> {
        let has_files_in_common = Arc::new(AtomicBool::new(lent.is_some()));
        let mut lent = lent.into_iter().flatten();
        let poll = mio::Poll::new()?;
        let mut shared = Vec::new();
        let refused = |field, path: &Path, reason| Error::Listen {
            address: path.display().to_string(),
            field,
            reason,
        };

        for &address in &config.listen {
            let refused = |reason| Error::Listen {
                address: address.to_string(),
                field: "listen",
                reason,
            };
            let listener = lent
                .next()
                .map_or_else(|| TcpListener::bind(address), |it| Ok(it.into()));
            let mut listener = listener.map_err(refused)?;
            poll.registry().register(
                &mut listener,
                Token(FIRST_SHARED_TOKEN - shared.len()),
                Interest::READABLE,
            )?;

            let bound = listener.local_addr()?;
            tracing::info!(address = %bound, "listening for NBD on {bound}");
            if !bound.ip().is_loopback() && !config.requires_tls() {
                tracing::warn!(
                    "whoever can watch the traffic to {bound} can use its volumes; set up [tls]"
                );
            }
            shared.push(SharedListener::Tcp(listener, bound));
        }

        if let Some(path) = &config.unix_socket {
            let mut socket = BoundSocket::bind(path, lent.next(), &has_files_in_common)
                .map_err(|reason| refused("unix_socket", path, reason))?;
            let token = Token(FIRST_SHARED_TOKEN - shared.len());
            poll.registry()
                .register(&mut socket.listener, token, Interest::READABLE)?;
            tracing::info!("listening for NBD on {}", path.display());
            shared.push(SharedListener::Unix(socket));
        }

        let mut sockets = None;
        if let Some(path) = config.socket_dir() {
            let made = Sockets::new(
                path,
                lent.next(),
                poll.registry().try_clone()?,
                has_files_in_common.clone(),
            );
            sockets = Some(Arc::new(
                made.map_err(|reason| refused("socket_dir", path, reason))?,
            ));
            tracing::info!(
                "listening for NBD on a socket for each attachment, in {}",
                path.display()
            );
        }

        if !config.named_volumes.is_empty() {
            tracing::warn!(
                "whoever can connect can open these by name: {}",
                config.named_volumes.join(", ")
            );
        }
        Ok(Self {
            poll,
            shared,
            sockets,
            has_files_in_common,
        })
    }

    /// The shared sockets and the lock, for a successor.
    pub fn lend(&self) -> io::Result<Vec<OwnedFd>> {
        let shared = self.shared.iter().map(|it| match it {
            SharedListener::Tcp(listener, _) => listener.as_fd().try_clone_to_owned(),
            SharedListener::Unix(socket) => socket.lend(),
        });
        shared
            .chain(self.sockets.iter().map(|it| it.lend_lock()))
            .collect()
    }

    pub fn has_files_in_common(&self) -> Arc<AtomicBool> {
        self.has_files_in_common.clone()
    }

    pub fn sockets(&self) -> Option<Arc<Sockets>> {
        self.sockets.clone()
    }

    pub fn address(&self, config: &Config) -> Address {
        match (self.sockets(), self.shared.first()) {
            (Some(sockets), _) => Address::OwnSocket(sockets),
            (None, Some(SharedListener::Tcp(_, bound))) => Address::tcp(*bound, &config.manager),
            (None, Some(SharedListener::Unix(socket))) => {
                Address::SharedSocket(socket.path.clone())
            }
            (None, None) => unreachable!("a gateway with no shared listener has a `socket_dir`"),
        }
    }

    /// Accepts for as long as `next_step` says so, which it asks at least once in each [`TICK`].
    pub fn run(
        mut self,
        config: &Config,
        pool: &WorkerPool,
        mut next_step: impl FnMut(&Self) -> Result<Step, Error>,
    ) -> Result<(), Error> {
        let mut events = mio::Events::with_capacity(256);
        let mut warned_at: Option<Instant> = None;
        // The listeners that may have connections waiting.
        let mut ready = BTreeSet::new();
        let mut timeout = TICK;

        loop {
            match next_step(&self)? {
                Step::Accept => {}
                Step::Wait => {
                    std::thread::sleep(WAIT_INTERVAL);
                    continue;
                }
                Step::Stop => return Ok(()),
            }

            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return Err(error.into());
                }
                _ => ready.extend(events.iter().map(|event| event.token())),
            }

            let mut failure = None;
            timeout = TICK;
            ready.retain(|&token| {
                match self.accept_some(token, pool, config.connection_limit(), &mut failure) {
                    Ok(()) => {
                        timeout = Duration::ZERO;
                        true
                    }
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => false,
                    Err(error) => {
                        failure = Some(error);
                        true
                    }
                }
            });

            if let Some(failure) = failure
                && warned_at.is_none_or(|last| last.elapsed() >= WARN_INTERVAL)
            {
                tracing::warn!("cannot take another NBD connection: {failure}");
                warned_at = Some(Instant::now());
            }
        }
    }

    /// Fails with `WouldBlock` once no connection is waiting.
    fn accept_some(
        &self,
        token: Token,
        pool: &WorkerPool,
        max_connections: usize,
        failure: &mut Option<io::Error>,
    ) -> io::Result<()> {
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            match self.accept(token) {
                Ok((stream, source)) => {
                    let has_room = pool.make_room(max_connections);
                    if has_room {
                        pool.hand_over(stream, source);
                    } else {
                        let message = format!(
                            "{max_connections} are open; raise `max_connections` or `memory_bytes`"
                        );
                        *failure = Some(io::Error::other(message));
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn accept(&self, token: Token) -> io::Result<(Stream, Source)> {
        match self.shared.get(FIRST_SHARED_TOKEN - token.0) {
            Some(SharedListener::Tcp(listener, _)) => {
                let (stream, address) = listener.accept()?;
                Ok((Stream::tcp(stream), Source::Host(address.ip())))
            }
            Some(SharedListener::Unix(socket)) => {
                Ok((Stream::Unix(socket.accept()?), Source::SharedSocket))
            }
            None => {
                let attachment = AttachmentId(token.0 as u64);
                let sockets = self
                    .sockets
                    .as_ref()
                    .expect("only the sockets of attachments have other tokens");
                Ok((
                    Stream::Unix(sockets.accept(attachment)?),
                    Source::OwnSocket(attachment),
                ))
            }
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Some(sockets) = &self.sockets {
            sockets.close();
        }
    }
}
