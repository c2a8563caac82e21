//! A connection's input and output buffers.
//!
//! Large payloads should not be copied, so they are handed on as slices of these buffers. But a
//! slice keeps its whole allocation alive, and a gateway has thousands of connections, most of them
//! idle. So small payloads are copied after all, and a buffer that has grown large is not kept.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};

use bytes::{Buf, Bytes, BytesMut};

/// Payloads up to this size cost less to copy than to give a slice of their own.
const COPY_BELOW_BYTES: usize = 1024;
/// After a payload of more chunks than this, the connection takes a new buffer, so that it does not
/// keep a large one if it falls idle.
const KEPT_PAYLOAD_CHUNKS: usize = 4;
/// Likewise, output buffers that have held more than this are freed once they are sent.
const KEPT_OUTPUT_BYTES: usize = 16 << 10;
const SLICES_PER_WRITE: usize = 128;

/// What has arrived and is not yet parsed.
#[derive(Default)]
pub(crate) struct Input {
    /// The first `filled` bytes have arrived, and the rest is room.
    buffer: BytesMut,
    filled: usize,
    /// The size of the allocation that `buffer` is the end of. Every byte of it has been
    /// initialised.
    allocated: usize,
    /// The length of the message that is waiting for more bytes.
    wanted: usize,
    /// Bytes to drop as they arrive.
    unwanted: u64,
    kept_payload_bytes: usize,
}

impl Input {
    /// Reads once. When room runs out it makes `chunk_bytes` more, so that many small messages come
    /// in one call.
    pub fn read_from(&mut self, source: &mut impl Read, chunk_bytes: usize) -> io::Result<usize> {
        self.kept_payload_bytes = KEPT_PAYLOAD_CHUNKS * chunk_bytes;
        let missing = self.wanted.saturating_sub(self.filled);
        let lacks_room =
            |this: &Self| this.buffer.len() - this.filled < missing.max(chunk_bytes / 8);
        let length = self.filled + missing + chunk_bytes;
        // A buffer that once held a huge write is not worth keeping for small ones.
        let is_oversized = self.allocated > 16 * length;
        if !is_oversized && (self.filled == 0 || lacks_room(self)) {
            self.rewind();
        }
        if lacks_room(self) {
            self.grow(length);
        }

        let count = source.read(&mut self.buffer[self.filled..])?;
        self.filled += count;
        Ok(count)
    }

    /// Goes back to the start of the allocation, which is still in the cache, unless a payload
    /// there is in use.
    fn rewind(&mut self) {
        self.buffer.truncate(self.filled);
        let _ = self.buffer.try_reclaim(self.allocated - self.filled);
        // SAFETY: `grow` has initialised the whole allocation, and reclaiming never makes another.
        unsafe { self.buffer.set_len(self.buffer.capacity()) };
    }

    fn grow(&mut self, length: usize) {
        // Fresh zeroed pages take no memory until the bytes that a header promised really come.
        let mut fresh = BytesMut::zeroed(length);
        fresh.resize(fresh.capacity(), 0);
        fresh[..self.filled].copy_from_slice(&self.buffer[..self.filled]);
        self.allocated = fresh.len();
        self.buffer = fresh;
    }

    /// The next `length` bytes, if they have all arrived.
    pub fn peek(&mut self, length: usize) -> Option<&[u8]> {
        let dropped = self.unwanted.min(self.filled as u64);
        self.advance(dropped as usize);
        self.unwanted -= dropped;
        self.wanted = length;
        (self.unwanted == 0 && self.filled >= length).then(|| &self.buffer[..length])
    }

    pub fn advance(&mut self, length: usize) {
        self.buffer.advance(length);
        self.filled -= length;
    }

    /// Removes the next `length` bytes, if they have all arrived.
    pub fn take(&mut self, length: usize) -> Option<Bytes> {
        self.peek(length)?;
        self.wanted = 0;

        // A slice keeps its whole allocation in memory, and the driver can only account for its
        // length. So a payload is copied unless it is at least half of the allocation.
        let payload = if 2 * length < self.allocated {
            let copy = Bytes::copy_from_slice(&self.buffer[..length]);
            self.buffer.advance(length);
            copy
        } else {
            self.buffer.split_to(length).freeze()
        };
        self.filled -= length;

        if length > self.kept_payload_bytes {
            self.grow(self.filled);
        }
        Some(payload)
    }

    /// Drops the next `length` bytes without ever holding them all.
    pub fn skip(&mut self, length: u32) {
        self.unwanted += u64::from(length);
    }

    pub fn len(&self) -> usize {
        self.filled
    }

    /// The bytes held, and how many of those and of later ones are to be dropped.
    pub fn unparsed(&self) -> (&[u8], u64) {
        (&self.buffer[..self.filled], self.unwanted)
    }

    /// The bytes held beyond the message that is being waited for.
    pub fn surplus(&self) -> usize {
        self.filled.saturating_sub(self.wanted)
    }
}

/// What is yet to be sent: `pieces`, then `tail`.
#[derive(Default)]
pub(crate) struct Output {
    pieces: VecDeque<Bytes>,
    piece_bytes: usize,
    /// Headers and other small things gather here.
    pub tail: BytesMut,
    has_grown: bool,
    /// How much of the next reply has been queued ahead of the rest.
    pub ahead_bytes: usize,
}

impl Output {
    pub fn push(&mut self, payload: Bytes) {
        if payload.len() <= COPY_BELOW_BYTES {
            return self.tail.extend_from_slice(&payload);
        }
        self.piece_bytes += self.tail.len() + payload.len();
        if !self.tail.is_empty() {
            self.pieces.push_back(self.tail.split().freeze());
        }
        self.pieces.push_back(payload);
    }

    pub fn append(&mut self, later: Self) {
        later.pieces.into_iter().for_each(|piece| self.push(piece));
        self.push(later.tail.freeze());
    }

    pub fn len(&self) -> usize {
        self.piece_bytes + self.tail.len()
    }

    pub fn write_to(&mut self, sink: &mut impl Write) -> io::Result<()> {
        self.has_grown |= self.len() > KEPT_OUTPUT_BYTES;
        while self.len() > 0 {
            let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
            let queued = self
                .pieces
                .iter()
                .map(|piece| &piece[..])
                .chain([&self.tail[..]]);
            let count = slices
                .iter_mut()
                .zip(queued)
                .map(|(slice, bytes)| *slice = IoSlice::new(bytes))
                .count();
            match sink.write_vectored(&slices[..count]) {
                Ok(0) => return Err(io::ErrorKind::WouldBlock.into()),
                Ok(written) => self.advance(written),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }

        if self.has_grown {
            *self = Self {
                ahead_bytes: self.ahead_bytes,
                ..Self::default()
            };
        }
        Ok(())
    }

    fn advance(&mut self, mut written: usize) {
        while let Some(piece) = self.pieces.front_mut() {
            let part = written.min(piece.len());
            piece.advance(part);
            self.piece_bytes -= part;
            written -= part;
            if !piece.is_empty() {
                return;
            }
            self.pieces.pop_front();
        }
        self.tail.advance(written);
    }
}
