//! A page of the index: the records of 64 neighbouring blocks.

use std::sync::atomic::{AtomicU64, Ordering};

use stonework_map::{BlockId, ExtentId, MAX_BLOCKS_IN_EXTENT};
use stonework_protocol::{Opened, Version};

use super::Place;
use super::coder::Coder;

pub(crate) const PAGE_BLOCKS: usize = 64;
pub(crate) const PAGES_IN_EXTENT: usize = MAX_BLOCKS_IN_EXTENT / PAGE_BLOCKS;

const CHECKED: &str = "a page is checked when it is made";

// The first byte of a slot.
const LOST: u8 = 1;
const SET: u8 = 2;
const SWEPT: u8 = 4;
const HELD: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

    /// The extent's pages that have their bit in `mask`.
    pub fn among(extent: ExtentId, mask: u16) -> impl Iterator<Item = Self> {
        bits(mask.into()).map(move |number| Self { extent, number: number as u8 })
    }

    pub fn bit(self) -> u16 {
        1 << self.number
    }

    pub fn block(self, slot: usize) -> BlockId {
        self.extent.block((usize::from(self.number) * PAGE_BLOCKS + slot) as u16)
    }
}

fn bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(bit)
    })
}

#[derive(Clone, Default)]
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

#[derive(Clone)]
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

impl Slot {
    fn put(&self, coder: &mut Coder, out: &mut Vec<u8>) {
        let set = self.lock != LockState::Stored || self.committed != Opened::UNWRITTEN;
        let flags = [(self.lost, LOST), (set, SET), (self.swept.is_some(), SWEPT), (self.held, HELD)];
        out.push(flags.iter().map(|&(is, flag)| u8::from(is) * flag).sum());
        if set {
            coder.put_opened(out, &self.committed, self.lock != LockState::Stored);
        }
        if let Some(swept) = &self.swept {
            coder.put_version(out, swept);
        }
        if self.held {
            coder.put_place(out, self.piece.place);
        }
    }

    /// Becomes the next slot of `input`.
    #[inline]
    fn take(&mut self, coder: &mut Coder, input: &mut &[u8]) -> Option<()> {
        let flags = *input.split_off_first()?;
        (self.lost, self.held) = (flags & LOST != 0, flags & HELD != 0);
        let derived;
        (self.committed, derived) =
            if flags & SET != 0 { coder.take_opened(input)? } else { (Opened::UNWRITTEN, false) };
        self.lock = if derived { LockState::ToDerive } else { LockState::Stored };
        self.swept = if flags & SWEPT != 0 { Some(Box::new(coder.take_version(input)?)) } else { None };
        self.piece.place = if self.held { coder.take_place(input)? } else { Place::default() };
        Some(())
    }
}

/// Passes over the next slot of `input`, several times quicker than taking it. Returns its flags and its piece's place.
#[inline(always)]
fn skip_slot(coder: &mut Coder, input: &mut &[u8]) -> Option<(u8, Place)> {
    let flags = *input.split_off_first()?;
    if flags & SET != 0 {
        coder.skip_version(input)?;
    }
    if flags & SWEPT != 0 {
        coder.skip_version(input)?;
    }
    Some((flags, if flags & HELD != 0 { coder.take_place(input)? } else { Place::default() }))
}

/// Where the reading of some page's packed slots has come to, so that the blocks of a run cost one scan together.
#[derive(Default)]
pub(crate) struct Cursor {
    edition: u64,
    taken: Taken,
    /// Just before the slot that it last skipped to. A request goes through its run several times.
    mark: Taken,
    last: Slot,
}

#[derive(Clone, Default)]
struct Taken {
    slots: usize,
    bytes: usize,
    coder: Coder,
}

impl Cursor {
    fn seek(&mut self, page: &Page, at: usize) -> &mut Slot {
        if self.edition != page.edition || at < self.mark.slots {
            (self.edition, self.taken, self.mark) = (page.edition, Taken::default(), Taken::default());
        } else if at + 1 < self.taken.slots {
            self.taken = self.mark.clone();
        }
        let Taken { slots, bytes, coder } = &mut self.taken;
        let mut input = &page.packed[*bytes..];
        if *slots <= at {
            (*slots..at).for_each(|_| _ = skip_slot(coder, &mut input).expect(CHECKED));
            if *slots < at {
                self.mark = Taken { slots: at, bytes: page.packed.len() - input.len(), coder: coder.clone() };
            }
            self.last.take(coder, &mut input).expect(CHECKED);
            (*slots, *bytes) = (at + 1, page.packed.len() - input.len());
        }
        &mut self.last
    }
}

fn next_edition() -> u64 {
    static EDITIONS: AtomicU64 = AtomicU64::new(1);
    EDITIONS.fetch_add(1, Ordering::Relaxed)
}

/// A page stays in memory as it is on disk, at a third of the size of its slots. Only a slot that has changed, or has a
/// cached piece, is opened.
///
/// Packed, each slot is a byte of flags and then only what differs from its neighbour. A block of a run takes 39 bytes,
/// and one that was written alone and has since been collected about 61:
///
/// ```text
/// | flags | version's flags | stamp's step | secret | digest | "comes next" | piece's checksum |
///     1            1             ~6            16       32          1               4
/// ```
pub(crate) struct Page {
    open: Vec<Slot>,
    /// A bit for each slot that is open, and for each that differs from its packed form.
    opened: u64,
    changed: u64,
    /// Where in `open` each open slot is.
    positions: [u8; PAGE_BLOCKS],
    packed: Box<[u8]>,
    /// Tells these packed bytes from all others.
    edition: u64,
}

impl Page {
    fn new(packed: Box<[u8]>) -> Self {
        Self { open: Vec::new(), opened: 0, changed: 0, positions: [0; PAGE_BLOCKS], packed, edition: next_edition() }
    }

    pub fn unwritten() -> Self {
        Self::new([0; PAGE_BLOCKS].into())
    }

    pub fn lost() -> Self {
        Self::new([LOST; PAGE_BLOCKS].into())
    }

    /// Also says which slots are lost, with a bit for each.
    pub fn decode(bytes: &[u8]) -> Option<(Self, u64)> {
        let (mut coder, mut input, mut lost) = (Coder::default(), bytes, 0);
        for at in 0..PAGE_BLOCKS {
            lost |= u64::from(skip_slot(&mut coder, &mut input)?.0 & LOST != 0) << at;
        }
        input.is_empty().then(|| (Self::new(bytes.into()), lost))
    }

    /// Without its cached pieces.
    pub fn memory_bytes(&self) -> usize {
        self.packed.len() + self.open.capacity() * size_of::<Slot>()
    }

    pub fn open_slots(&self) -> impl Iterator<Item = &Slot> {
        self.open.iter()
    }

    #[inline]
    pub fn open_slot(&self, at: usize) -> Option<&Slot> {
        (self.opened >> at & 1 == 1).then(|| &self.open[usize::from(self.positions[at])])
    }

    /// Where a look at a slot that is not open begins.
    pub fn packed_start(&self) -> &[u8] {
        &self.packed[..self.packed.len().min(512)]
    }

    /// The slot, to look at. What is done to it may not last.
    #[inline]
    pub fn peek<'a>(&'a mut self, at: usize, cursor: &'a mut Cursor) -> &'a mut Slot {
        if self.opened >> at & 1 == 1 { &mut self.open[usize::from(self.positions[at])] } else { cursor.seek(self, at) }
    }

    /// Every slot that is not blank, and perhaps others. A crowded page is not worth unpacking to find out.
    pub fn occupied(&self) -> impl Iterator<Item = usize> + use<> {
        if self.packed.len() > 32 * PAGE_BLOCKS {
            return bits(u64::MAX);
        }
        let (mut slot, mut coder, mut input, mut set) = (Slot::default(), Coder::default(), &*self.packed, self.opened);
        for at in 0..PAGE_BLOCKS {
            if let Some(rest) = input.strip_prefix(&[0]) {
                input = rest;
            } else {
                slot.take(&mut coder, &mut input).expect("a page is checked when it is made");
                set |= 1 << at;
            }
        }
        bits(set)
    }

    /// Every slot's place, in order.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        let (mut coder, mut input) = (Coder::default(), &self.packed[..]);
        (0..PAGE_BLOCKS).map(move |at| {
            let (_, packed) = skip_slot(&mut coder, &mut input).expect(CHECKED);
            if self.changed >> at & 1 == 1 { self.open[usize::from(self.positions[at])].piece.place } else { packed }
        })
    }

    /// Makes what is done to the slot last until it is closed, and with `changing` for good.
    #[inline]
    pub fn open(&mut self, at: usize, changing: bool, cursor: &mut Cursor) {
        self.changed |= u64::from(changing) << at;
        if self.opened >> at & 1 == 1 {
            return;
        }
        let count = self.open.len();
        if count == self.open.capacity() {
            self.open.reserve_exact((3 * count).clamp(1, PAGE_BLOCKS - count));
        }
        let slot = cursor.seek(self, at).clone();
        self.open.push(slot);
        self.positions[at] = count as u8;
        self.opened |= 1 << at;
    }

    /// Closes every slot that has no bit in `kept`, and hands over its piece.
    pub fn close(&mut self, kept: u64, scratch: &mut Vec<u8>, mut dropped: impl FnMut(&Piece)) {
        let closing = self.opened & !kept;
        if closing == 0 {
            return;
        }
        if closing & self.changed != 0 {
            self.pack(scratch);
        }
        bits(closing).for_each(|at| dropped(&self.open[usize::from(self.positions[at])].piece));
        self.opened &= kept;
        let mut open = Vec::with_capacity(self.opened.count_ones() as usize);
        for at in bits(self.opened) {
            let position = std::mem::replace(&mut self.positions[at], open.len() as u8);
            open.push(std::mem::take(&mut self.open[usize::from(position)]));
        }
        self.open = open;
    }

    /// The page as it goes to the disk.
    pub fn pack(&mut self, scratch: &mut Vec<u8>) -> &[u8] {
        if self.changed != 0 {
            scratch.clear();
            self.repack(scratch);
            (self.packed, self.edition, self.changed) = (scratch[..].into(), next_edition(), 0);
        }
        &self.packed
    }

    /// Codes the changed slots, and those after each until the old bytes mean again what they meant. The rest is copied.
    fn repack(&self, out: &mut Vec<u8>) {
        let (mut old, mut input, mut slot, mut at) = (Coder::default(), &self.packed[..], Slot::default(), 0);
        while let Some(first) = bits(self.changed & u64::MAX.checked_shl(at as u32).unwrap_or(0)).next() {
            let unchanged = input;
            (at..first).for_each(|_| _ = skip_slot(&mut old, &mut input).expect(CHECKED));
            out.extend_from_slice(&unchanged[..unchanged.len() - input.len()]);
            let mut new = old.clone();
            at = first;
            while at == first || at < PAGE_BLOCKS && new != old {
                if self.changed >> at & 1 == 1 {
                    skip_slot(&mut old, &mut input).expect(CHECKED);
                    self.open[usize::from(self.positions[at])].put(&mut new, out);
                } else {
                    slot.take(&mut old, &mut input).expect(CHECKED);
                    slot.put(&mut new, out);
                }
                at += 1;
            }
        }
        out.extend_from_slice(input);
    }
}
