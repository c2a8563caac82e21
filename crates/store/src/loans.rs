//! Room that a full store lends to the writes that other members hold already.
//!
//! **Problem.** A Prepare cannot be taken back. Writes that each take the last room at some members
//! wait for each other at the rest, and none gets its m+f tags.
//!
//! **Rule.** Some of the capacity is only ever lent. A write that is refused, and shows t tags, gets
//! a loan if the loans then come to at most t *steps*, where no correct request is larger than a step.
//! The loans of a generation that has ended will not be paid back soon, so the steps divide what
//! those leave.
//!
//! **Invariant.** The last write to have borrowed here showed some t, and now has more tags than
//! that. So the loans are below its own next step, and the write that has come furthest gets a loan
//! at every member, and ends. A liar can claim any number of tags, but gains only this room.

use std::collections::BTreeMap;

use stonework_map::{Generation, VolumeId};
use stonework_protocol::storage::Progress;

use crate::catalog::SPILLED_ENTRY_BYTES;
use crate::format::frame::Entry;
use crate::format::{ExtentKey, PieceKey};
use crate::space::MAX_REQUEST_BYTES;

/// One pending piece that was stored on loan.
#[derive(Clone, Copy)]
struct Loan {
    piece_bytes: u32,
    is_spilled: bool,
}

impl Loan {
    fn cost_bytes(self) -> u64 {
        u64::from(self.piece_bytes) + SPILLED_ENTRY_BYTES
    }
}

/// The loans are not saved. After a restart their pieces count as any others do.
#[derive(Default)]
pub(crate) struct Loans {
    /// The part of the capacity that is set aside for loans.
    pub room_bytes: u64,
    pieces: BTreeMap<PieceKey, Loan>,
    /// The cost of all loans, of the spilled ones, and of the spilled trims among those.
    total_bytes: u64,
    spilled_bytes: u64,
    spilled_trim_bytes: u64,
    /// The cost of each generation's loans, unless a later generation has been seen.
    live_bytes: BTreeMap<(VolumeId, Generation), u64>,
}

impl Loans {
    /// Whether a write may borrow `more_bytes`. `used_bytes` is how far all pending pieces have gone
    /// into this room, which after a restart is more than the loans.
    pub fn allows(&self, more_bytes: u64, progress: Progress, used_bytes: u64) -> bool {
        let live_bytes: u64 = self.live_bytes.values().sum();
        let left_bytes = self.room_bytes.saturating_sub(used_bytes - live_bytes);
        let steps = progress.needed_tags.saturating_sub(1).max(1);
        let step_bytes = (left_bytes / steps as u64).min(MAX_REQUEST_BYTES);
        live_bytes + more_bytes <= progress.tags.min(steps) as u64 * step_bytes
    }

    /// Notes that the volume's generations before this one have ended.
    pub fn note_generation(&mut self, volume: VolumeId, generation: Generation) {
        let earlier = (volume, Generation(0))..(volume, generation);
        self.live_bytes
            .extract_if(earlier, |_, _| true)
            .for_each(drop);
    }

    /// Counts a piece that has just come into the journal as a loan.
    pub fn lend(&mut self, key: PieceKey, piece_bytes: usize) {
        self.end(&key);
        let loan = Loan {
            piece_bytes: piece_bytes as u32,
            is_spilled: false,
        };
        self.pieces.insert(key, loan);
        self.total_bytes += loan.cost_bytes();
        *self.live_bytes.entry(account(&key)).or_default() += loan.cost_bytes();
    }

    /// Follows the lent pieces through a change of the store.
    pub fn handle_entry(&mut self, entry: &Entry) {
        if self.pieces.is_empty() {
            return;
        }
        match entry {
            Entry::Spilled(key, _) => self.set_spilled(key, true),
            Entry::Piece(key, _) => self.set_spilled(key, false),
            Entry::Record { key, .. } | Entry::RemovePiece(key) => self.end(key),
            Entry::RemoveExtent(ExtentKey(extent)) => {
                let keys = self.pieces.keys().filter(|key| key.block.extent == *extent);
                for key in Vec::from_iter(keys.copied()) {
                    self.end(&key);
                }
            }
            _ => {}
        }
    }

    fn set_spilled(&mut self, key: &PieceKey, is_spilled: bool) {
        let Some(loan) = self.pieces.get_mut(key) else {
            return;
        };
        let was_spilled = std::mem::replace(&mut loan.is_spilled, is_spilled);
        let update = |total: &mut u64| {
            *total += u64::from(is_spilled) * loan.cost_bytes();
            *total -= u64::from(was_spilled) * loan.cost_bytes();
        };
        update(&mut self.spilled_bytes);
        if loan.piece_bytes == 0 {
            update(&mut self.spilled_trim_bytes);
        }
    }

    fn end(&mut self, key: &PieceKey) {
        self.set_spilled(key, false);
        let Some(loan) = self.pieces.remove(key) else {
            return;
        };
        self.total_bytes -= loan.cost_bytes();
        if let Some(bytes) = self.live_bytes.get_mut(&account(key)) {
            *bytes = bytes.saturating_sub(loan.cost_bytes());
            if *bytes == 0 {
                self.live_bytes.remove(&account(key));
            }
        }
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The space of spilled pieces that the room for loans covers, and that nobody else lacks.
    pub fn covered_bytes(&self) -> u64 {
        self.spilled_bytes.min(self.room_bytes)
    }

    pub fn spilled_trim_bytes(&self) -> u64 {
        self.spilled_trim_bytes
    }
}

fn account(key: &PieceKey) -> (VolumeId, Generation) {
    (key.block.extent.volume, key.version.rank.generation)
}
