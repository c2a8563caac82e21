//! The connection between a gateway and its successor, which carries messages and descriptors.
//!
//! It blocks, and has no timeout. Its end means that the other process is ending, which no timer could show.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};

use super::messages::Message;

/// The kernel's limit for one message.
pub(super) const MAX_DESCRIPTORS: usize = 253;
const MAX_MESSAGE_BYTES: u32 = 256 << 20;

pub(super) struct Channel {
    stream: UnixStream,
    /// The process at the other end, or for the successor, the one that made the socket.
    pub pid: u32,
}

impl Channel {
    /// Fails unless the other end has this process's account, and so could read the gateway's key anyway.
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        stream.set_nonblocking(false)?;
        // SAFETY: the structure has only integers.
        let peer: Option<libc::ucred> =
            unsafe { crate::socket::socket_option(&stream, libc::SOL_SOCKET, libc::SO_PEERCRED) };
        let peer = peer.filter(|it| it.uid == rustix::process::geteuid().as_raw());
        let peer =
            peer.ok_or_else(|| io::Error::other("the two gateways run under different accounts"))?;
        Ok(Self {
            stream,
            pid: peer.pid.unsigned_abs(),
        })
    }

    pub fn has_ended(&self) -> bool {
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
        !matches!(
            rustix::net::recv(&self.stream, &mut [0], flags),
            Err(rustix::io::Errno::AGAIN) | Ok((1, _))
        )
    }

    pub fn send(&mut self, message: &Message, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let body = borsh::to_vec(message)?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() && !control.push(SendAncillaryMessage::ScmRights(descriptors)) {
            return Err(io::Error::other(
                "the gateway listens on too many addresses",
            ));
        }

        // The descriptors go with the first byte.
        rustix::io::retry_on_intr(|| {
            rustix::net::sendmsg(
                &self.stream,
                &[IoSlice::new(&[0])],
                &mut control,
                SendFlags::NOSIGNAL,
            )
        })?;
        self.stream.write_all(&(body.len() as u32).to_le_bytes())?;
        self.stream.write_all(&body)
    }

    pub fn receive(&mut self) -> io::Result<(Message, Vec<OwnedFd>)> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let first = rustix::io::retry_on_intr(|| {
            let (mut byte, flags) = ([0], RecvFlags::CMSG_CLOEXEC);
            rustix::net::recvmsg(
                &self.stream,
                &mut [IoSliceMut::new(&mut byte)],
                &mut control,
                flags,
            )
        })?;
        if first.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::other("the limit on open files is too low"));
        }
        let mut descriptors = Vec::new();
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(rights) = message {
                descriptors.extend(rights);
            }
        }

        let mut length = [0; 4];
        self.stream.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        if length > MAX_MESSAGE_BYTES {
            return Err(unexpected());
        }
        let mut body = vec![0; length as usize];
        self.stream.read_exact(&mut body)?;
        Ok((borsh::from_slice(&body)?, descriptors))
    }
}

/// Whether the failure shows that the other process is ending.
pub(super) fn is_hang_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}

pub(super) fn unexpected() -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        "the other gateway has sent an unexpected message",
    )
}
