//! Reading ahead for a request: its extent's chapter, then the pages of its blocks, then the pieces that they point to.

use foldhash::HashMap;
use stonework_map::{BlockId, ExtentId, MAX_BLOCKS_IN_EXTENT};
use stonework_protocol::{Run, Version};

use super::Log;
use super::format::Place;
use super::format::page::{PAGE_BLOCKS, PageKey, Piece};
use super::reads::{Fetched, Reader};

/// More than the pieces of any request that a server answers.
const MOST_BYTES: usize = 2 * Run::MAX_BYTES;
/// One for each level, and as many again for what is evicted, overwritten or moved meanwhile.
const MOST_FETCHES: u8 = 6;
const MOST_WARMING: usize = 64;

/// Which pieces a request reads.
#[derive(Clone)]
pub(super) enum Pieces {
    None,
    Committed(Run),
    Versions(Vec<(u16, Version)>),
}

#[derive(Clone, Copy)]
enum Level {
    Chapter,
    Pages,
    Pieces,
}

/// What a request is about to read.
#[derive(Clone)]
pub(super) struct Want {
    extent: ExtentId,
    pages: u16,
    pieces: Pieces,
    /// There is none if the member itself asks.
    token: Option<u64>,
    /// What is being fetched, and how many fetches it has had.
    level: Level,
    fetches: u8,
}

impl Want {
    fn new(extent: ExtentId, pages: u16, pieces: Pieces, token: Option<u64>) -> Self {
        Self { extent, pages, pieces, token, level: Level::Chapter, fetches: 0 }
    }
}

/// The extents that the member itself has asked for, and whether each has come.
pub(super) type Warming = HashMap<ExtentId, bool>;

fn blocks(run: Run) -> impl Iterator<Item = BlockId> {
    run.blocks().take_while(|block| usize::from(block.index) < MAX_BLOCKS_IN_EXTENT)
}

fn page_bit(index: u16) -> u16 {
    1u16.checked_shl(u32::from(index) / PAGE_BLOCKS as u32).unwrap_or(0)
}

impl Log {
    pub fn prefetch(&mut self, run: Run, with_pieces: bool, token: u64) -> bool {
        let pages = blocks(run).fold(0, |pages, block| pages | page_bit(block.index));
        let pieces = if with_pieces { Pieces::Committed(run) } else { Pieces::None };
        self.fetch_rest(Want::new(run.extent(), pages, pieces, Some(token)), Fetched::default())
    }

    pub fn prefetch_versions(&mut self, extent: ExtentId, wanted: &[(u16, Version)], token: u64) -> bool {
        let wanted = wanted.iter().filter(|(index, _)| usize::from(*index) < MAX_BLOCKS_IN_EXTENT);
        let wanted: Vec<_> = wanted.take(MAX_BLOCKS_IN_EXTENT).copied().collect();
        let pages = wanted.iter().fold(0, |pages, &(index, _)| pages | page_bit(index));
        self.fetch_rest(Want::new(extent, pages, Pieces::Versions(wanted), Some(token)), Fetched::default())
    }

    /// Says yes once after a fetch, whatever has been evicted since, so that a tiny cache cannot stall the asker.
    pub(super) fn warm(&mut self, extent: ExtentId) -> bool {
        if let Some(&has_come) = self.warming.get(&extent) {
            return has_come && self.warming.remove(&extent).is_some();
        }
        if self.warming.len() >= MOST_WARMING {
            self.warming.retain(|_, has_come| !*has_come);
        }
        self.fetch_rest(Want::new(extent, u16::MAX, Pieces::None, None), Fetched::default())
            || self.warming.insert(extent, false).is_some()
    }

    /// Says whether all is in memory or among the `pieces` just fetched, and else starts on what is missing first.
    fn fetch_rest(&mut self, mut want: Want, pieces: Fetched) -> bool {
        let is_left_to_read = want.fetches == MOST_FETCHES || want.fetches == 0 && self.disk.reads.is_saturated();
        let (level, places) = if is_left_to_read { (Level::Pieces, Vec::new()) } else { self.absent(&want) };
        let is_here = |&place: &Place| self.disk.has_in_memory(place, &pieces);
        if matches!(level, Level::Pieces) && places.iter().all(is_here) {
            self.disk.reads.at_hand.push(pieces);
            return true;
        }
        (want.level, want.fetches) = (level, want.fetches + 1);
        self.disk.fetch(Reader::Request(Box::new(want)), places);
        false
    }

    /// The first level that is not all in memory, and what it lacks.
    fn absent(&mut self, want: &Want) -> (Level, Vec<Place>) {
        let (pages, disk, keys) = (&mut self.index.pages, &mut self.disk, || PageKey::among(want.extent, want.pages));
        if !keys().all(|key| pages.cache.pages.contains_key(&key)) {
            if let Some(chapter) = pages.table.absent(want.extent) {
                return (Level::Chapter, vec![chapter]);
            }
            let places: Vec<_> = keys().filter_map(|key| pages.absent(disk, key)).collect();
            if !places.is_empty() {
                return (Level::Pages, places);
            }
        }
        (Level::Pieces, self.uncached(want))
    }

    fn uncached(&mut self, want: &Want) -> Vec<Place> {
        let (index, disk, mut uncached, mut bytes) = (&mut self.index, &mut self.disk, Vec::new(), 0);
        let mut add = |piece: Option<&Piece>| {
            let Some(&Piece { place, cached: None }) = piece else { return };
            bytes += place.length as usize;
            uncached.extend((place.length > 0 && bytes <= MOST_BYTES).then_some(place));
        };
        match &want.pieces {
            Pieces::None => {}
            Pieces::Committed(run) => {
                for block in blocks(*run) {
                    add(index.pages.cache.peek(block).map(|slot| &slot.piece));
                }
            }
            Pieces::Versions(wanted) => {
                for (at, version) in wanted {
                    let name = index.name(disk, want.extent.block(*at), version);
                    add(index.piece(disk, name));
                }
            }
        }
        uncached
    }

    fn take_level(&mut self, want: Want, fetched: Fetched) {
        let (pages, disk, mut pieces) = (&mut self.index.pages, &mut self.disk, Fetched::default());
        match want.level {
            Level::Chapter => _ = pages.chapter(disk, want.extent, &fetched),
            Level::Pages => {
                for key in PageKey::among(want.extent, want.pages) {
                    // A page or a chapter that was in memory when the others were asked for may have gone since.
                    let is_ready = pages.table.absent(want.extent).is_none()
                        && pages.absent(disk, key).is_none_or(|place| disk.has_in_memory(place, &fetched));
                    if is_ready || want.fetches == MOST_FETCHES {
                        pages.load(disk, key, &fetched);
                        pages.visit(disk, key);
                    }
                }
            }
            // The request's own read finds them, and any damage, and offers them to the cache.
            Level::Pieces => pieces = fetched,
        }
        let (extent, token) = (want.extent, want.token);
        if self.fetch_rest(want, pieces) {
            match token {
                Some(token) => self.prefetched.push_back(token),
                None => _ = self.warming.insert(extent, true),
            }
        }
    }

    pub(super) fn handle_fetched(&mut self, reader: Reader, fetched: Fetched) {
        match reader {
            Reader::Request(want) => self.take_level(*want, fetched),
            Reader::Collector(pool) => self.collectors[pool as usize].handle_fetched(fetched),
            Reader::Scrubber => self.scrubber.handle_fetched(fetched),
            Reader::Census => self.census.iter_mut().zip([fetched]).for_each(|(it, all)| it.walk.fetched = Some(all)),
            Reader::Remains => self.index.pages.remains.fetched = Some(fetched),
            Reader::Replay => {}
        }
    }
}
