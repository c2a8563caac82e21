//! The NBD connections to one attachment. While the gateway is away, requests wait and are then sent
//! again, so a file system sees its restart as a pause. Once the attachment has ended, they fail, so
//! that the file system can be unmounted.
//!
//! The attachment's secret comes straight from the API, and never leaves this module.

use std::ffi::OsString;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use rustix::io::Errno;
use stonework_api::model::{Attachment, Volume};
use stonework_nbd::Probe;
use tonic::{Code, Status};

use crate::Result;
use crate::api::Api;
use crate::changes::THREADS;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const SECTOR_BYTES: u32 = 512;

type Connection = Probe<Socket>;

/// What a link's requests and its watcher tell each other.
#[derive(Default)]
struct Vigil {
    /// Whether a request has had to wait since `watch` last looked.
    has_waited: AtomicBool,
    has_ended: AtomicBool,
    has_idle: AtomicBool,
}

/// Waits for a silent gateway only while the attachment lasts.
pub(crate) struct Socket {
    stream: UnixStream,
    vigil: Arc<Vigil>,
    is_open: Arc<AtomicBool>,
}

impl Socket {
    fn persist(
        &mut self,
        mut transfer: impl FnMut(&mut UnixStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        loop {
            match transfer(&mut self.stream) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                // That counts as a hang-up, so the connection is not used again.
                Err(_) if self.vigil.has_ended.load(SeqCst) => return Err(Errno::SHUTDOWN.into()),
                // A gateway at its limit greets nobody until a connection closes, and the idle ones never would.
                Err(_) if !self.is_open.load(SeqCst) && self.vigil.has_idle.load(SeqCst) => {
                    self.vigil.has_waited.store(true, SeqCst);
                    return Err(Errno::TIMEDOUT.into());
                }
                Err(_) => self.vigil.has_waited.store(true, SeqCst),
                outcome => return outcome,
            }
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.persist(|it| it.read(buffer))
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.persist(|it| it.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Where a gateway serves an attachment. It has no `Debug`, so that it cannot be logged.
pub(crate) struct Address {
    socket: PathBuf,
    secret: String,
}

impl Address {
    pub(crate) fn fetch(api: &Api, volume: &str, host: &str) -> Result<Self> {
        let attachment: Attachment = api.get(&format!("/volumes/{volume}/attachments/{host}"))?;
        let uri = attachment.uri.ok_or_else(|| {
            Status::unavailable(format!(
                "{host} does not serve {volume}; hint: see whether its gateway runs"
            ))
        })?;
        let parts = uri
            .strip_prefix("nbd+unix:///")
            .and_then(|it| it.split_once("?socket="));
        let (secret, socket) = parts.ok_or_else(|| {
            Status::failed_precondition(format!(
                "{host} does not serve {volume} on a plain Unix socket; hint: give its gateway a `socket_dir`, and do not require TLS"
            ))
        })?;
        Ok(Self {
            socket: OsString::from_vec(percent_encoding::percent_decode_str(socket).collect())
                .into(),
            secret: secret.into(),
        })
    }

    fn connect(&self, vigil: Arc<Vigil>) -> io::Result<Connection> {
        let stream = UnixStream::connect(&self.socket)?;
        stream.set_read_timeout(Some(WATCH_INTERVAL))?;
        stream.set_write_timeout(Some(WATCH_INTERVAL))?;
        let is_open = Arc::<AtomicBool>::default();
        let socket = Socket {
            stream,
            vigil,
            is_open: is_open.clone(),
        };
        Probe::open(socket, &self.secret).inspect(|_| is_open.store(true, SeqCst))
    }

    /// A gateway removes a socket's directory once it has heard that the attachment has ended.
    fn is_removed(&self) -> bool {
        let mut directories = self.socket.ancestors().skip(1).map(Path::try_exists);
        matches!(
            (directories.next(), directories.next()),
            (Some(Ok(false)), Some(Ok(true)))
        )
    }

    /// Whether no block of the volume holds data.
    pub(crate) fn is_blank(&self) -> Result<bool> {
        UnixStream::connect(&self.socket)
            .and_then(|it| Probe::is_blank(it, &self.secret))
            .map_err(no_gateway)
    }
}

fn no_gateway(error: io::Error) -> Status {
    Status::unavailable(format!(
        "cannot use the gateway: {error}; hint: it must run on the same host as the plugin"
    ))
}

/// A link keeps its first address for good. A later attachment to the same host has another, and in
/// between some other host may have written the volume under this one's mounted file system.
pub(crate) struct Link {
    address: Address,
    idle: Mutex<Vec<Connection>>,
    /// The greatest size that a connection has been told.
    size_bytes: AtomicU64,
    vigil: Arc<Vigil>,
}

impl Link {
    pub(crate) fn open(address: Address) -> Result<Self> {
        let vigil = Arc::<Vigil>::default();
        let first = address.connect(vigil.clone()).map_err(no_gateway)?;
        if !first.export().multi_connection {
            return Err(Status::failed_precondition(
                "the gateway allows only one connection; hint: do not set `behind_proxy`, or attach in shared mode",
            ));
        }
        vigil.has_idle.store(true, SeqCst);
        Ok(Self {
            address,
            size_bytes: first.export().size_bytes.into(),
            idle: vec![first].into(),
            vigil,
        })
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.size_bytes.load(SeqCst)
    }

    /// Fails if the attachment has ended. Otherwise it returns the size, which NBD tells a client only as it connects.
    pub(crate) fn check(&self) -> io::Result<u64> {
        while self.connect()?.is_none() {
            drop(self.with_idle(Vec::pop));
        }
        // A gateway that is cut off from the manager still opens the volume. Only the servers tell it of its fence.
        // A block that cannot be read must not keep the others from being used.
        match self.request(|it| it.read(0, SECTOR_BYTES)) {
            Err(error) if self.vigil.has_ended.load(SeqCst) => Err(error),
            _ => Ok(self.size_bytes()),
        }
    }

    /// Makes one attempt, and fails only once the attachment has ended.
    fn connect(&self) -> io::Result<Option<Connection>> {
        if self.vigil.has_ended.load(SeqCst) {
            return Err(Errno::IO.into());
        }
        let connection = self.address.connect(self.vigil.clone()).ok();
        match &connection {
            Some(it) => _ = self.size_bytes.fetch_max(it.export().size_bytes, SeqCst),
            None => self.pause(),
        }
        Ok(connection)
    }

    fn with_idle<T>(&self, change: impl FnOnce(&mut Vec<Connection>) -> T) -> T {
        let mut idle = self.idle.lock().unwrap();
        let outcome = change(&mut idle);
        self.vigil.has_idle.store(!idle.is_empty(), SeqCst);
        outcome
    }

    fn pause(&self) {
        self.vigil.has_waited.store(true, SeqCst);
        sleep(RECONNECT_INTERVAL);
    }

    /// Sends a request until the gateway answers it. Sending a write twice is safe, since this host
    /// is the only writer, and a gateway lets a new connection wait for the writes of a lost one.
    pub(crate) fn request<T>(
        &self,
        send: impl Fn(&mut Connection) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            let idle = self.with_idle(Vec::pop);
            let idle = idle.filter(|it| it.export().size_bytes == self.size_bytes());
            let Some(mut connection) = idle.map_or_else(|| self.connect(), |it| Ok(Some(it)))?
            else {
                continue;
            };

            match send(&mut connection) {
                Err(error) if is_hang_up(&error) => {
                    drop(connection);
                    self.with_idle(Vec::clear);
                    self.pause();
                }
                answer => {
                    self.with_idle(|idle| {
                        if idle.len() < THREADS {
                            idle.push(connection);
                        }
                    });
                    return answer;
                }
            }
        }
    }

    /// Returns once the attachment is known to have ended. A gateway that is away cannot say so, and
    /// the manager is therefore asked whenever requests wait.
    pub(crate) fn watch(&self, api: &Api, volume: &str, serial: &str, host: &str) {
        let is_gone = || self.address.is_removed() || is_detached(api, serial);
        while !self.vigil.has_ended.load(SeqCst) {
            sleep(WATCH_INTERVAL);
            if self.vigil.has_waited.swap(false, SeqCst) {
                tracing::warn!("requests to {volume} have had to wait for the gateway");
                let has_ended = match Address::fetch(api, volume, host) {
                    Ok(address) if address.secret == self.address.secret => false,
                    // The volume may have been renamed, and its name given to another.
                    Ok(_) => match api.get::<Volume>(&format!("/volumes/{volume}")) {
                        Ok(named) if named.serial == serial => true,
                        _ => is_gone(),
                    },
                    Err(status) => match status.code() {
                        // The volume may only have been renamed.
                        Code::NotFound | Code::PermissionDenied => is_gone(),
                        Code::Unauthenticated => self.address.is_removed(),
                        _ => false,
                    },
                };
                self.vigil.has_ended.store(has_ended, SeqCst);
            }
        }
        tracing::error!("{volume} was detached while it was in use, so all its requests fail");
    }
}

/// A host's token sees just the volumes that are attached to the host.
fn is_detached(api: &Api, serial: &str) -> bool {
    (api.list::<Volume>("/volumes")).is_ok_and(|all| all.iter().all(|it| it.serial != serial))
}

fn is_hang_up(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        None | Some(Errno::PIPE | Errno::CONNRESET | Errno::SHUTDOWN)
    )
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;
    use std::sync::mpsc;

    use stonework_nbd::{Event, Export, TlsPolicy};

    use super::*;

    /// Opens the volume for one client, and passes its requests over.
    fn greet(listener: &UnixListener) -> UnixStream {
        let (mut stream, _) = listener.accept().unwrap();
        let mut nbd = stonework_nbd::Connection::new(TlsPolicy::Off);
        while nbd.is_negotiating() {
            nbd.write_to(&mut stream).unwrap();
            match nbd.poll_event().unwrap() {
                Some(Event::Lookup { .. }) => nbd.handle_lookup(Ok(Export {
                    multi_connection: true,
                    ..Export::new(1 << 20)
                })),
                _ => assert_ne!(nbd.read_from(&mut stream).unwrap(), 0),
            }
        }
        nbd.write_to(&mut stream).unwrap();
        stream
    }

    #[test]
    fn a_request_that_gets_no_greeting_takes_a_connection_that_has_come_back() {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("nbd");
        let listener = UnixListener::bind(&socket).unwrap();
        let secret = "v".into();
        let opening = std::thread::spawn(|| Link::open(Address { socket, secret }).unwrap());
        let _served = greet(&listener);
        let link = Arc::new(opening.join().unwrap());

        let (sender, done) = mpsc::channel();
        let ungreeted = link.request(|_| {
            let (link, sender) = (link.clone(), sender.clone());
            std::thread::spawn(move || sender.send(link.request(|_| Ok(())).is_ok()));
            listener.accept()
        });
        assert_eq!(done.recv_timeout(Duration::from_secs(120)), Ok(true));
        ungreeted.unwrap();
    }
}
