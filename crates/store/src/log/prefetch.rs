//! Reading ahead for a request: first the pages of its run, then the pieces that they point to.

use stonework_map::{BlockId, MAX_BLOCKS_IN_EXTENT};
use stonework_protocol::Run;

use super::Log;
use super::format::Place;
use super::format::page::{PAGE_BLOCKS, PageKey};
use super::reads::{Fetched, Reader};

/// More than the pieces of any run that a server answers.
const MOST_BYTES: usize = 2 * Run::MAX_BYTES;

fn blocks(run: Run) -> impl Iterator<Item = BlockId> {
    run.blocks().take_while(|block| usize::from(block.index) < MAX_BLOCKS_IN_EXTENT)
}

fn pages(run: Run) -> impl Iterator<Item = PageKey> {
    let firsts = blocks(run).filter(move |&block| block == run.first || usize::from(block.index) % PAGE_BLOCKS == 0);
    firsts.map(|block| PageKey::of(block).0)
}

impl Log {
    pub(super) fn prefetch_run(&mut self, run: Run, with_pieces: bool, token: u64) -> bool {
        if self.disk.reads.is_saturated() {
            return true;
        }
        let absent: Vec<_> = pages(run).filter_map(|key| self.index.pages.absent(key)).collect();
        if absent.is_empty() {
            return !with_pieces || self.prefetch_pieces(run, token);
        }
        self.disk.fetch(Reader::PagesOf { run, with_pieces, token }, absent);
        false
    }

    fn prefetch_pieces(&mut self, run: Run, token: u64) -> bool {
        let places: Vec<_> = self.uncached(run).map(|(_, place)| place).collect();
        let cached = places.is_empty();
        if !cached {
            self.disk.fetch(Reader::PiecesOf { run, token }, places);
        }
        cached
    }

    fn uncached(&self, run: Run) -> impl Iterator<Item = (BlockId, Place)> {
        let pieces = blocks(run).filter_map(|block| {
            let (key, at) = PageKey::of(block);
            Some((block, &self.index.pages.cache.pages.get(&key)?.page.slots[at].piece))
        });
        let mut bytes = 0;
        let uncached = pieces.filter(|(_, piece)| piece.cached.is_none() && piece.place.length > 0);
        uncached.map(|(block, piece)| (block, piece.place)).take_while(move |(_, place)| {
            bytes += place.length as usize;
            bytes <= MOST_BYTES
        })
    }

    pub(super) fn handle_fetched(&mut self, reader: Reader, fetched: Fetched) {
        match reader {
            Reader::PagesOf { run, with_pieces, token } => {
                for key in pages(run) {
                    self.index.pages.load(&mut self.disk, key, &fetched);
                    self.index.pages.get(&mut self.disk, key);
                }
                if !with_pieces || self.prefetch_pieces(run, token) {
                    self.prefetched.push_back(token);
                }
            }
            Reader::PiecesOf { run, token } => {
                for (block, place) in self.uncached(run).collect::<Vec<_>>() {
                    // A piece that is damaged, or has moved, is left for the request's own read.
                    if let Some(bytes) = fetched.get(place) {
                        self.index.pages.cache.keep_piece(block, bytes);
                    }
                }
                self.prefetched.push_back(token);
            }
            Reader::Collector(pool) => self.collectors[pool as usize].handle_fetched(fetched),
            Reader::Scrubber => self.scrubber.handle_fetched(fetched),
            Reader::Replay => {}
        }
    }
}
