//! One blocking connection, for calls to the manager, where simplicity matters more than speed.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::{ClientConnection, ServerConfig, ServerConnection, StreamOwned};
use stonework_base::{NodeKey, PublicKey};

use crate::random::seed_this_thread;
use crate::{Error, LENGTH_BYTES, names, socket, tls};

/// Keepalives find a vanished peer after this long, even while the connection waits with a longer
/// timeout.
const DEAD_TIMEOUT: Duration = Duration::from_secs(30);

/// A blocking connection that carries frames. The timeout bounds each whole call, however slowly
/// the peer trickles. After any error the connection is of no further use.
pub struct Connection {
    stream: Stream,
    peer: PublicKey,
    timeout: Duration,
}

enum Stream {
    Dialled(StreamOwned<ClientConnection, DeadlineSocket>),
    Accepted(StreamOwned<ServerConnection, DeadlineSocket>),
}

trait ReadWrite: Read + Write {}
impl<T: Read + Write> ReadWrite for T {}

impl Connection {
    /// Dials `address`, which is `host:port` and must show the key `peer` and speak `protocol`.
    pub fn connect(
        address: &str,
        key: &NodeKey,
        peer: &PublicKey,
        protocol: &str,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let mut socket = DeadlineSocket::new(dial(address, timeout)?, timeout)?;
        seed_this_thread();
        let mut session =
            ClientConnection::new(tls::client_config(key, peer, protocol), tls::server_name())?;
        while session.is_handshaking() {
            session.complete_io(&mut socket)?;
        }
        let peer = tls::peer_key(&session)?;
        Ok(Self {
            stream: Stream::Dialled(StreamOwned::new(session, socket)),
            peer,
            timeout,
        })
    }

    /// Makes the handshake on a socket that was just accepted. `config` comes from
    /// [`tls::server_config`].
    pub fn accept(
        stream: TcpStream,
        config: Arc<ServerConfig>,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let mut socket = DeadlineSocket::new(stream, timeout)?;
        seed_this_thread();
        let mut session = ServerConnection::new(config)?;
        while session.is_handshaking() {
            session.complete_io(&mut socket)?;
        }
        let peer = tls::peer_key(&session)?;
        Ok(Self {
            stream: Stream::Accepted(StreamOwned::new(session, socket)),
            peer,
            timeout,
        })
    }

    /// The key that the other end has proved it holds.
    pub fn peer(&self) -> PublicKey {
        self.peer
    }

    /// The socket, to learn its addresses or to shut it down from another thread through a clone.
    pub fn socket(&self) -> &TcpStream {
        match &self.stream {
            Stream::Dialled(stream) => &stream.sock.stream,
            Stream::Accepted(stream) => &stream.sock.stream,
        }
    }

    /// Changes the time allowed for each later call.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Sends one frame.
    pub fn send(&mut self, frame: &[u8]) -> Result<(), Error> {
        let too_long = Error::FrameTooLong {
            bytes: frame.len(),
            limit: u32::MAX as usize,
        };
        let length = u32::try_from(frame.len()).map_err(|_| too_long)?;
        let stream = self.begin();
        stream.write_all(&[&length.to_le_bytes(), frame].concat())?;
        Ok(stream.flush()?)
    }

    /// Waits for one frame of at most `max_bytes`.
    pub fn receive(&mut self, max_bytes: usize) -> Result<Vec<u8>, Error> {
        let stream = self.begin();
        let mut length = [0; LENGTH_BYTES];
        stream.read_exact(&mut length)?;
        let bytes = u32::from_le_bytes(length) as usize;
        if bytes > max_bytes {
            return Err(Error::FrameTooLong {
                bytes,
                limit: max_bytes,
            });
        }
        let mut frame = Vec::new();
        stream.take(bytes as u64).read_to_end(&mut frame)?;
        if frame.len() == bytes {
            Ok(frame)
        } else {
            Err(Error::Closed)
        }
    }

    /// Starts the timeout of one call, and returns the stream.
    fn begin(&mut self) -> &mut dyn ReadWrite {
        let deadline = Instant::now() + self.timeout;
        match &mut self.stream {
            Stream::Dialled(stream) => {
                stream.sock.deadline = deadline;
                stream
            }
            Stream::Accepted(stream) => {
                stream.sock.deadline = deadline;
                stream
            }
        }
    }
}

fn dial(address: &str, timeout: Duration) -> io::Result<TcpStream> {
    let mut outcome = Err(socket::no_address(address));
    for address in names::look_up(address)? {
        outcome = outcome.or_else(|_| TcpStream::connect_timeout(&address, timeout));
    }
    outcome
}

/// A socket with a deadline.
struct DeadlineSocket {
    stream: TcpStream,
    deadline: Instant,
}

impl DeadlineSocket {
    fn new(stream: TcpStream, timeout: Duration) -> io::Result<Self> {
        stream.set_nonblocking(false)?;
        socket::tune(&stream, DEAD_TIMEOUT / 2, DEAD_TIMEOUT)?;
        Ok(Self {
            stream,
            deadline: Instant::now() + timeout,
        })
    }

    fn time_left(&self) -> io::Result<Option<Duration>> {
        let left = self.deadline.saturating_duration_since(Instant::now());
        if left.is_zero() {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(Some(left))
        }
    }
}

/// rustls takes `WouldBlock` to mean "call again", which is what a socket says when its timeout
/// passes.
fn timed_out(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::WouldBlock {
        io::ErrorKind::TimedOut.into()
    } else {
        error
    }
}

impl Read for DeadlineSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(self.time_left()?)?;
        self.stream.read(buffer).map_err(timed_out)
    }
}

impl Write for DeadlineSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[io::IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice]) -> io::Result<usize> {
        self.stream.set_write_timeout(self.time_left()?)?;
        self.stream.write_vectored(slices).map_err(timed_out)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
