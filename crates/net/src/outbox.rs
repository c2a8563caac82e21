//! A link's queue of frames, and their way to the socket.
//!
//! Each TLS record and each system call has a fixed cost, and each copy has a cost by the byte. So
//! small frames are copied together into shared records, and a large payload is encrypted straight
//! from the caller's buffer. A frame has a *head*, which is always copied, and a *tail*, which is
//! copied only if it is short.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::time::Instant;

use bytes::{Buf, Bytes};

use crate::record::{Content, Encrypter, HEADER_BYTES, MAX_CONTENT_BYTES, MAX_ENCRYPTED_BYTES};
use crate::{Error, LENGTH_BYTES};

/// A shorter tail is copied, so that it does not hold on to a larger buffer.
const MIN_SHARED_BYTES: usize = 256;
/// For a tail of this length, a record of its own costs less than a copy into a shared record.
const MIN_DIRECT_BYTES: usize = 8 << 10;
/// An empty queue keeps no more room than this.
const KEPT_BYTES: usize = 4 << 10;
/// The most that one link sends in one flush. Small requests on the thread's other links wait meanwhile.
const MAX_FLUSH_BYTES: usize = 96 << 10;

/// What a link has to send. Frames stay unencrypted until the socket has room, so a stalled peer
/// costs no CPU.
#[derive(Default)]
pub(crate) struct Outbox {
    /// Records that the socket has not taken.
    pub(crate) encrypted: Vec<u8>,
    /// Lengths, heads and short tails, end to end.
    copied: VecDeque<u8>,
    /// Each long tail, and how many copied bytes come between it and the one before.
    shared: VecDeque<(usize, Bytes)>,
    /// The copied bytes after the last long tail.
    trailing_bytes: usize,
    unencrypted_bytes: usize,
    /// When the socket last took any bytes, or the queue last ceased to be empty.
    progress_at: Option<Instant>,
}

impl Outbox {
    pub(crate) fn queued_bytes(&self) -> usize {
        self.unencrypted_bytes + self.encrypted.len()
    }

    pub(crate) fn stalled_since(&self) -> Option<Instant> {
        self.progress_at.filter(|_| self.queued_bytes() > 0)
    }

    pub(crate) fn push(&mut self, head: &[u8], tail: Bytes, now: Instant) {
        if self.queued_bytes() == 0 {
            self.progress_at = Some(now);
        }
        let frame_bytes = head.len() + tail.len();
        self.unencrypted_bytes += LENGTH_BYTES + frame_bytes;
        self.copy(&(frame_bytes as u32).to_le_bytes());
        self.copy(head);
        if tail.len() < MIN_SHARED_BYTES {
            self.copy(&tail);
        } else {
            self.shared
                .push_back((std::mem::take(&mut self.trailing_bytes), tail));
        }
    }

    /// Writes a bounded part of the queue, and returns false if the socket is full. Without an
    /// `encrypter`, only the handshake's records are written.
    pub(crate) fn flush(
        &mut self,
        socket: &mut impl Write,
        encrypter: Option<&mut Encrypter>,
        scratch: &mut [u8],
        now: Instant,
    ) -> Result<bool, Error> {
        if !self.encrypted.is_empty() {
            let written = write(socket, &self.encrypted)?;
            if written > 0 {
                self.progress_at = Some(now);
            }
            if written < self.encrypted.len() {
                self.encrypted.drain(..written);
                return Ok(false);
            }
            self.encrypted = Vec::new();
        }

        let Some(encrypter) = encrypter else {
            return Ok(true);
        };
        let (mut filled, room) = (0, scratch.len().min(MAX_FLUSH_BYTES));
        while self.unencrypted_bytes > 0 && room - filled >= MAX_ENCRYPTED_BYTES {
            filled += self.encrypt_next(encrypter, &mut scratch[filled..])?;
        }
        if self.unencrypted_bytes == 0 {
            self.copied.shrink_to(KEPT_BYTES);
            self.shared
                .shrink_to(KEPT_BYTES / size_of::<(usize, Bytes)>());
        }
        if filled == 0 {
            return Ok(true);
        }

        let written = write(socket, &scratch[..filled])?;
        if written > 0 {
            self.progress_at = Some(now);
        }
        self.encrypted = scratch[written..filled].to_vec();
        Ok(written == filled)
    }

    fn copy(&mut self, bytes: &[u8]) {
        self.copied.extend(bytes);
        self.trailing_bytes += bytes.len();
    }

    /// Encrypts the next record into `out`, and returns the bytes written.
    fn encrypt_next(&mut self, encrypter: &mut Encrypter, out: &mut [u8]) -> Result<usize, Error> {
        if let Some((0, tail)) = self.shared.front()
            && tail.len() >= MIN_DIRECT_BYTES
        {
            let length = tail.len().min(MAX_CONTENT_BYTES);
            let written = encrypter.encrypt(Content::From(&tail[..length]), out)?;
            self.consume(length);
            return Ok(written);
        }

        let mut length = 0;
        while self.unencrypted_bytes > 0 && length < MAX_CONTENT_BYTES {
            let next = match self.shared.front() {
                Some((0, tail)) if tail.len() >= MIN_DIRECT_BYTES => break,
                Some((0, tail)) => tail,
                Some((before, _)) => &self.copied.chunk()[..self.copied.chunk().len().min(*before)],
                None => self.copied.chunk(),
            };
            let taken = next.len().min(MAX_CONTENT_BYTES - length);
            out[HEADER_BYTES + length..][..taken].copy_from_slice(&next[..taken]);
            length += taken;
            self.consume(taken);
        }
        encrypter.encrypt(Content::InPlace(length), out)
    }

    /// Drops the next `bytes`, which are all copied or all of one tail.
    fn consume(&mut self, bytes: usize) {
        self.unencrypted_bytes -= bytes;
        match self.shared.front_mut() {
            Some((0, tail)) if tail.len() == bytes => drop(self.shared.pop_front()),
            Some((0, tail)) => tail.advance(bytes),
            next => {
                *next.map_or(&mut self.trailing_bytes, |(before, _)| before) -= bytes;
                self.copied.advance(bytes);
            }
        }
    }
}

fn write(socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
    loop {
        match socket.write(bytes) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(0),
            outcome => return outcome,
        }
    }
}
