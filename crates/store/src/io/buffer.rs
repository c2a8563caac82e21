//! Buffers that are aligned to pages, as `O_DIRECT` requires.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

/// The unit of all transfers.
pub(crate) const PAGE_BYTES: usize = 4096;

/// Whether a transfer can use these bytes where they lie.
pub(crate) fn is_aligned(bytes: &[u8]) -> bool {
    (bytes.as_ptr().addr() | bytes.len()).is_multiple_of(PAGE_BYTES)
}

/// Bytes that start at a multiple of [`PAGE_BYTES`] in memory.
#[derive(Default)]
pub(crate) struct Buffer {
    memory: Vec<u8>,
    start: usize,
}

impl Buffer {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut memory = Vec::<u8>::with_capacity(bytes + PAGE_BYTES);
        let start = memory.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        memory.resize(start, 0);
        Self { memory, start }
    }

    pub fn zeroed(bytes: usize) -> Self {
        let mut buffer = Self::with_capacity(bytes);
        buffer.resize(bytes);
        buffer
    }

    pub fn concat(pieces: &[Bytes]) -> Self {
        let mut buffer = Self::with_capacity(pieces.iter().map(Bytes::len).sum());
        pieces.iter().for_each(|piece| buffer.extend(piece));
        buffer
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.make_room(self.len() + bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    pub fn resize(&mut self, bytes: usize) {
        self.make_room(bytes);
        self.memory.resize(self.start + bytes, 0);
    }

    pub fn clear(&mut self) {
        self.memory.truncate(self.start);
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.memory).slice(self.start..)
    }

    /// Grows the buffer by hand, because a `Vec` that grew by itself would lose its alignment.
    fn make_room(&mut self, bytes: usize) {
        if self.start + bytes > self.memory.capacity() {
            let mut larger = Self::with_capacity(bytes.max(2 * self.len()));
            larger.memory.extend_from_slice(self);
            *self = larger;
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}
