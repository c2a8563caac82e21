//! The pages that are in memory, each with the pieces of its blocks that are.

use std::collections::VecDeque;

use stonework_map::BlockId;

use super::format::page::{PAGE_BLOCKS, Page, PageKey, Piece, Slot};
use super::recall::Recall;

pub(super) const PAGE_MEMORY_BYTES: usize = PAGE_BLOCKS * size_of::<Slot>() + 2 * size_of::<(PageKey, Resident)>();
/// What the allocator adds to a piece.
const PIECE_OVERHEAD_BYTES: usize = 16;
const VISITS_IN_A_TRIM: usize = 512;

pub(super) struct Resident {
    pub page: Page,
    /// The number of the checkpoint that is to write it, if it has changed.
    pub due: Option<u64>,
    /// Whether the page was used since the clock's hand last passed.
    pub used: bool,
    /// A bit for each slot whose piece may be cached, and for each whose piece was used since the hand last passed.
    cached_pieces: u64,
    used_pieces: u64,
}

impl Resident {
    pub fn use_piece(&mut self, slot: usize) {
        self.cached_pieces |= 1 << slot;
        self.used_pieces |= 1 << slot;
    }
}

impl Piece {
    pub(super) fn memory_bytes(&self) -> usize {
        self.cached.as_ref().map_or(0, |bytes| bytes.len() + PIECE_OVERHEAD_BYTES)
    }
}

/// A piece hangs from its slot, so a hit costs no second look-up, and an overwritten piece frees its memory at once.
/// Pages may take half of the budget, since a page in memory saves a read for 64 pieces.
pub(super) struct Cache {
    pub pages: Recall<PageKey, Resident>,
    /// The pieces in slots, and those that are loose.
    pub piece_bytes: usize,
    pub loose_bytes: usize,
    pub budget_bytes: usize,
    clock: VecDeque<PageKey>,
}

impl Cache {
    pub fn new(budget_bytes: usize) -> Self {
        Self { pages: Recall::default(), piece_bytes: 0, loose_bytes: 0, budget_bytes, clock: VecDeque::new() }
    }

    pub fn insert(&mut self, key: PageKey, page: Page) {
        // Removed pages leave their keys behind.
        if self.clock.len() > 2 * self.pages.len() + PAGE_BLOCKS {
            self.clock = self.pages.iter().map(|(key, _)| *key).collect();
        }
        self.pages.insert(key, Resident { page, due: None, used: false, cached_pieces: 0, used_pieces: 0 });
        self.clock.push_back(key);
    }

    pub fn remove(&mut self, key: PageKey) -> Option<Page> {
        let resident = self.pages.remove(&key)?;
        if resident.cached_pieces != 0 {
            self.piece_bytes -= resident.page.slots.iter().map(|slot| slot.piece.memory_bytes()).sum::<usize>();
        }
        Some(resident.page)
    }

    /// Notes a use of the block's committed piece, which is `bytes`, and caches it if it is not yet.
    pub fn keep_piece(&mut self, block: BlockId, bytes: &[u8]) {
        let (key, at) = PageKey::of(block);
        let Some(resident) = self.pages.get_mut(&key) else { return };
        resident.use_piece(at);
        let piece = &mut resident.page.slots[at].piece;
        if piece.cached.is_none() && !bytes.is_empty() {
            piece.cached = Some(bytes.into());
            self.piece_bytes += piece.memory_bytes();
        }
    }

    /// Loose pieces are not evicted, so a hoarder must not fill the cache with them.
    pub fn has_room_for_loose(&self) -> bool {
        self.loose_bytes < self.budget_bytes / 4
    }

    fn is_over_budget(&self) -> bool {
        self.pages.len() * PAGE_MEMORY_BYTES + self.piece_bytes + self.loose_bytes > self.budget_bytes
    }

    /// Evicts by the clock algorithm until the budget is kept, but for a bounded time.
    pub fn trim(&mut self) {
        for _ in 0..VISITS_IN_A_TRIM.min(self.clock.len()) {
            if !self.is_over_budget() {
                return;
            }
            let too_many_pages = self.pages.len() * PAGE_MEMORY_BYTES > self.budget_bytes / 2;
            let Some(key) = self.clock.pop_front() else { return };
            let Some(resident) = self.pages.get_mut(&key) else { continue };
            if too_many_pages && !resident.used && resident.due.is_none() {
                self.remove(key);
                continue;
            }
            let mut unused = resident.cached_pieces & !resident.used_pieces;
            while unused != 0 {
                let piece = &mut resident.page.slots[unused.trailing_zeros() as usize].piece;
                self.piece_bytes -= piece.memory_bytes();
                piece.cached = None;
                unused &= unused - 1;
            }
            resident.cached_pieces &= std::mem::take(&mut resident.used_pieces);
            resident.used = false;
            self.clock.push_back(key);
        }
    }
}
