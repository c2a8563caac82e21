//! Asks the kernel how much a TCP client on this host has yet to read.
//!
//! TCP's acknowledgments show only that bytes have reached the client's host. The client may give up without
//! reading them, and [send a write again](crate::resends) whose reply is among them. The messages here are
//! those of `sock_diag(7)`.

use std::io::Read;
use std::net::{IpAddr, SocketAddr};

use bytes::BufMut;
use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: usize = 72;
const TCP_LISTEN: u8 = 10;

/// Where the answer has `nlmsg_type`, `idiag_state` and `idiag_rqueue`.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const UNREAD_OFFSET: usize = 72;

thread_local! {
    static KERNEL: Option<Socket> = Socket::new(
        libc::AF_NETLINK.into(),
        Type::DGRAM.nonblocking(),
        Some(libc::NETLINK_SOCK_DIAG.into()),
    )
    .ok();
}

/// The bytes that wait in the client's socket, unless that is on another host or the kernel does not tell.
pub(crate) fn unread_bytes(client: SocketAddr, gateway: SocketAddr) -> Option<u64> {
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
    is_found.then_some(unread_bytes.into())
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
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_a_connection_of_this_host_is_told_of() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let gateway = listener.local_addr().unwrap();
        let mut stream = TcpStream::connect(gateway).unwrap();
        let (mut accepted, client) = listener.accept().unwrap();
        accepted.write_all(b"reply").unwrap();
        stream.read_exact(&mut [0; 2]).unwrap();

        assert_eq!(unread_bytes(client, gateway), Some(3));
        assert_eq!(unread_bytes(client, client), None);
        assert_eq!(unread_bytes(gateway, gateway), None);
    }
}
