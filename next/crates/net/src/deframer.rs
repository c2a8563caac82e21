//! Cuts a stream of bytes into frames.
//!
//! A frame's length is a peer's claim. Allocating it at once would let a peer take a megabyte for
//! four bytes, and growing the buffer bit by bit would copy each large frame many times. So the
//! buffer grows towards the claimed length, but only in proportion to the bytes that have really
//! come.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

use crate::record::MAX_CONTENT_BYTES;
use crate::{Error, LENGTH_BYTES};

/// A buffer is at most this many times the bytes that have really come, whatever length the frame
/// claims.
const GROWTH: usize = 4;

/// Cuts a stream into frames. The stream is written straight into the buffers that the frames then
/// share, so a frame that is kept holds on to what came in the same read. It has no buffer between
/// frames.
pub struct Deframer {
    max_frame_bytes: usize,
    /// Buffers of complete frames, each frame with its length before it.
    batches: VecDeque<Bytes>,
    /// The buffer that is being filled. It has `complete_bytes` of complete frames, and then the
    /// start of one more.
    filling: BytesMut,
    complete_bytes: usize,
}

impl Deframer {
    /// Starts on a stream whose frames may have up to `max_frame_bytes`.
    pub fn new(max_frame_bytes: usize) -> Self {
        Self {
            max_frame_bytes,
            batches: VecDeque::new(),
            filling: BytesMut::new(),
            complete_bytes: 0,
        }
    }

    /// Changes the limit, for the frames that have yet to come.
    pub(crate) fn set_limit(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Lets `fill` write the next part of the stream into a space of `room_bytes`, and return how
    /// much of that it used. `available_bytes` is how much the caller is about to add in all, this
    /// part included.
    pub fn add(
        &mut self,
        room_bytes: usize,
        available_bytes: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<usize, Error>,
    ) -> Result<(), Error> {
        self.make_room(room_bytes, available_bytes);
        let start = self.filling.len();
        self.filling.resize(start + room_bytes, 0);
        let filled = fill(&mut self.filling[start..]);
        self.filling
            .truncate(start + filled.as_ref().map_or(0, |&used| used));
        filled?;

        while let Some(bytes) = self.claimed_bytes() {
            if bytes > self.max_frame_bytes {
                return Err(Error::FrameTooLong {
                    bytes,
                    limit: self.max_frame_bytes,
                });
            }
            if self.complete_bytes + LENGTH_BYTES + bytes > self.filling.len() {
                break;
            }
            self.complete_bytes += LENGTH_BYTES + bytes;
        }
        Ok(())
    }

    /// How much of the stream has come since the end of the last complete frame.
    pub(crate) fn partial_bytes(&self) -> usize {
        self.filling.len() - self.complete_bytes
    }

    /// The memory that is set aside for the frame that has yet to be completed.
    pub(crate) fn reserved_bytes(&self) -> usize {
        self.filling.capacity()
    }

    /// Whether [`next_frame`](Self::next_frame) has one.
    pub fn has_frame(&self) -> bool {
        self.complete_bytes > 0 || !self.batches.is_empty()
    }

    /// The next complete frame.
    pub fn next_frame(&mut self) -> Option<Bytes> {
        self.close_batch();
        let batch = self.batches.front_mut()?;
        let bytes = batch.get_u32_le() as usize;
        if bytes == batch.len() {
            self.batches.pop_front()
        } else {
            Some(batch.split_to(bytes))
        }
    }

    /// The complete frames of at least `min_bytes`, which stay where they are.
    pub(crate) fn peek_frames(&mut self, min_bytes: usize) -> Vec<Bytes> {
        self.close_batch();
        let mut frames = Vec::new();
        for batch in &self.batches {
            let mut rest = &batch[..];
            while rest.has_remaining() {
                let bytes = rest.get_u32_le() as usize;
                frames.extend((bytes >= min_bytes).then(|| batch.slice_ref(&rest[..bytes])));
                rest.advance(bytes);
            }
        }
        frames
    }

    /// The length of the first frame that is not complete.
    fn claimed_bytes(&self) -> Option<usize> {
        self.filling[self.complete_bytes..]
            .first_chunk()
            .map(|length| u32::from_le_bytes(*length) as usize)
    }

    /// Moves the complete frames out of the buffer that is being filled, without copying them.
    fn close_batch(&mut self) {
        match std::mem::take(&mut self.complete_bytes) {
            0 => {}
            all if all == self.filling.len() => self
                .batches
                .push_back(std::mem::take(&mut self.filling).freeze()),
            some => self.batches.push_back(self.filling.split_to(some).freeze()),
        }
    }

    fn make_room(&mut self, room_bytes: usize, available_bytes: usize) {
        let partial_bytes = self.partial_bytes();
        let missing_bytes = self
            .claimed_bytes()
            .map_or(0, |bytes| LENGTH_BYTES + bytes - partial_bytes);
        // The record that ends a frame may carry the start of the next.
        let to_finish = if missing_bytes > room_bytes {
            missing_bytes + MAX_CONTENT_BYTES
        } else {
            0
        };
        let wanted = to_finish
            .min(GROWTH * (partial_bytes + available_bytes))
            .max(room_bytes);

        let spare = self.filling.capacity() - self.filling.len();
        // A long frame that will not fit moves now, while there is little of it to copy.
        let move_early = spare < wanted && partial_bytes <= MAX_CONTENT_BYTES;
        if spare < room_bytes || move_early {
            self.close_batch();
            let mut larger = BytesMut::with_capacity(partial_bytes + wanted.max(available_bytes));
            larger.extend_from_slice(&self.filling);
            self.filling = larger;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(deframer: &mut Deframer, bytes: &[u8]) -> Result<(), Error> {
        deframer.add(bytes.len(), bytes.len(), |room| {
            room.copy_from_slice(bytes);
            Ok(bytes.len())
        })
    }

    #[test]
    fn frames_come_out_whole_however_the_stream_is_cut() {
        let frames: Vec<Vec<u8>> = [0, 1, 70_000, 0, 3, 16_384, 200]
            .iter()
            .map(|&n| vec![n as u8; n])
            .collect();
        let stream: Vec<u8> = frames
            .iter()
            .flat_map(|frame| [&(frame.len() as u32).to_le_bytes(), &frame[..]].concat())
            .collect();
        for cut in [1, 3, 4, 5, 1000, 16_384, stream.len()] {
            let mut deframer = Deframer::new(70_000);
            stream
                .chunks(cut)
                .for_each(|part| add(&mut deframer, part).unwrap());
            assert_eq!(
                std::iter::from_fn(|| deframer.next_frame()).collect::<Vec<_>>(),
                frames
            );
            assert_eq!(deframer.filling.capacity(), 0);
        }
    }

    #[test]
    fn a_claimed_length_is_not_allocated() {
        let mut deframer = Deframer::new(1 << 20);
        add(&mut deframer, &(1u32 << 20).to_le_bytes()).unwrap();
        add(&mut deframer, &[0; 100]).unwrap();
        assert!(deframer.filling.capacity() < 1000);
        assert!(matches!(
            add(&mut Deframer::new(9), &[10, 0, 0, 0]),
            Err(Error::FrameTooLong { bytes: 10, .. })
        ));
    }
}
