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

type Connection = Probe<Socket>;

/// What a link's requests and its watcher tell each other.
#[derive(Default)]
struct Vigil {
    /// Whether a request has had to wait since `watch` last looked.
    has_waited: AtomicBool,
    has_ended: AtomicBool,
}

/// Waits for a silent gateway only while the attachment lasts.
pub(crate) struct Socket {
    stream: UnixStream,
    vigil: Arc<Vigil>,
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
        Probe::open(Socket { stream, vigil }, &self.secret)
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

    /// NBD tells a client the size only as it connects.
    pub(crate) fn learn_size(&self) -> io::Result<u64> {
        self.connect().map(|_| self.size_bytes())
    }

    fn connect(&self) -> io::Result<Connection> {
        while !self.vigil.has_ended.load(SeqCst) {
            if let Ok(connection) = self.address.connect(self.vigil.clone()) {
                self.size_bytes
                    .fetch_max(connection.export().size_bytes, SeqCst);
                return Ok(connection);
            }
            self.pause();
        }
        Err(Errno::IO.into())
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
            let idle = self.idle.lock().unwrap().pop();
            let idle = idle.filter(|it| it.export().size_bytes == self.size_bytes());
            let mut connection = idle.map_or_else(|| self.connect(), Ok)?;

            match send(&mut connection) {
                Err(error) if is_hang_up(&error) => {
                    drop(connection);
                    self.idle.lock().unwrap().clear();
                    self.pause();
                }
                answer => {
                    let mut idle = self.idle.lock().unwrap();
                    if idle.len() < THREADS {
                        idle.push(connection);
                    }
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
