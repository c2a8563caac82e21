//! Where an export is.

use std::net::ToSocketAddrs;
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use socket2::{Domain, SockAddr, Socket, TcpKeepalive, Type};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const DEFAULT_PORT: u16 = 10809;

/// `nbd://HOST[:PORT][/EXPORT]` or `nbd+unix:///[EXPORT]?socket=PATH`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    place: Place,
    export: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Place {
    Tcp(String),
    Unix(String),
}

impl Uri {
    /// The export's name.
    pub fn export(&self) -> &str {
        &self.export
    }

    pub(crate) fn connect(&self, timeout: Duration) -> io::Result<Socket> {
        let socket = match &self.place {
            Place::Tcp(host) => {
                let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
                for address in host.to_socket_addrs()? {
                    result = result.or_else(|_: io::Error| {
                        std::net::TcpStream::connect_timeout(&address, timeout)
                    });
                }
                let stream = result?;
                stream.set_nodelay(true)?;
                // A host that loses its power closes nothing, and a client that only waits would
                // never learn of it.
                let socket = Socket::from(stream);
                // Pacing, where it is the system's default, would count as the server's latency.
                if socket
                    .peer_addr()?
                    .as_socket()
                    .is_some_and(|peer| peer.ip().is_loopback())
                {
                    let _ = socket.set_tcp_congestion(b"reno");
                }
                socket.set_tcp_keepalive(
                    &TcpKeepalive::new()
                        .with_time(PROBE_INTERVAL)
                        .with_interval(PROBE_INTERVAL),
                )?;
                socket
            }
            Place::Unix(path) => {
                let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
                socket.connect(&SockAddr::unix(path)?)?;
                socket
            }
        };
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        Ok(socket)
    }
}

impl FromStr for Uri {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(rest) = text.strip_prefix("nbd://") {
            let (host, export) = rest.split_once('/').unwrap_or((rest, ""));
            let has_port = host.contains(':') && !host.ends_with(']');
            let host = if has_port {
                host.into()
            } else {
                format!("{host}:{DEFAULT_PORT}")
            };
            return Ok(Self {
                place: Place::Tcp(host),
                export: export.into(),
            });
        }
        match text
            .strip_prefix("nbd+unix://")
            .and_then(|rest| rest.split_once("?socket="))
        {
            Some((export, path)) => Ok(Self {
                place: Place::Unix(path.into()),
                export: export.trim_start_matches('/').into(),
            }),
            None => Err(
                "expected nbd://HOST[:PORT][/EXPORT] or nbd+unix:///[EXPORT]?socket=PATH".into(),
            ),
        }
    }
}

impl fmt::Display for Uri {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match &self.place {
            Place::Tcp(host) => write!(out, "nbd://{host}/{}", self.export),
            Place::Unix(path) => write!(out, "nbd+unix:///{}?socket={path}", self.export),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_only_waits_still_probes_its_host() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let uri: Uri = format!("nbd://{}/disk", listener.local_addr().unwrap())
            .parse()
            .unwrap();
        let socket = uri.connect(Duration::from_secs(60)).unwrap();
        assert!(socket.keepalive().unwrap());
        assert_eq!(socket.tcp_keepalive_time().unwrap(), PROBE_INTERVAL);
    }
}
