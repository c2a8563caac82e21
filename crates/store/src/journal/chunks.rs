//! Where in the journal's file each chunk of the stream lies.
//!
//! A write to space that has never been written also changes the file system's metadata, and takes
//! twice as long to sync. So a place is filled with zeros before its first use, and then recycled.

use std::collections::{BTreeSet, VecDeque};

/// An offset in the file, in chunks.
pub(super) type ChunkPlace = u64;

#[derive(Default)]
pub(super) struct Chunks {
    /// The number of the first chunk that has a place.
    pub first: u64,
    /// The places of that chunk and the following ones. `None` for a chunk that the disk has lost.
    pub places: VecDeque<Option<ChunkPlace>>,
    /// The free places that have been written before.
    pub ready: BTreeSet<ChunkPlace>,
    /// The free places below `end` that have not.
    pub vacant: BTreeSet<ChunkPlace>,
    pub end: ChunkPlace,
}

impl Chunks {
    pub fn place_of(&self, chunk: u64) -> Option<ChunkPlace> {
        *self.places.get(chunk.checked_sub(self.first)? as usize)?
    }

    /// The place of a chunk that is about to be written, unless it needs one and none is ready.
    pub fn assign(&mut self, chunk: u64) -> Option<ChunkPlace> {
        let index = (chunk - self.first) as usize;
        if self.places.len() <= index {
            self.places.resize(index + 1, None);
        }
        if self.places[index].is_none() {
            self.places[index] = self.ready.pop_first();
        }
        self.places[index]
    }

    /// Frees the places of the chunks below this one.
    pub fn release_below(&mut self, chunk: u64) {
        while self.first < chunk {
            self.ready.extend(self.places.pop_front().flatten());
            self.first += 1;
        }
    }

    /// Takes a place to be filled with zeros.
    pub fn take_vacant(&mut self) -> ChunkPlace {
        self.vacant.pop_first().unwrap_or_else(|| {
            self.end += 1;
            self.end - 1
        })
    }

    /// Takes this place, unless it has been written or is being filled.
    pub fn take_if_vacant(&mut self, place: ChunkPlace) -> bool {
        self.vacant.extend(self.end..=place);
        self.end = self.end.max(place + 1);
        self.vacant.remove(&place)
    }

    /// The number of places that take space.
    pub fn written(&self) -> u64 {
        self.end - self.vacant.len() as u64
    }
}
