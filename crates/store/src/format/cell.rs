//! What the table knows of a cell and of a spilled piece: where it is, and what to expect there.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_protocol::{Rank, Revealed, Secret, Version};
use stonework_seal::SealDigest;

use super::encoding::Span;
use super::shape::{CellShape, SecretHashes};
use super::stamp::STAMPS_BYTES;
use crate::io::PAGE_BYTES;

/// An allocation. Those of one size share a file, so none ever has to be moved to make room for
/// another.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
/// A range of the file `cells-PAGES`. All allocations in that file have `pages` pages, and `index`
/// counts them.
pub(crate) struct Allocation {
    pub pages: u16,
    pub index: u32,
}

impl Allocation {
    pub fn bytes(self) -> usize {
        usize::from(self.pages) * PAGE_BYTES
    }

    pub fn offset(self) -> u64 {
        STAMPS_BYTES as u64 + u64::from(self.index) * self.bytes() as u64
    }
}

/// Where the records of a cell are, unless the journal has newer ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum CellLocation {
    /// The cell has never been written back.
    #[default]
    Nowhere,
    /// In slots on disk.
    Slots { shape: CellShape, index: u32 },
    /// In the table itself, because one version has trimmed all of the cell's written blocks.
    Trimmed(Trim),
}

impl CellLocation {
    pub fn allocation(&self) -> Option<Allocation> {
        match *self {
            Self::Slots { shape, index } => Some(Allocation {
                pages: shape.pages(),
                index,
            }),
            _ => None,
        }
    }

    pub fn shape(&self) -> Option<CellShape> {
        if let Self::Slots { shape, .. } = *self {
            Some(shape)
        } else {
            None
        }
    }
}

/// One version without data, committed for some blocks of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Trim {
    pub blocks: u32,
    pub rank: Rank,
    pub secret: Secret,
    /// Whether the store was given the version's pieces, which have no bytes.
    pub is_held: bool,
}

impl Trim {
    pub fn record(&self, secret_hashes: &mut SecretHashes) -> Revealed {
        let version = Version {
            rank: self.rank,
            digest: SealDigest::EMPTY,
            secret_hash: secret_hashes.of(self.secret),
        };
        Revealed {
            version,
            secret: self.secret,
        }
    }
}

/// Four bits for each block of a cell: 0 if the block was never written, and otherwise a counter of
/// its writes since the cell last moved.
///
/// A write that the disk drops leaves an older slot, which would pass a plain checksum. So a slot's
/// checksum also covers its block's counter, and the counter steps whenever the slot has to be
/// written again. A counter that came round would let an old slot pass. So it stops at its highest
/// value, which no slot ever has, and the cell must then move and get a new [`Cell::placement`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Counters([u32; COUNTER_BITS]);

const COUNTER_BITS: usize = 4;
/// A counter that has run out. No slot ever has it.
pub(crate) const MAX_COUNTER: u8 = (1 << COUNTER_BITS) - 1;

impl Counters {
    /// The counters of a cell that has just moved. The slots of all `written` blocks have 1. The
    /// blocks that have `changed` during the move are one step ahead of their slots.
    pub fn after_move(written: u32, changed: u32) -> Self {
        Self([written & !changed, changed, 0, 0])
    }

    /// The set of the blocks that have been written.
    pub fn written(self) -> u32 {
        self.0.iter().fold(0, |set, plane| set | plane)
    }

    /// The set of the blocks that cannot be written in place, since their counters have run out.
    pub fn exhausted(self) -> u32 {
        self.0.iter().fold(u32::MAX, |set, plane| set & plane)
    }

    pub fn get(self, slot: u8) -> u8 {
        let planes = self.0.iter().rev();
        planes.fold(0, |counter, plane| counter << 1 | (plane >> slot & 1) as u8)
    }

    pub fn next(self, slot: u8) -> u8 {
        (self.get(slot) + 1).min(MAX_COUNTER)
    }

    pub fn set(&mut self, slot: u8, counter: u8) {
        for (bit, plane) in self.0.iter_mut().enumerate() {
            *plane = *plane & !(1 << slot) | u32::from(counter >> bit & 1) << slot;
        }
    }
}

/// What the table knows of a cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cell {
    pub counters: Counters,
    /// A random number that is drawn for each move. If the cell returns to an earlier allocation,
    /// the slots that it once left there cannot pass for new ones. A count of the moves would not
    /// do, since a move that fails or that a crash undoes leaves slots too.
    pub placement: u32,
    pub location: CellLocation,
}

/// Where a pending piece is that has been moved out of the journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spilled {
    /// The allocation, which other pieces may share. A piece without bytes needs none.
    pub allocation: Option<Allocation>,
    pub span: Span,
}
