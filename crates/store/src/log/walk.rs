//! A pass over the index in small batches, in the order of the blocks: the collector's and the scrubber's.

use std::collections::VecDeque;
use std::ops::Bound;

use super::disk::Disk;
use super::format::Place;
use super::format::page::PageKey;
use super::index::{Index, Name};
use super::loose::LoosePieces;
use super::reads::{Fetched, Reader};

/// A batch holds up the loop for about a tenth of a millisecond, and the device for about one.
const PAGES_IN_A_BATCH: usize = 16;
const KEYS_IN_A_BATCH: usize = 1024;
const PIECES_IN_A_BATCH: usize = 128;
const BYTES_IN_A_BATCH: u64 = 512 << 10;

pub(super) enum Batch {
    Pages(Vec<PageKey>),
    Pieces(Vec<Name>),
}

#[derive(Default)]
pub(super) struct Walk {
    /// The last page that was taken.
    pub after: Option<PageKey>,
    /// Found by the owner in the pages that it was given, and handed back to it before any further page.
    pub pieces: VecDeque<Name>,
    /// How many further batches' worth the next batch takes.
    pub haste: usize,
    batch: Option<Batch>,
    pub fetched: Option<Fetched>,
}

impl Walk {
    pub fn is_fetching(&self) -> bool {
        self.batch.is_some() && self.fetched.is_none()
    }

    pub fn take_fetched(&mut self) -> Option<(Batch, Fetched)> {
        let fetched = self.fetched.take()?;
        Some((self.batch.take()?, fetched))
    }

    /// Starts on the next pieces, and says how many bytes they have, or that there are none.
    pub fn fetch_pieces(&mut self, index: &mut Index, disk: &mut Disk, reader: Reader) -> Option<u64> {
        self.pieces.front()?;
        let (mut names, mut places, mut bytes) = (Vec::new(), Vec::new(), 0);
        while names.len() < PIECES_IN_A_BATCH * (1 + self.haste)
            && bytes < BYTES_IN_A_BATCH * (1 + self.haste as u64)
            && let Some(name) = self.pieces.pop_front()
        {
            let Some(piece) = index.piece(disk, name) else { continue };
            if piece.cached.is_none() || matches!(reader, Reader::Scrubber) {
                places.push(piece.place);
            }
            bytes += u64::from(piece.place.length);
            names.push(name);
        }
        self.batch = Some(Batch::Pieces(names));
        disk.fetch(reader, places);
        Some(bytes)
    }

    /// Starts on the next pages that are `wanted`, and says how many it took, or that it has reached the end.
    pub fn fetch_pages(
        &mut self,
        index: &Index,
        disk: &mut Disk,
        reader: Reader,
        wanted: impl Fn(&Disk, Place) -> bool,
    ) -> Option<usize> {
        let start = self.after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut rest = index.pages.table.range((start, Bound::Unbounded)).take(KEYS_IN_A_BATCH).peekable();
        rest.peek()?;
        let (mut keys, mut places) = (Vec::new(), Vec::new());
        while keys.len() < PAGES_IN_A_BATCH * (1 + self.haste)
            && let Some((&key, &place)) = rest.next()
        {
            self.after = Some(key);
            if wanted(disk, place) {
                keys.push(key);
                places.extend(if matches!(reader, Reader::Scrubber) { Some(place) } else { index.pages.absent(key) });
            }
        }
        let count = keys.len();
        self.batch = Some(Batch::Pages(keys));
        disk.fetch(reader, places);
        Some(count)
    }

    /// Queues the loose pieces whose places are `wanted`.
    pub fn add_loose(&mut self, pieces: &LoosePieces, wanted: impl Fn(Place) -> bool) {
        let loose = pieces.iter().filter(|(_, piece)| wanted(piece.place));
        self.pieces.extend(loose.map(|((block, version), _)| Name { block, loose: Some(version) }));
    }
}
