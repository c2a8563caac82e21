//! Asks the kernel about the socket of a TCP client on this host.
//!
//! The gateway's own end shows only that bytes have reached the client's host, and shows no hang-up that waits
//! behind unread data. The messages here are those of `sock_diag(7)`.

use std::io::Read;
use std::net::{IpAddr, SocketAddr};

use bytes::BufMut;
use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: usize = 72;
const TCP_ESTABLISHED: u8 = 1;
const TCP_LISTEN: u8 = 10;
const INET_DIAG_SHUTDOWN: u16 = 8;
const RCV_SHUTDOWN: u8 = 1;

/// Where the answer has `nlmsg_type`, `idiag_state`, `idiag_rqueue`, and the type and value of its first attribute.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const UNREAD_OFFSET: usize = 72;
const ATTRIBUTE_OFFSET: usize = 90;

thread_local! {
    static KERNEL: Option<Socket> = Socket::new(
        libc::AF_NETLINK.into(),
        Type::DGRAM.nonblocking(),
        Some(libc::NETLINK_SOCK_DIAG.into()),
    )
    .ok();
}

/// A client's socket.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct FarEnd {
    pub unread_bytes: u64,
    /// Whether each of its sides is open.
    pub sends: bool,
    pub listens: bool,
}

/// The client's socket, unless that is on another host or has been reset, or the kernel does not tell.
pub(crate) fn find(client: SocketAddr, gateway: SocketAddr) -> Option<FarEnd> {
    let mut buffer = [0; 256];
    let length = KERNEL.with(|kernel| {
        let mut kernel = kernel.as_ref()?;
        kernel.send(&request(client, gateway)).ok()?;
        kernel.read(&mut buffer).ok()
    })?;

    let answer = &buffer[..length];
    let unread_bytes = u32::from_ne_bytes(*answer.get(UNREAD_OFFSET..)?.first_chunk()?);
    // Where there is no such connection, the kernel tells of whoever listens on its port.
    let is_found = answer[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes())
        && answer[STATE_OFFSET] != TCP_LISTEN;
    let sends = answer[STATE_OFFSET] == TCP_ESTABLISHED;
    // What remains of a socket that has been closed has no attributes.
    let shutdown = (answer.get(ATTRIBUTE_OFFSET..))
        .and_then(|it| it.strip_prefix(&INET_DIAG_SHUTDOWN.to_ne_bytes())?.first());
    is_found.then_some(FarEnd {
        unread_bytes: unread_bytes.into(),
        sends,
        listens: shutdown.map_or(sends, |it| it & RCV_SHUTDOWN == 0),
    })
}

fn request(client: SocketAddr, gateway: SocketAddr) -> Vec<u8> {
    let family = match client.ip().to_canonical() {
        IpAddr::V4(_) => libc::AF_INET,
        IpAddr::V6(_) => libc::AF_INET6,
    };
    let (sequence_and_sender, any_state, any_interface, any_cookie) = (0, u32::MAX, 0, u64::MAX);

    let mut bytes = Vec::with_capacity(REQUEST_BYTES);
    bytes.put_u32_ne(REQUEST_BYTES as u32);
    bytes.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    bytes.put_u16_ne(libc::NLM_F_REQUEST as u16);
    bytes.put_u64_ne(sequence_and_sender);

    bytes.put_slice(&[family as u8, libc::IPPROTO_TCP as u8, 0, 0]);
    bytes.put_u32_ne(any_state);
    bytes.put_u16(client.port());
    bytes.put_u16(gateway.port());
    for address in [client, gateway] {
        match address.ip().to_canonical() {
            IpAddr::V4(ip) => bytes.put_u128(u128::from(ip.to_bits()) << 96),
            IpAddr::V6(ip) => bytes.put_u128(ip.to_bits()),
        }
    }
    bytes.put_u32_ne(any_interface);
    bytes.put_u64_ne(any_cookie);
    assert_eq!(bytes.len(), REQUEST_BYTES);
    bytes
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_a_connection_of_this_host_is_told_of() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let gateway = listener.local_addr().unwrap();
        let mut stream = TcpStream::connect(gateway).unwrap();
        let (mut accepted, client) = listener.accept().unwrap();
        accepted.write_all(b"reply").unwrap();
        stream.read_exact(&mut [0; 2]).unwrap();

        assert_eq!(find(client, client), None);
        assert_eq!(find(gateway, gateway), None);
        let look = || find(client, gateway).map(|it| (it.unread_bytes, it.sends, it.listens));
        assert_eq!(look(), Some((3, true, true)));
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(look(), Some((3, false, true)));
        stream.shutdown(Shutdown::Both).unwrap();
        assert_eq!(look(), Some((3, false, false)));
        drop(stream);
        assert_eq!(look(), None, "the unread bytes are gone");
    }
}
