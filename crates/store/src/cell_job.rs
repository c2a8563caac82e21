//! Copies one cell's dirty records from memory to their slots.
//!
//! **Problem.** The disk is written in whole pages, and slots are not aligned to pages. So writing
//! one slot also rewrites parts of its neighbours, which the journal may no longer hold. A new
//! record may also be too long for its slot, or have no slot at all.
//!
//! **Rule.** If the dirty records fit their slots, they are written *in place*. The pages that they
//! share with other slots are read first, unless the cache has those slots. Otherwise the cell
//! *moves*: it is written whole, in its smallest shape, to a new allocation. It also moves when one
//! of its [`Counters`] has run out, and at its first write after each start.
//!
//! **Invariants.** A slot is overwritten only with a record that is durable in the journal, so a
//! replay repairs a torn write. A neighbour's bytes are rewritten exactly as they were, and only
//! while [the double-write file](crate::double_write) has them too.

use std::io;
use std::ops::Range;

use smallvec::SmallVec;
use stonework_protocol::Revealed;

use crate::format::frame::{Entry, FrameMark};
use crate::format::saved_page::SavedPage;
use crate::format::{
    Allocation, Cell, CellIdentity, CellKey, CellLocation, CellShape, Contents, Counters,
    ExtentKey, FrameNumber, SecretHashes, Trim, set_bits,
};
use crate::io::{Buffer, PAGE_BYTES};
use crate::memory::ResidentCell;
use crate::state::State;

/// Dirty slots that are further apart than this are written by separate jobs.
const MAX_SPAN_BYTES: usize = 64 << 10;
/// A failed read is tried again this often, because the error may pass. After that the cell moves,
/// and the clean blocks that cannot be read are lost.
pub(crate) const MAX_FAILED_READS: u8 = 4;

/// The write-back of one cell, from its start until its write is synced or given up.
pub(crate) struct CellJob {
    /// The cell as the job found it.
    identity: CellIdentity,
    /// The pages to write in place, as bytes from the start of the cell. `None` if the cell moves.
    in_place: Option<Range<usize>>,
    /// The written blocks that the journal could not restore when the job began. It keeps the others
    /// until the job ends, even if they change meanwhile.
    neighbours: u32,
    /// The first frame that was not durable when the job began, and the frame before it.
    frame: FrameNumber,
    follows: FrameMark,
    /// The cell as the job will leave it. It is known once the write has been prepared.
    outcome: Option<Cell>,
    failed_reads: u8,
    /// The part of the cell's reservation that its new allocation fulfils.
    fulfilled_pages: u16,
}

/// A block's slot number, record and piece, as a moving cell's old allocation had them.
type CleanSlot = (u8, Revealed, Option<Box<[u8]>>);

impl CellJob {
    /// Marks the cell as busy, and decides whether it moves. Also returns the bytes of the cell's
    /// allocation that must be read before the write, if there are any.
    ///
    /// The cell must have a dirty record that is durable in the journal.
    pub fn start(
        state: &mut State,
        key: CellKey,
        failed_reads: u8,
    ) -> (Self, Option<(Allocation, Range<usize>)>) {
        state.memory.set_busy(key, true);
        let identity = state
            .table
            .identity(key)
            .expect("the table has each cell with a dirty record");
        let resident = state.memory.cell(key).expect("a busy cell is in memory");
        let written = identity.cell.counters.written();
        let shape = identity.cell.location.shape().unwrap_or_default();
        let ready = resident.durably_dirty(state.journal.durable_frames());
        debug_assert_ne!(ready, 0, "a job has a durable record to write");

        let stays = failed_reads < MAX_FAILED_READS
            && !state.table.must_move(key)
            && resident.dirty & identity.cell.counters.exhausted() == 0
            && fits_in_place(resident, shape, written, &mut state.secret_hashes);
        let in_place = stays.then(|| shape.pages_of(nearest_slots(resident, ready, shape)));
        let to_read = match &in_place {
            // The other slots in these pages must keep their bytes, which need no read only if all
            // of those slots are clean and cached.
            Some(pages) => {
                let (inside, overlapping) = shape.slots_in(pages);
                let neighbours = overlapping & written & !(ready & inside);
                let cached = resident.known(neighbours & !resident.dirty, true);
                (cached != neighbours).then(|| pages.clone())
            }
            // `prepare_move` finds slots by their offsets in the cell, so it reads from the start.
            None => {
                let clean = shape.blocks & written & !resident.dirty;
                (clean != 0).then(|| 0..shape.pages_of(clean).end)
            }
        };

        let allocation = identity.cell.location.allocation();
        if let Some(allocation) = allocation {
            state.allocator.lock(allocation);
        }
        let job = Self {
            identity,
            in_place,
            neighbours: written & !ready,
            frame: state.journal.durable_frames(),
            follows: state.journal.link().mark,
            outcome: None,
            failed_reads,
            fulfilled_pages: 0,
        };
        (job, allocation.zip(to_read))
    }

    pub fn key(&self) -> CellKey {
        self.identity.key
    }

    /// How often earlier jobs for this cell have failed to read it.
    pub fn failed_reads(&self) -> u8 {
        self.failed_reads
    }

    /// Whether the job has yet to prepare its write, so that its transfer in flight is a read.
    pub fn is_reading(&self) -> bool {
        self.outcome.is_none()
    }

    /// The allocation that the job writes to, once the write has been prepared.
    pub fn target(&self) -> Option<Allocation> {
        self.outcome?.location.allocation()
    }

    /// The size of the allocation that the cell is moving out of, or zero.
    pub fn leaving_bytes(&self) -> u64 {
        match self.identity.cell.location.allocation() {
            Some(allocation) if self.in_place.is_none() => allocation.bytes() as u64,
            _ => 0,
        }
    }

    /// Whether the cell is still the one that the job found. Its extent may have been removed
    /// since, and even been written again.
    pub fn is_current(&self, state: &State) -> bool {
        state
            .table
            .identity(self.key())
            .is_some_and(|now| now.has_not_moved_since(&self.identity))
    }

    /// The pages that must be saved before the write, each with its offset in the write.
    pub fn pages_to_save(&self) -> Vec<(SavedPage, usize)> {
        let CellIdentity { key, cell, .. } = self.identity;
        let pages = self.in_place.clone().unwrap_or_default();
        let shape = cell.location.shape().unwrap_or_default();
        let to_save = |start: usize| {
            let (_, overlapping) = shape.slots_in(&(start..start + PAGE_BYTES));
            let saved = SavedPage {
                key,
                placement: cell.placement,
                location: cell.location,
                page: (start / PAGE_BYTES) as u16,
                neighbours: overlapping & self.neighbours,
                frame: self.frame,
                follows: self.follows,
            };
            (saved.neighbours != 0).then_some((saved, start - pages.start))
        };
        pages
            .clone()
            .step_by(PAGE_BYTES)
            .filter_map(to_save)
            .collect()
    }

    /// Stands in for the read of a job in place that [needed none](CellJob::start). Returns the
    /// pages with the slots of the cached clean records, and with zeros elsewhere.
    ///
    /// A slot's bytes are determined by its contents and its cell's identity, so these are the same
    /// bytes that the disk holds.
    pub fn pages_from_cache(&self, state: &mut State) -> Buffer {
        let pages = self.in_place.clone().unwrap_or_default();
        let shape = self.identity.cell.location.shape().unwrap_or_default();
        let resident = state
            .memory
            .cell(self.key())
            .expect("a busy cell is in memory");

        let mut buffer = Buffer::zeroed(pages.len());
        let mut encoded = Vec::new();
        for (slot, entry) in resident.entries(shape.slots_in(&pages).1 & !resident.dirty) {
            let range = shape.range(slot);
            encoded.resize(range.len(), 0);
            self.identity.encode(
                slot,
                &entry.contents(),
                &mut state.secret_hashes,
                &mut encoded,
            );

            let start = range.start.max(pages.start);
            let end = range.end.min(pages.end);
            buffer[start - pages.start..end - pages.start]
                .copy_from_slice(&encoded[start - range.start..end - range.start]);
        }
        buffer
    }

    /// Chooses the records to write, and notes them in [`ResidentCell::writing`]. `old` has the
    /// bytes that [`CellJob::start`] asked for, or the cached ones. Returns `None` if the table
    /// alone can hold the cell.
    pub fn prepare_write(
        &mut self,
        state: &mut State,
        old: Option<Buffer>,
    ) -> io::Result<Option<CellWrite>> {
        debug_assert!(self.is_reading() && self.is_current(state));
        match self.in_place.clone() {
            Some(pages) => Ok(Some(self.prepare_in_place(state, pages, old))),
            None => self.prepare_move(state, &old.unwrap_or_default()),
        }
    }

    /// Takes the dirty records that are durable in the journal and whose slots lie in `pages`.
    fn prepare_in_place(
        &mut self,
        state: &mut State,
        pages: Range<usize>,
        old: Option<Buffer>,
    ) -> CellWrite {
        let identity = state
            .table
            .identity(self.key())
            .expect("the job is current");
        let shape = identity
            .cell
            .location
            .shape()
            .expect("only a cell with slots is written in place");
        let resident = state
            .memory
            .cell(identity.key)
            .expect("a busy cell is in memory");
        let (inside, _) = shape.slots_in(&pages);
        let ready = resident.durably_dirty(state.journal.durable_frames()) & inside;

        // Since the job began, a record may have changed to one for which the cell has to move. Such a
        // record stays dirty, and a later job takes it.
        let slots = resident
            .entries(ready & !identity.cell.counters.exhausted())
            .filter(|(_, entry)| {
                may_overwrite_slot(shape, &entry.contents(), &mut state.secret_hashes)
            })
            .fold(0, |slots, (slot, _)| slots | 1 << slot);

        state.memory.cell_mut(identity.key).start_writing(slots);
        self.outcome = Some(identity.cell);
        CellWrite {
            identity,
            pages,
            base: old,
        }
    }

    /// Builds the whole cell afresh in a new allocation, from its dirty records and its `old`
    /// bytes.
    ///
    /// The records need not be durable yet. Nothing is overwritten, and the entry that names the
    /// new allocation comes after them in the journal.
    fn prepare_move(&mut self, state: &mut State, old: &[u8]) -> io::Result<Option<CellWrite>> {
        let mut identity = state
            .table
            .identity(self.key())
            .expect("the job is current");
        let dirty = state.memory.cell_mut(identity.key).dirty;
        let clean = clean_slots(
            state,
            &identity,
            identity.cell.counters.written() & !dirty,
            old,
        );
        state.memory.cell_mut(identity.key).start_writing(dirty);

        let resident = state
            .memory
            .cell(identity.key)
            .expect("a busy cell is in memory");
        let clean = clean.iter().map(|(slot, record, piece)| {
            let piece = piece.as_deref();
            (*slot, Contents { record, piece })
        });
        let slots: SmallVec<[_; 32]> = resident
            .entries(dirty)
            .map(|(slot, entry)| (slot, entry.contents()))
            .chain(clean)
            .collect();

        identity.cell.placement = rand::random();
        identity.cell.counters = Counters::after_move(identity.cell.counters.written(), 0);
        if let Some(trim) = as_one_trim(&slots, &mut state.secret_hashes) {
            identity.cell.location = CellLocation::Trimmed(trim);
            self.outcome = Some(identity.cell);
            return Ok(None);
        }

        let old_shape = identity.cell.location.shape().unwrap_or_default();
        let written = identity.cell.counters.written();
        let has_lost_blocks = slots.len() < written.count_ones() as usize;

        // Lost blocks keep their slots, as they would in place, so that their repair needs no room.
        let shape = if has_lost_blocks
            && fits_in_place(resident, old_shape, written, &mut state.secret_hashes)
        {
            old_shape
        } else {
            CellShape::holding(&slots, old_shape, &mut state.secret_hashes)
        };
        let allocation = state.allocator.allocate(&state.disk, shape.pages())?;
        identity.cell.location = CellLocation::Slots {
            shape,
            index: allocation.index,
        };

        let write = |base| CellWrite {
            identity,
            pages: 0..allocation.bytes(),
            base,
        };
        let clean = &slots[dirty.count_ones() as usize..];
        let base = (!clean.is_empty())
            .then(|| write(None).encode(clean.iter().copied(), &mut state.secret_hashes));

        // The reservation stays until the job ends, and must not be counted beside the allocation.
        self.fulfilled_pages = resident.reservation.pages.min(allocation.pages);
        state.space.add_fulfilled(self.fulfilled_pages);
        self.outcome = Some(identity.cell);
        Ok(Some(write(base)))
    }

    /// Ends the job. If its write is durable, the journal is told. Otherwise the records stay
    /// dirty, and any new allocation is given back.
    pub fn finish(self, state: &mut State, is_durable: bool) {
        let key = self.key();
        state.space.remove_fulfilled(self.fulfilled_pages);

        let outcome = self
            .outcome
            .filter(|_| is_durable && self.is_current(state));
        if let Some(mut cell) = outcome {
            // Old slots move with their cell, where no start would suspect them.
            let source = self.identity.cell.location.allocation();
            if source.is_some_and(|source| state.stamps.is_old(source.pages)) {
                let summary = state.table.summary(key.extent);
                state.log(&Entry::Summary(ExtentKey(key.extent), summary), None);
            }

            // Records may have changed since the write was prepared, and their counters with them.
            let resident = state.memory.cell_mut(key);
            let blocks = resident.writing;
            let now = state.table.identity(key).expect("the job is current").cell;
            cell.counters = match self.in_place {
                Some(_) => now.counters,
                None => Counters::after_move(now.counters.written(), resident.dirty & !blocks),
            };
            state.log(&Entry::WrittenBack { key, cell, blocks }, None);
        }

        if let Some(allocation) = self.identity.cell.location.allocation() {
            state.allocator.unlock(allocation);
        }
        state.memory.set_busy(key, false);
        state.review_reservation(key);

        // No frame has named the new allocation, so it need not wait for one to become free.
        if self.in_place.is_none()
            && outcome.is_none()
            && let Some(unused) = self.target()
        {
            state.allocator.release_worthless(unused, 0);
        }
    }
}

/// A write of some pages of a cell, into which the dirty records have yet to be encoded. It borrows
/// nothing, so another thread can do the encoding.
pub(crate) struct CellWrite {
    /// The cell as the write leaves it.
    pub identity: CellIdentity,
    /// The pages to write, as bytes from the start of the cell.
    pub pages: Range<usize>,
    /// Those pages with the clean slots filled in, unless there are no clean slots.
    base: Option<Buffer>,
}

impl CellWrite {
    /// Returns the pages, with `slots` encoded into them.
    pub fn encode<'a>(
        self,
        slots: impl Iterator<Item = (u8, Contents<'a>)>,
        secret_hashes: &mut SecretHashes,
    ) -> Buffer {
        let Self {
            identity,
            pages,
            base,
        } = self;
        let shape = identity
            .cell
            .location
            .shape()
            .expect("only a cell with slots is written");
        let mut buffer = base.unwrap_or_else(|| Buffer::zeroed(pages.len()));
        assert_eq!(
            buffer.len(),
            pages.len(),
            "a longer write would reach other slots"
        );

        for (slot, contents) in slots {
            let range = shape.range(slot);
            let out = &mut buffer[range.start - pages.start..range.end - pages.start];
            identity.encode(slot, &contents, secret_hashes, out);
        }
        buffer
    }
}

/// Whether `contents` may be written in place. A trim never is, because the cell may be able to
/// shrink.
fn may_overwrite_slot(
    shape: CellShape,
    contents: &Contents,
    secret_hashes: &mut SecretHashes,
) -> bool {
    !contents.record.version.is_empty() && shape.fits(contents, secret_hashes)
}

/// Whether all dirty records fit their slots, and the cell has no reason to shrink.
fn fits_in_place(
    resident: &ResidentCell,
    shape: CellShape,
    written: u32,
    secret_hashes: &mut SecretHashes,
) -> bool {
    let dirty: SmallVec<[_; 32]> = resident
        .entries(resident.dirty)
        .map(|(slot, entry)| (slot, entry.contents()))
        .collect();
    let all_fit = resident.dirty & !shape.blocks == 0
        && dirty
            .iter()
            .all(|(_, contents)| may_overwrite_slot(shape, contents, secret_hashes));

    // A cell that is overwritten entirely moves if it then takes less space.
    all_fit
        && (resident.dirty != written
            || CellShape::holding(&dirty, shape, secret_hashes).pages() >= shape.pages())
}

/// All of the `ready` slots if they lie close together. Otherwise the oldest of them, with the
/// ready slots that adjoin it without a gap.
fn nearest_slots(resident: &ResidentCell, ready: u32, shape: CellShape) -> u32 {
    if shape.pages_of(ready).len() <= MAX_SPAN_BYTES {
        return ready;
    }

    let oldest = resident
        .oldest()
        .map(|(_, slot)| 1 << slot)
        .filter(|oldest| oldest & ready != 0);
    let mut slots = oldest.unwrap_or(1 << ready.trailing_zeros());
    loop {
        let wider = (slots | slots << 1 | slots >> 1) & ready;
        if wider == slots {
            return slots;
        }
        slots = wider;
    }
}

/// Decodes `slots`, none of which is dirty, from the cell's `old` bytes or from its trim. A block
/// that fails its check is reported as lost, unless the cache has it.
fn clean_slots(
    state: &mut State,
    identity: &CellIdentity,
    slots: u32,
    old: &[u8],
) -> Vec<CleanSlot> {
    let cached = |slot: u8| {
        let resident = state.memory.cell(identity.key)?;
        let (_, entry) = resident.entries(resident.known(1 << slot, true)).next()?;
        let Contents { record, piece } = entry.contents();
        Some((slot, *record, piece.map(Box::from)))
    };
    let mut on_disk = |slot: u8| match identity.cell.location {
        CellLocation::Trimmed(trim) if trim.blocks >> slot & 1 == 1 => Some((
            slot,
            trim.record(&mut state.secret_hashes),
            trim.is_held.then(Box::default),
        )),
        CellLocation::Slots { shape, .. } if shape.blocks >> slot & 1 == 1 => {
            let (record, piece) =
                identity.decode(slot, old.get(shape.range(slot))?, &mut state.secret_hashes)?;
            Some((slot, record, piece.map(|piece| piece.to_piece())))
        }
        _ => None,
    };
    let contents = |slot| on_disk(slot).or_else(|| cached(slot));
    let clean: Vec<_> = set_bits(slots).filter_map(contents).collect();

    let lost = clean
        .iter()
        .fold(slots, |lost, (slot, ..)| lost & !(1 << slot));
    state.lose(identity.key, lost);
    clean
}

/// The trim that all of `slots` have, if they have the same one.
fn as_one_trim(slots: &[(u8, Contents)], secret_hashes: &mut SecretHashes) -> Option<Trim> {
    let (_, first) = slots.first()?;
    let trim = Trim {
        blocks: slots.iter().fold(0, |blocks, (slot, _)| blocks | 1 << slot),
        rank: first.record.version.rank,
        secret: first.record.secret,
        is_held: first.piece.is_some(),
    };

    let record = trim.record(secret_hashes);
    let piece = trim.is_held.then_some(&[][..]);
    slots
        .iter()
        .all(|(_, contents)| *contents.record == record && contents.piece == piece)
        .then_some(trim)
}
