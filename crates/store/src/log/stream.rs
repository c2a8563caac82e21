//! Bytes on their way to the end of a series of segments.

use std::collections::VecDeque;
use std::sync::Arc;

use super::format::{Place, Position, SegmentId};
use super::io::Buffer;

/// About the most that one write carries.
pub(super) const WRITE_BYTES: usize = 1 << 20;
const BUFFER_BYTES: usize = WRITE_BYTES + (384 << 10);
const SPARE_BUFFERS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Waiting,
    Flying,
    /// It failed, and is sent again, whole, if that was for want of space.
    Refused,
    Durable,
}

pub(super) struct Write {
    pub position: Position,
    pub buffer: Arc<Buffer>,
    pub stage: Stage,
}

/// The segment being filled.
#[derive(Clone, Copy)]
pub(super) struct Active {
    /// Where the bytes being gathered will go.
    pub position: Position,
    /// The last write may pass it by a little.
    pub capacity_bytes: u32,
}

#[derive(Default)]
pub(super) struct Stream {
    pub active: Option<Active>,
    pub gathering: Buffer,
    /// From the first write that is not durable on.
    pub writes: VecDeque<Write>,
    /// Writes are numbered in order. All below this are durable.
    pub durable_below: u64,
    pub backlog_bytes: usize,
    spare_buffers: Vec<Buffer>,
}

impl Stream {
    pub fn next_number(&self) -> u64 {
        self.durable_below + self.writes.len() as u64
    }

    pub fn segment(&self) -> Option<SegmentId> {
        self.active.map(|active| active.position.segment)
    }

    /// What is left of the active segment, counting what is gathered.
    pub fn room_bytes(&self) -> usize {
        let room = self.active.map_or(0, |active| active.capacity_bytes.saturating_sub(active.position.offset));
        (room as usize).saturating_sub(self.gathering.len())
    }

    pub fn gather(&mut self, bytes: &[u8], checksum: u32) -> Place {
        let position = self.active.expect("a segment is begun before bytes are gathered").position;
        if self.gathering.is_empty() {
            self.gathering = self.spare_buffers.pop().unwrap_or_else(|| Buffer::with_capacity(BUFFER_BYTES));
        }
        let offset = position.offset + self.gathering.len() as u32;
        self.gathering.extend(bytes);
        Place { segment: position.segment, offset, length: bytes.len() as u32, checksum }
    }

    /// Makes a write of what is gathered, and says where it ends.
    pub fn cut(&mut self) -> Option<Position> {
        let active = self.active.as_mut().filter(|_| !self.gathering.is_empty())?;
        let mut buffer = std::mem::take(&mut self.gathering);
        buffer.pad_to_sector();
        let position = active.position;
        active.position.offset += buffer.len() as u32;
        self.backlog_bytes += buffer.len();
        self.writes.push_back(Write { position, buffer: Arc::new(buffer), stage: Stage::Waiting });
        Some(active.position)
    }

    pub fn set_stage(&mut self, number: u64, stage: Stage) {
        self.writes[(number - self.durable_below) as usize].stage = stage;
        while let Some(write) = self.writes.pop_front_if(|write| write.stage == Stage::Durable) {
            self.durable_below += 1;
            self.backlog_bytes -= write.buffer.len();
            if let Some(mut buffer) = Arc::into_inner(write.buffer).filter(|_| self.spare_buffers.len() < SPARE_BUFFERS)
            {
                buffer.resize(0);
                self.spare_buffers.push(buffer);
            }
        }
    }

    /// The bytes at `place`, if they may not be on the disk yet.
    pub fn unwritten(&self, place: Place) -> Option<&[u8]> {
        let queued = self.writes.iter().map(|write| (write.position, &**write.buffer));
        let mut spans = queued.chain(self.active.map(|active| (active.position, &*self.gathering)));
        spans.find_map(|(start, span)| {
            let skipped = place.offset.checked_sub(start.offset).filter(|_| start.segment == place.segment)?;
            span.get(skipped as usize..)?.get(..place.length as usize)
        })
    }

    pub fn retry(&mut self) {
        let refused = self.writes.iter_mut().filter(|write| write.stage == Stage::Refused);
        refused.for_each(|write| write.stage = Stage::Waiting);
    }

    pub fn free_buffers(&mut self) {
        self.spare_buffers.clear();
    }
}
