//! Decides which writes the disk has room for.
//!
//! **Problem.** A piece is acknowledged as soon as the journal has it, and takes its lasting space
//! only later, when it is written back. If the disk were full by then, the piece could never leave
//! the journal, and the store would stop for all tenants.
//!
//! **Rule.** Each cell *reserves* the space for a piece when the piece arrives. Space that is
//! allocated or reserved is *taken*, and the more is taken, the more is refused:
//!
//! 1. When the *room* is taken, blocks that have no slot are refused.
//! 2. When a little more is taken, so are the pieces that a rebuild brings.
//! 3. What remains is the *reserve*, for cells that move or grow. When half of it is taken, new
//!    records without data are refused, and so is all else that would enlarge a cell.
//! 4. The rest is for pending overwrites and trims, which take space only if they are spilled.
//!    [One bound](SpaceBudget::has_room_for_pending) holds for those of all volumes together.
//!    Beyond that there are only [loans](crate::loans), which have room of their own.
//!
//! **Invariant.** All that the store has accepted fits its capacity, with room for the entries in
//! the catalog. So the journal can always be emptied.

use foldhash::HashSet;
use stonework_map::{Generation, MAX_BLOCKS_IN_EXTENT, VolumeId};
use stonework_protocol::storage::PendingRequest;

use crate::catalog::SPILLED_ENTRY_BYTES;
use crate::format::{Cell, CellShape, compact_bytes};
use crate::io::PAGE_BYTES;

const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// A little more than the pieces of the longest write at 4+2. Any volume may have this much
/// spilled, unless the reserve is very small.
const LONG_WRITE_BYTES: u64 = 320 << 10;

/// The most that one request's versions take if they are spilled: those of a whole extent's trim.
pub(crate) const MAX_REQUEST_BYTES: u64 = MAX_BLOCKS_IN_EXTENT as u64 * SPILLED_ENTRY_BYTES;

/// No request enlarges the cells by more than this. A trim of a whole extent can give each of its
/// blocks a slot of the full length.
const MAX_GROWTH_BYTES: u64 = 2 << 20;

/// A writer is not charged for the spilled pieces of this many earlier generations. Without a
/// limit, a holder that opened its volume in a loop could overfill the disk.
const MAX_EXCUSED_GENERATIONS: usize = 2;

/// The space that one cell will need for the pieces and records that have yet to reach its slots.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Reservation {
    /// The blocks that have been given data.
    pub blocks: u32,
    /// The blocks that have been given a trim, or a record without its piece.
    pub trims: u32,
    /// The longest slot that any of these blocks needs.
    pub slot_bytes: u16,
    /// The pages that this takes beyond the cell's present allocation.
    pub pages: u16,
}

impl Reservation {
    /// Adds a slot for a piece of this length. The caller must then update `pages`.
    pub fn with_piece(mut self, slot: u8, piece_bytes: usize) -> Self {
        self.slot_bytes = self.slot_bytes.max(compact_bytes(piece_bytes));
        if piece_bytes == 0 {
            self.trims |= 1 << slot;
        } else {
            self.blocks |= 1 << slot;
        }
        self
    }

    /// The pages by which `cell` has to grow in order to hold the reserved slots.
    pub fn pages_beyond(self, cell: Cell) -> u16 {
        let blocks = self.blocks | self.trims;
        let shape = cell.location.shape().unwrap_or_default();
        if blocks & !shape.blocks == 0 && self.slot_bytes <= shape.slot_bytes {
            return 0;
        }

        let slot_bytes = self.slot_bytes.max(shape.slot_bytes);
        let needed = CellShape::around(blocks | cell.counters.written(), slot_bytes, 0);
        needed.pages().saturating_sub(shape.pages())
    }
}

/// What one volume's spilled pieces take, as a writer of one generation sees them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Debt {
    /// The part that this writer is charged for.
    charged_bytes: u64,
    /// The part that earlier generations have left, and that this writer is excused.
    excused_bytes: u64,
}

impl Debt {
    /// `spilled` has the space that the volume's spilled pieces take, for each generation that has
    /// any. A new holder is excused its predecessors' pieces, since it can retire them only by
    /// overwriting their blocks.
    pub fn of(generation: Generation, spilled: impl Iterator<Item = (Generation, u64)>) -> Self {
        let mut debt = Self::default();
        let mut predecessors = 0;
        for (payer, bytes) in spilled {
            if payer < generation {
                predecessors += 1;
                debt.excused_bytes += bytes;
            } else {
                debt.charged_bytes += bytes;
            }
        }
        if predecessors > MAX_EXCUSED_GENERATIONS {
            debt.charged_bytes += std::mem::take(&mut debt.excused_bytes);
        }
        debt
    }

    /// The same debt as a trim sees it, given the part that the volume's `trims` make up. A trim is
    /// charged only for other trims, since it is what collects the pieces of refused writes.
    pub fn for_trim(self, trims: Self) -> Self {
        Self {
            charged_bytes: trims.charged_bytes,
            excused_bytes: self.bytes() - trims.charged_bytes,
        }
    }

    pub fn bytes(self) -> u64 {
        self.charged_bytes + self.excused_bytes
    }
}

/// What the pending pieces of all volumes take.
#[derive(Clone, Copy)]
pub(crate) struct PendingBytes {
    pub spilled: u64,
    /// What those in the journal would take if they were spilled too.
    pub unspilled: u64,
}

/// The limits on cells and spilled pieces, and the sum of all reservations.
///
/// The allocator knows how much is allocated, so the methods that need that number take it as
/// `allocated_bytes`.
#[derive(Default)]
pub(crate) struct SpaceBudget {
    /// New blocks are refused once this much is taken.
    room_bytes: u64,
    /// Pieces that are rebuilt so that a move can end are refused once this much is taken.
    repair_room_bytes: u64,
    /// The space beyond `repair_room_bytes`, which is kept for cells that move or grow.
    reserve_bytes: u64,
    /// What the writes that make room may take although nothing is free.
    overdraft_bytes: u64,

    /// The sum of the pages of all cells' reservations.
    reserved_pages: u64,
    /// The part of `reserved_pages` that write-backs in flight have already allocated. If it were
    /// counted twice, the store would refuse blocks that fit.
    fulfilled_pages: u64,
    /// Volumes that made a cell grow while half of the reserve was used up. They may write no data
    /// until three quarters of the reserve are free again.
    overdrawn: HashSet<VolumeId>,
}

impl SpaceBudget {
    /// A budget that refuses nothing until [`SpaceBudget::set_limits`] is called.
    pub fn unlimited() -> Self {
        Self {
            room_bytes: u64::MAX / 2,
            repair_room_bytes: u64::MAX / 2,
            ..Self::default()
        }
    }

    /// Divides the capacity. `overhead_bytes` of it go to the journal, the catalog and the ballast.
    pub fn set_limits(&mut self, capacity_bytes: u64, overhead_bytes: u64, min_reserve_bytes: u64) {
        self.reserve_bytes = (capacity_bytes / 128).clamp(min_reserve_bytes, MAX_RESERVE_BYTES);
        self.overdraft_bytes = min_reserve_bytes / 2;

        // The overdraft and a cell that moves need space beyond the reserve. On a larger disk the
        // ballast and the journal's margin have that much.
        let margin_bytes = (2 * min_reserve_bytes).saturating_sub(self.reserve_bytes);
        self.repair_room_bytes =
            capacity_bytes.saturating_sub(overhead_bytes + margin_bytes + self.reserve_bytes);
        self.room_bytes = self.repair_room_bytes.saturating_sub(capacity_bytes / 96);
    }

    /// Takes `bytes` from the room for new blocks, until the limits are set again.
    pub fn keep_from_new_blocks(&mut self, bytes: u64) {
        self.room_bytes = self.room_bytes.saturating_sub(bytes);
    }

    pub fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.reserve_bytes
    }

    /// Notes that one cell's reservation has changed.
    pub fn replace_reservation(&mut self, old_pages: u16, new_pages: u16) {
        self.reserved_pages = self.reserved_pages + u64::from(new_pages) - u64::from(old_pages);
    }

    /// Notes that a write-back has allocated pages that are also reserved.
    pub fn add_fulfilled(&mut self, pages: u16) {
        self.fulfilled_pages += u64::from(pages);
    }

    /// Undoes [`SpaceBudget::add_fulfilled`] when the write-back has ended.
    pub fn remove_fulfilled(&mut self, pages: u16) {
        self.fulfilled_pages -= u64::from(pages);
    }

    /// Notes that data of `volume` has enlarged a reservation.
    pub fn note_growth(&mut self, volume: VolumeId, allocated_bytes: u64) {
        if self.has_used_half_of_reserve(allocated_bytes) {
            self.overdrawn.insert(volume);
        }
    }

    /// The space that is allocated or reserved.
    pub fn taken_bytes(&self, allocated_bytes: u64) -> u64 {
        allocated_bytes
            + self.reserved_pages.saturating_sub(self.fulfilled_pages) * PAGE_BYTES as u64
    }

    /// The space that is not taken, the reserve included.
    pub fn free_bytes(&self, allocated_bytes: u64) -> u64 {
        (self.repair_room_bytes + self.reserve_bytes)
            .saturating_sub(self.taken_bytes(allocated_bytes))
    }

    pub fn is_full(&self, allocated_bytes: u64) -> bool {
        self.taken_bytes(allocated_bytes) >= self.room_bytes
    }

    pub fn has_room_for_repairs(&self, allocated_bytes: u64) -> bool {
        self.taken_bytes(allocated_bytes) < self.repair_room_bytes
    }

    pub fn has_used_half_of_reserve(&self, allocated_bytes: u64) -> bool {
        self.taken_bytes(allocated_bytes) > self.repair_room_bytes + self.reserve_bytes / 2
    }

    /// Whether cells may grow by `growth_bytes`, which is computed only if it could matter. The last
    /// request before half of the reserve is gone must not take the other half.
    pub fn has_room_to_grow(&self, growth_bytes: impl Fn() -> u64, allocated_bytes: u64) -> bool {
        let taken_bytes = self.taken_bytes(allocated_bytes);
        let limit_bytes = self.repair_room_bytes + self.reserve_bytes / 4 * 3;
        let fits = |bytes| {
            !self.has_used_half_of_reserve(allocated_bytes) && taken_bytes + bytes <= limit_bytes
        };
        fits(MAX_GROWTH_BYTES) || {
            let bytes = growth_bytes();
            bytes == 0 || fits(bytes)
        }
    }

    /// How much space the old allocations of moving cells may take until they are free again.
    pub fn max_moving_bytes(&self, allocated_bytes: u64) -> u64 {
        self.repair_room_bytes
            .saturating_sub(self.taken_bytes(allocated_bytes))
            + self.reserve_bytes / 2
    }

    /// Whether the volume's writers of `generation` must be refused even overwrites. `spilled` has
    /// the space that the volume's spilled pieces take, for each generation that has any.
    ///
    /// A pending overwrite has no reservation, because its block already has a slot. If the writer
    /// abandons it, the piece is spilled and takes new space. The store cannot tell an abandoned
    /// overwrite from a slow one, so it judges a writer by its own spilled pieces, and only for as
    /// long as they exist.
    pub fn is_overdrawn(
        &mut self,
        volume: VolumeId,
        generation: Generation,
        spilled: impl Iterator<Item = (Generation, u64)>,
        allocated_bytes: u64,
    ) -> bool {
        if self.taken_bytes(allocated_bytes) <= self.repair_room_bytes + self.reserve_bytes / 4 {
            self.overdrawn.clear();
        }

        self.overdrawn.contains(&volume)
            || self.exceeds_allowance(Debt::of(generation, spilled), allocated_bytes)
    }

    /// Whether a writer's spilled pieces take more than any one volume's may.
    pub fn exceeds_allowance(&self, debt: Debt, allocated_bytes: u64) -> bool {
        let min_allowance_bytes = LONG_WRITE_BYTES.min(self.reserve_bytes / 3);
        debt.charged_bytes > (self.free_bytes(allocated_bytes) / 4).max(min_allowance_bytes)
    }

    /// Whether a writer with this `debt` may add the request's pending versions.
    ///
    /// The volumes' allowances add up to more than any reserve. So once the spilled pieces of all
    /// volumes take a quarter of the reserve, a writer may hold no more than it leaves free. The
    /// free space then never runs out, and a short write passes when long ones have to wait.
    ///
    /// What is left, and the overdraft, are for the writes that make room: those of a new holder
    /// with versions to retire, trims of a volume with spilled data, and those that other members
    /// hold already.
    pub fn has_room_for_pending(
        &self,
        request: PendingRequest,
        debt: Debt,
        pending: PendingBytes,
        allocated_bytes: u64,
    ) -> bool {
        let limit_bytes = self.repair_room_bytes + self.reserve_bytes;
        let taken_bytes = self.taken_bytes(allocated_bytes) + pending.unspilled;
        let more_bytes = request.piece_bytes as u64 + request.versions as u64 * SPILLED_ENTRY_BYTES;
        let makes_room = (request.is_under_way || debt.excused_bytes > 0)
            && debt.charged_bytes <= self.overdraft_bytes;

        !self.is_much(pending.spilled)
            || debt.charged_bytes + more_bytes <= limit_bytes.saturating_sub(taken_bytes) / 2
            || makes_room
                && taken_bytes + request.piece_bytes as u64 <= limit_bytes + self.overdraft_bytes
    }

    /// How far `taken_bytes` lies beyond the overdraft, and the one request that may cross its end.
    pub fn beyond_overdraft(&self, taken_bytes: u64) -> u64 {
        let limit_bytes = self.repair_room_bytes + self.reserve_bytes;
        taken_bytes.saturating_sub(limit_bytes + self.overdraft_bytes + MAX_REQUEST_BYTES)
    }

    /// Whether the spilled pieces leave a writer with this `debt` no room for a long request.
    pub fn is_crowded(&self, debt: Debt, spilled_bytes: u64, allocated_bytes: u64) -> bool {
        self.is_much(spilled_bytes)
            && self.free_bytes(allocated_bytes) / 2 < debt.charged_bytes + MAX_REQUEST_BYTES
    }

    /// Whether spilled pieces are to blame for a lack of space. Overwrites go on when something else
    /// has taken it, such as another program.
    fn is_much(&self, spilled_bytes: u64) -> bool {
        spilled_bytes > (self.reserve_bytes / 4).max(self.overdraft_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const VOLUME: VolumeId = VolumeId(1);

    /// Room for 377 MiB of new blocks, 4 MiB of repairs, and a reserve of 3 MiB.
    fn budget() -> SpaceBudget {
        let mut budget = SpaceBudget::unlimited();
        budget.set_limits(384 * MIB, 0, MIB);
        budget
    }

    #[test]
    fn a_reservation_takes_space_once_while_its_write_back_is_in_flight() {
        let mut budget = budget();
        budget.replace_reservation(0, 256);
        assert!(budget.is_full(376 * MIB) && budget.has_room_for_repairs(376 * MIB));

        budget.add_fulfilled(256);
        assert_eq!(budget.taken_bytes(377 * MIB), 377 * MIB);
    }

    #[test]
    fn a_volume_that_grows_into_the_reserve_is_overdrawn_until_most_of_it_is_free() {
        let mut budget = budget();
        budget.note_growth(VOLUME, 383 * MIB);

        let mut is_overdrawn =
            |volume, bytes| budget.is_overdrawn(volume, Generation(1), std::iter::empty(), bytes);
        assert!(is_overdrawn(VOLUME, 382 * MIB));
        assert!(!is_overdrawn(VolumeId(2), 382 * MIB));
        assert!(!is_overdrawn(VOLUME, 381 * MIB));
    }

    #[test]
    fn a_holder_is_excused_the_spilled_pieces_of_two_predecessors_but_not_of_three() {
        let is_overdrawn = |predecessors: u32| {
            let spilled = (1..=predecessors).map(|number| (Generation(number), MIB));
            budget().is_overdrawn(VOLUME, Generation(9), spilled, 381 * MIB)
        };
        assert!(!is_overdrawn(2));
        assert!(is_overdrawn(3));
    }
}
