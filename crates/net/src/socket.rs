//! What is asked of the kernel.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// Room for every host to come back at once. The kernel may cap it.
const BACKLOG: i32 = 8192;

/// Lets the process open as many descriptors as its hard limit allows, and returns that number.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX)
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

pub(crate) fn connect(address: SocketAddr) -> io::Result<(TcpStream, SocketAddr)> {
    let stream = TcpStream::connect(address)?;
    // The kernel may pick the port of a server on this machine that is down, which must still be able to come back.
    SockRef::from(&stream).set_reuse_address(true)?;
    Ok((stream, address))
}

/// Frames leave at once, and the kernel finds out for us when the peer is gone.
pub(crate) fn tune(stream: &impl AsFd, dead_timeout: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    let second = Duration::from_secs(1);
    let keepalive = TcpKeepalive::new().with_time(second.max(dead_timeout / 2));
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&keepalive.with_interval(second.max(dead_timeout / 6)))?;
    socket.set_tcp_user_timeout(Some(dead_timeout))
}

pub(crate) fn no_address(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} has no address"))
}
