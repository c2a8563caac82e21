//! A page of the index: the records of 64 neighbouring blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{BlockId, ExtentId, MAX_BLOCKS_IN_EXTENT};
use stonework_protocol::{Opened, Version};

use super::Place;
use super::coder::Coder;

pub(crate) const PAGE_BLOCKS: usize = 64;
pub(crate) const PAGES_IN_EXTENT: usize = MAX_BLOCKS_IN_EXTENT / PAGE_BLOCKS;

// The first byte of a slot.
const LOST: u8 = 1;
const SET: u8 = 2;
const SWEPT: u8 = 4;
const HELD: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct PageKey {
    pub extent: ExtentId,
    pub number: u8,
}

impl PageKey {
    /// A block's page, and its slot there.
    pub fn of(block: BlockId) -> (Self, usize) {
        let index = usize::from(block.index);
        (Self { extent: block.extent, number: (index / PAGE_BLOCKS) as u8 }, index % PAGE_BLOCKS)
    }

    pub fn block(self, slot: usize) -> BlockId {
        self.extent.block((usize::from(self.number) * PAGE_BLOCKS + slot) as u16)
    }
}

#[derive(Default)]
pub(crate) struct Piece {
    pub place: Place,
    pub cached: Option<Box<[u8]>>,
}

/// A lock is rarely stored, since it is the hash of the secret, and is not computed until somebody asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LockState {
    ToDerive,
    Derived,
    Stored,
}

pub(crate) struct Slot {
    pub committed: Opened,
    pub lock: LockState,
    pub swept: Option<Box<Version>>,
    pub lost: bool,
    pub held: bool,
    /// The default unless `held`.
    pub piece: Piece,
}

impl Default for Slot {
    fn default() -> Self {
        let (committed, lock) = (Opened::UNWRITTEN, LockState::Stored);
        Self { committed, lock, swept: None, lost: false, held: false, piece: Piece::default() }
    }
}

/// On disk each slot is a byte of flags and then only what differs from its neighbour. A block that was written alone
/// and has since been packed takes about 61 bytes:
///
/// ```text
/// | flags | version's flags | stamp's step | secret | digest | "comes next" | piece's checksum |
///     1            1             ~6            16       32          1               4
/// ```
pub(crate) struct Page {
    pub slots: Box<[Slot]>,
}

impl Page {
    pub fn unwritten() -> Self {
        Self { slots: (0..PAGE_BLOCKS).map(|_| Slot::default()).collect() }
    }

    pub fn lost() -> Self {
        Self { slots: (0..PAGE_BLOCKS).map(|_| Slot { lost: true, ..Slot::default() }).collect() }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut coder = Coder::default();
        for slot in &self.slots {
            let set = slot.lock != LockState::Stored || slot.committed != Opened::UNWRITTEN;
            let flags = [(slot.lost, LOST), (set, SET), (slot.swept.is_some(), SWEPT), (slot.held, HELD)];
            out.push(flags.iter().map(|&(is, flag)| u8::from(is) * flag).sum());
            if set {
                coder.put_opened(out, &slot.committed, slot.lock != LockState::Stored);
            }
            if let Some(swept) = &slot.swept {
                coder.put_version(out, swept);
            }
            if slot.held {
                coder.put_place(out, slot.piece.place);
            }
        }
    }

    pub fn decode(mut input: &[u8]) -> Option<Self> {
        let (mut page, mut coder, input) = (Self::unwritten(), Coder::default(), &mut input);
        for slot in &mut page.slots {
            let flags = *input.split_off_first()?;
            (slot.lost, slot.held) = (flags & LOST != 0, flags & HELD != 0);
            if flags & SET != 0 {
                let (committed, derived) = coder.take_opened(input)?;
                slot.committed = committed;
                slot.lock = if derived { LockState::ToDerive } else { LockState::Stored };
            }
            if flags & SWEPT != 0 {
                slot.swept = Some(Box::new(coder.take_version(input)?));
            }
            if slot.held {
                slot.piece.place = coder.take_place(input)?;
            }
        }
        input.is_empty().then_some(page)
    }
}
