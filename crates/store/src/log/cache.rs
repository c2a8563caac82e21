//! The pages that are in memory, each with the pieces of its blocks that are.

use std::collections::VecDeque;

use stonework_map::BlockId;

use super::format::page::{Cursor, PAGE_BLOCKS, Page, PageKey, Piece, Slot};
use super::recall::Recall;

/// About what a page takes.
pub(super) const PAGE_BYTES: usize = 3328;
/// What the tables and the allocator add to a page.
const PAGE_OVERHEAD_BYTES: usize = size_of::<(PageKey, Resident)>() * 3 / 2 + 64;
/// Pieces keep one part in this many of the budget, however large the index is.
const PIECES_SHARE: usize = 16;
const VISITS_IN_A_TRIM: usize = 512;
/// A page that the clock's hand has passed this often without a use is cold.
const COLD_ROUNDS: u8 = 16;

pub(super) struct Resident {
    pub page: Page,
    /// The number of the checkpoint that is to write it, if it has changed.
    pub due: Option<u64>,
    /// How often the clock's hand has passed since the page was used.
    pub idle_rounds: u8,
    /// A bit for each slot that was opened or changed since the hand last passed.
    used_slots: u64,
    /// A bit for each whose piece was read since the page's pieces last aged, and in the age before.
    read_pieces: [u64; 2],
}

/// The allocator has four sizes to each doubling, and a piece is always a little over a power of two.
fn allocated_bytes(bytes: usize) -> usize {
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16))
}

impl Piece {
    pub(super) fn memory_bytes(&self) -> usize {
        self.cached.as_ref().map_or(0, |bytes| allocated_bytes(bytes.len()))
    }
}

/// A piece hangs from its slot, so a hit costs no second look-up, and an overwritten piece frees its memory at once.
///
/// A page takes as much as three pieces and saves a read for 64, so the index may have nearly all of the budget while
/// its pages are in use or all of it fits, and half when they are cold. Once the cache is full, a piece must earn its
/// place by being read again.
pub(super) struct Cache {
    pub pages: Recall<PageKey, Resident, 64>,
    /// The pages with their open slots, and the chapters.
    page_bytes: usize,
    pub chapter_bytes: usize,
    /// The pieces in slots, and those that are loose.
    pub piece_bytes: usize,
    pub loose_bytes: usize,
    pub budget_bytes: usize,
    /// Whether the whole index has room here. Then no request and no collector needs to read a page twice.
    pub index_fits: bool,
    /// Pieces that have been read do not age while all pieces take less than this.
    piece_floor_bytes: usize,
    clock: VecDeque<PageKey>,
    /// Pages that came since the last trim.
    arrivals: usize,
    cursor: Cursor,
    scratch: Vec<u8>,
}

impl Cache {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            pages: Recall::default(),
            page_bytes: 0,
            chapter_bytes: 0,
            piece_bytes: 0,
            loose_bytes: 0,
            budget_bytes,
            index_fits: false,
            piece_floor_bytes: 0,
            clock: VecDeque::new(),
            arrivals: 0,
            cursor: Cursor::default(),
            scratch: Vec::new(),
        }
    }

    /// It is cold until it is used, so that a walk over the index does not push out what clients need.
    pub fn insert(&mut self, key: PageKey, page: Page) {
        // Removed pages leave their keys behind.
        if self.clock.len() > 2 * self.pages.len() + PAGE_BLOCKS {
            self.clock = self.pages.iter().map(|(key, _)| *key).collect();
        }
        self.page_bytes += page.memory_bytes() + PAGE_OVERHEAD_BYTES;
        self.pages
            .insert(key, Resident { page, due: None, idle_rounds: COLD_ROUNDS, used_slots: 0, read_pieces: [0; 2] });
        self.clock.push_back(key);
        self.arrivals += 1;
    }

    pub fn remove(&mut self, key: PageKey) -> Option<Page> {
        let page = self.pages.remove(&key)?.page;
        self.page_bytes -= page.memory_bytes() + PAGE_OVERHEAD_BYTES;
        self.piece_bytes -= page.open_slots().map(|slot| slot.piece.memory_bytes()).sum::<usize>();
        Some(page)
    }

    /// The block's slot, to look at, if its page is in memory.
    #[inline]
    pub fn peek(&mut self, block: BlockId) -> Option<&mut Slot> {
        let (key, at) = PageKey::of(block);
        Some(self.pages.get_mut(&key)?.page.peek(at, &mut self.cursor))
    }

    /// The block's slot, to be `changing` or to be given a piece, if its page is in memory.
    #[inline]
    pub fn open(&mut self, block: BlockId, changing: bool) -> Option<&mut Slot> {
        let (key, at) = PageKey::of(block);
        let resident = self.pages.get_mut(&key)?;
        let before = resident.page.memory_bytes();
        resident.page.open(at, changing, &mut self.cursor);
        resident.used_slots |= 1 << at;
        self.page_bytes += resident.page.memory_bytes() - before;
        Some(resident.page.peek(at, &mut self.cursor))
    }

    /// The page as it goes to the disk, if it is in memory.
    pub fn pack(&mut self, key: PageKey) -> Option<&[u8]> {
        let page = &mut self.pages.get_mut(&key)?.page;
        self.page_bytes -= page.memory_bytes();
        page.pack(&mut self.scratch);
        self.page_bytes += page.memory_bytes();
        Some(page.pack(&mut self.scratch))
    }

    /// Whether a piece that comes in would push something else out.
    pub fn is_crowded(&self) -> bool {
        self.used_bytes() > self.budget_bytes - self.budget_bytes / PIECES_SHARE
    }

    /// Notes a read of the block's committed piece, and says whether there was another lately.
    fn note_read(&mut self, block: BlockId) -> bool {
        let (key, at) = PageKey::of(block);
        let Some(Resident { read_pieces: [now, before], .. }) = self.pages.get_mut(&key) else { return false };
        (std::mem::replace(now, *now | 1 << at) | *before) >> at & 1 == 1
    }

    /// Whether the block's new piece is worth its memory. Most of what is written is not read for a long time.
    pub fn admits_written(&self, block: BlockId) -> bool {
        let (key, at) = PageKey::of(block);
        let was_read = |Resident { read_pieces: [now, before], .. }: &Resident| (now | before) >> at & 1 == 1;
        !self.is_crowded() || self.pages.get(&key).is_some_and(was_read)
    }

    /// Notes a use of the block's committed piece, which is `bytes`. A crowded cache takes it at the second.
    pub fn keep_piece(&mut self, block: BlockId, bytes: &[u8]) {
        if !self.note_read(block) && self.is_crowded() {
            return;
        }
        if !bytes.is_empty()
            && let Some(Slot { piece: piece @ Piece { cached: None, .. }, .. }) = self.open(block, false)
        {
            piece.cached = Some(bytes.into());
            self.piece_bytes += piece.memory_bytes();
        }
    }

    /// Loose pieces are not evicted, so a hoarder must not fill the cache with them.
    pub fn has_room_for_loose(&self) -> bool {
        self.loose_bytes < self.budget_bytes / 4
    }

    /// A reader seldom comes back for one, so they give way to everything else.
    pub fn has_room_for_retired(&self) -> bool {
        if self.is_crowded() { self.loose_bytes < self.budget_bytes / 64 } else { self.has_room_for_loose() }
    }

    pub fn used_bytes(&self) -> usize {
        self.page_bytes + self.chapter_bytes + self.piece_bytes + self.loose_bytes
    }

    /// Takes note of how much the whole index has on disk.
    pub fn size_up(&mut self, pages: usize, bytes: u64) {
        // Pages that no checkpoint has written yet are not in `bytes`.
        let unwritten_bytes = self.pages.len().saturating_sub(pages) * (PAGE_BYTES + PAGE_OVERHEAD_BYTES);
        let more_bytes = unwritten_bytes + pages * PAGE_OVERHEAD_BYTES + self.chapter_bytes;
        let share_bytes = self.budget_bytes - self.budget_bytes / PIECES_SHARE;
        let index_bytes = usize::try_from(bytes).unwrap_or(usize::MAX).saturating_add(more_bytes);
        self.index_fits = index_bytes <= share_bytes;
        self.piece_floor_bytes = (self.budget_bytes - index_bytes.min(share_bytes)) / 8 * 5;
    }

    /// Evicts by the clock algorithm until the budget is kept, but for a time that is bounded by the work since.
    pub fn trim(&mut self) {
        let visits = VISITS_IN_A_TRIM + 4 * std::mem::take(&mut self.arrivals);
        for _ in 0..visits.min(self.clock.len()) {
            if self.used_bytes() <= self.budget_bytes {
                return;
            }
            let is_far_over = self.used_bytes() > self.budget_bytes + self.budget_bytes / 32;
            let Some(key) = self.clock.pop_front() else { return };
            let Some(resident) = self.pages.get_mut(&key) else { continue };
            let share_bytes = match resident.idle_rounds {
                _ if self.index_fits => usize::MAX,
                0 => usize::MAX,
                1..COLD_ROUNDS => self.budget_bytes - self.budget_bytes / PIECES_SHARE,
                COLD_ROUNDS.. => self.budget_bytes / 2,
            };
            if resident.due.is_none() && self.page_bytes + self.chapter_bytes + self.loose_bytes > share_bytes {
                self.remove(key);
                continue;
            }
            self.page_bytes -= resident.page.memory_bytes();
            // Writes open slots, and so drive the hand, far faster than pieces need to make way for each other.
            if self.piece_bytes + self.loose_bytes > self.piece_floor_bytes || is_far_over {
                resident.read_pieces = [0, resident.read_pieces[0]];
            }
            let kept = std::mem::take(&mut resident.used_slots) | resident.read_pieces[0] | resident.read_pieces[1];
            resident.page.close(kept, &mut self.scratch, |piece| self.piece_bytes -= piece.memory_bytes());
            self.page_bytes += resident.page.memory_bytes();
            resident.idle_rounds = resident.idle_rounds.saturating_add(1);
            self.clock.push_back(key);
        }
    }
}
