//! Ports for the gateways of clusters that run side by side.
//!
//! A port that is free now may be taken before its gateway starts, or while that restarts. So
//! processes reserve ranges of ports from each other by binding an abstract Unix socket, which the
//! kernel releases however the process ends.

use std::net::{Ipv4Addr, TcpStream};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result};

/// The ports lie below the kernel's own range, so that no outgoing connection takes one while its
/// gateway restarts. That range begins at 32768 by default, but some machines begin it at 16384.
const RANGE: Range<u16> = 12_000..16_000;
const COUNT: u16 = 4;

/// Four consecutive ports on 127.0.0.1, which no other process can reserve until this is dropped.
pub struct Ports {
    /// The lowest of the ports.
    pub first: u16,
    _reservation: UnixDatagram,
}

impl Ports {
    /// Reserves ports that are free. It never binds them, since a child that another thread forked
    /// just then would keep the listener.
    pub fn reserve() -> Result<Self> {
        let try_reserve = |first: u16| {
            let name =
                SocketAddr::from_abstract_name(format!("stonework-test-port-{first}")).ok()?;
            let _reservation = UnixDatagram::bind_addr(&name).ok()?;
            let is_free = |port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
            (first..first + COUNT).all(is_free).then_some(Self {
                first,
                _reservation,
            })
        };
        let tries = std::iter::repeat_with(|| rand::random_range(RANGE) / COUNT * COUNT);
        tries
            .take(1000)
            .find_map(try_reserve)
            .with_context(|| format!("no port in {RANGE:?} is free on 127.0.0.1"))
    }
}
