//! A lean, pipelined NBD client. It shares no code with the gateway, so the two cannot agree on a
//! mistake.
//!
//! Queue requests with [`Client::queue`], then call [`Client::send`] and [`Client::receive`]
//! whenever the socket is ready. Data is made and checked in place, in the socket's buffers.

mod handshake;
mod uri;

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, RawFd};

use slab::Slab;
use socket2::Socket;

pub use handshake::Export;
pub use uri::Uri;

const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;
const DISCONNECT: u32 = 2;
const REQUEST_BYTES: usize = 28;
const REPLY_BYTES: usize = 16;
const READ_AHEAD_BYTES: usize = 256 << 10;

/// What a request asks for. Each has its number on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are NBD's")]
pub enum Command {
    Read = 0,
    Write = 1,
    Flush = 3,
    Trim = 4,
    WriteZeroes = 6,
}

/// A command on a range of bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The command.
    pub command: Command,
    /// The offset of the range's first byte.
    pub offset: u64,
    /// The range's length, in bytes.
    pub length: u32,
}

/// The data of a read, nothing for other commands, or the server's error number.
pub type Reply<'a> = Result<&'a [u8], u32>;

/// One connection, which never blocks once it is made. Each request carries a `T` until its reply.
pub struct Client<T> {
    socket: Socket,
    linked_at: std::time::Instant,
    export: Export,
    in_flight: Slab<(Request, T)>,
    /// Nothing more is to be sent, not even when it is dropped.
    is_silent: bool,
    output: Buffer,
    input: Buffer,
}

/// The bytes from `start` to `end` are waiting. The vector never shrinks, so room is not cleared
/// before it is filled.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl Buffer {
    fn waiting(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }

    fn room(&mut self, at_least: usize) -> &mut [u8] {
        let waiting = self.end - self.start;
        if waiting == 0 || (self.end + at_least > self.bytes.len() && self.start >= waiting) {
            self.bytes.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, waiting);
        }
        if self.end + at_least > self.bytes.len() {
            self.bytes.resize(self.end + at_least, 0);
        }
        &mut self.bytes[self.end..]
    }
}

impl<T> Client<T> {
    /// Connects and negotiates, waiting at most `timeout` for each step.
    pub fn connect(uri: &Uri, timeout: std::time::Duration) -> anyhow::Result<Self> {
        use anyhow::Context;
        let socket = uri
            .connect(timeout)
            .with_context(|| format!("cannot connect to {uri}"))?;
        let linked_at = std::time::Instant::now();
        let export = handshake::negotiate(&socket, uri.export())
            .with_context(|| format!("cannot open {uri}"))?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket,
            linked_at,
            export,
            in_flight: Slab::new(),
            is_silent: false,
            output: Buffer::default(),
            input: Buffer::default(),
        })
    }

    /// The time since the socket was connected, which was before the handshake.
    pub fn age(&self) -> std::time::Duration {
        self.linked_at.elapsed()
    }

    /// What the server said of the export.
    pub fn export(&self) -> Export {
        self.export
    }

    /// Returns the number of requests without a reply.
    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// Whether the socket has yet to take some of what was queued.
    pub fn has_unsent(&self) -> bool {
        !self.output.waiting().is_empty()
    }

    /// Queues a request, and returns the place for its data, which the caller must fill. Only a
    /// write has any.
    pub fn queue(&mut self, request: Request, tag: T) -> &mut [u8] {
        let cookie = self.in_flight.insert((request, tag)) as u64;
        let bytes = REQUEST_BYTES
            + if request.command == Command::Write {
                request.length as usize
            } else {
                0
            };
        let header = self.output.room(bytes);
        header[..4].copy_from_slice(&REQUEST_MAGIC.to_be_bytes());
        header[4..8].copy_from_slice(&(request.command as u32).to_be_bytes());
        header[8..16].copy_from_slice(&cookie.to_be_bytes());
        header[16..24].copy_from_slice(&request.offset.to_be_bytes());
        header[24..28].copy_from_slice(&request.length.to_be_bytes());
        let start = self.output.end;
        self.output.end += bytes;
        &mut self.output.bytes[start + REQUEST_BYTES..start + bytes]
    }

    /// Writes until all is sent or the socket is full.
    pub fn send(&mut self) -> io::Result<()> {
        while self.has_unsent() {
            match self.socket.write(self.output.waiting()) {
                Ok(written) => self.output.start += written,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads until the socket is empty, and hands over each reply. [`ErrorKind::InvalidData`] means
    /// that the server broke the protocol.
    pub fn receive(&mut self, mut handle: impl FnMut(Request, T, Reply)) -> io::Result<()> {
        loop {
            match self.socket.read(self.input.room(READ_AHEAD_BYTES)) {
                Ok(0) => {
                    return Err(io::Error::new(
                        ErrorKind::UnexpectedEof,
                        "the server closed the connection",
                    ));
                }
                Ok(read) => self.input.end += read,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
            self.hand_over(&mut handle)?;
        }
    }

    fn hand_over(&mut self, handle: &mut impl FnMut(Request, T, Reply)) -> io::Result<()> {
        while let Some((header, rest)) = self.input.waiting().split_first_chunk::<REPLY_BYTES>() {
            let header = u128::from_be_bytes(*header);
            let magic = (header >> 96) as u32;
            let error = (header >> 64) as u32;
            let cookie = header as u64 as usize;
            let Some((request, _)) = self.in_flight.get(cookie).filter(|_| magic == REPLY_MAGIC)
            else {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "the server sent a reply to no request",
                ));
            };
            let data_bytes = if request.command == Command::Read && error == 0 {
                request.length as usize
            } else {
                0
            };
            let Some(data) = rest.get(..data_bytes) else {
                break;
            };
            let (request, tag) = self.in_flight.remove(cookie);
            handle(request, tag, if error == 0 { Ok(data) } else { Err(error) });
            self.input.start += REPLY_BYTES + data_bytes;
        }
        Ok(())
    }

    /// Hangs up without a word, and returns the requests whose outcome is unknown.
    pub fn abandon(mut self) -> impl Iterator<Item = (Request, T)> {
        self.is_silent = true;
        let in_flight = std::mem::take(&mut self.in_flight);
        in_flight.into_iter().map(|(_, call)| call)
    }

    /// Says that this client, which must have all its replies, is leaving. Fails unless the server reads that
    /// and hangs up within `timeout`.
    pub fn disconnect(&mut self, timeout: std::time::Duration) -> io::Result<()> {
        assert!(self.in_flight.is_empty());
        self.socket.set_nonblocking(false)?;
        self.socket.set_read_timeout(Some(timeout))?;
        self.send_disconnect()?;
        io::copy(&mut self.socket, &mut io::sink())?;
        // A server that had hung up already answers with a reset.
        self.socket.take_error()?.map_or(Ok(()), Err)
    }

    fn send_disconnect(&mut self) -> io::Result<()> {
        self.is_silent = true;
        let mut header = [0; REQUEST_BYTES];
        header[..4].copy_from_slice(&REQUEST_MAGIC.to_be_bytes());
        header[4..8].copy_from_slice(&DISCONNECT.to_be_bytes());
        self.socket.write_all(&header)
    }
}

/// A client that has all its replies says that it is leaving, as NBD asks. A gateway would
/// otherwise shut a remote sharer out.
impl<T> Drop for Client<T> {
    fn drop(&mut self) {
        if self.in_flight.is_empty() && !self.is_silent {
            let _ = self.send_disconnect();
        }
    }
}

impl<T> AsRawFd for Client<T> {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}
