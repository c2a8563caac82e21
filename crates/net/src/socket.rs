//! The socket options and limits that are asked of the kernel.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::silence::Traffic;

/// Room for every host to come back at once. The kernel may cap it.
const BACKLOG: i32 = 8192;

/// `TCP_RTO_MAX_MS`, from Linux 6.15 on.
const MAX_RETRANSMISSION_OPTION: libc::c_int = 44;
/// The least that the kernel accepts.
const MAX_RETRANSMISSION_MS: libc::c_int = 1000;

/// Lets the process open as many descriptors as its hard limit allows, and returns that number.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX)
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

pub(crate) fn connect(address: SocketAddr) -> io::Result<(TcpStream, SocketAddr)> {
    let stream = TcpStream::connect(address)?;
    // The kernel may pick the port of a server on this machine that is down, which must still be
    // able to come back.
    SockRef::from(&stream).set_reuse_address(true)?;
    Ok((stream, address))
}

/// Makes frames leave at once, and has the kernel find out when the peer is gone.
pub(crate) fn tune(
    stream: &impl AsFd,
    probe_after: Duration,
    dead_timeout: Duration,
) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    keep_alive(stream, probe_after, dead_timeout)?;
    cap_retransmission_timeout(stream);
    // The loopback interface cannot be congested. A congestion control that paces, where it is the
    // default, would only cost a timer for each packet.
    if socket
        .local_addr()?
        .as_socket()
        .is_some_and(|address| address.ip().is_loopback())
    {
        let _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_user_timeout(Some(dead_timeout))
}

/// Has the kernel probe a connection that has been silent for `probe_after`.
pub(crate) fn keep_alive(
    stream: &impl AsFd,
    probe_after: Duration,
    dead_timeout: Duration,
) -> io::Result<()> {
    let second = Duration::from_secs(1);
    let keepalive = TcpKeepalive::new().with_time(second.max(probe_after));
    SockRef::from(stream).set_tcp_keepalive(&keepalive.with_interval(second.max(dead_timeout / 6)))
}

/// Lets the acknowledgement of the coming response ride with the next request. The kernel does that
/// by itself on a busy link, but stops after a pause, and then spends a packet on it.
pub(crate) fn delay_acknowledgements(stream: &impl AsFd) {
    let _ = SockRef::from(stream).set_tcp_quickack(false);
}

/// TCP doubles its pause after each loss, so a link would stay silent for up to as long again as a
/// partition lasted. An older kernel refuses the option, and there only the dead timeout bounds the
/// silence.
fn cap_retransmission_timeout(stream: &impl AsFd) {
    let descriptor = stream.as_fd().as_raw_fd();
    let value = MAX_RETRANSMISSION_MS;
    let length_bytes = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the descriptor is borrowed for the call, and the pointer and the length are those of
    // `value`.
    unsafe {
        libc::setsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            MAX_RETRANSMISSION_OPTION,
            (&raw const value).cast(),
            length_bytes,
        )
    };
}

/// What the kernel knows of a connection's bytes.
pub(crate) fn traffic(stream: &impl AsFd) -> io::Result<Traffic> {
    // SAFETY: the struct has only integers, for which zeros are valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length_bytes = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is borrowed for the call, and the pointer and the length are those of `info`.
    let outcome = unsafe {
        libc::getsockopt(
            stream.as_fd().as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length_bytes,
        )
    };
    if outcome != 0 {
        return Err(io::Error::last_os_error());
    }
    let sent_bytes = info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans);
    Ok(Traffic {
        delivered_bytes: info.tcpi_bytes_acked,
        waiting_bytes: sent_bytes.saturating_sub(info.tcpi_bytes_acked)
            + u64::from(info.tcpi_notsent_bytes),
        received_bytes: info.tcpi_bytes_received,
    })
}

pub(crate) fn no_address(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} has no address"))
}
