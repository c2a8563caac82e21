//! Writing, reading and freeing parts.
//!
//! A part is written to a free slot while the journal [announces](crate::arrivals) it, and is held once both
//! are durable. So a crash never leaves a held part torn.

use std::cell::{Cell, RefCell};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, join_all, ready};
use stonework_map::{
    BLOCK_BYTES, Digest, GroupId, MAX_PART_ROWS, Parts, Rows, SLOT_BYTES, SegmentId, VolumeId,
};
use stonework_mutant::mutant;
use stonework_seal::PartImage;
use stonework_storage::{Damage, Full, Pending, Piece, Unreadable};
use stonework_task::Signal;

use crate::arrivals::Arrived;
use crate::contents::{Contents, StoredPiece};
use crate::io::{
    Buffer, Disk, Durability, Lane, PAGE_BYTES, REREADS, is_out_of_space, read_at_start,
};
use crate::journal::{Journal, PieceRecord, Record};
use crate::readers::Readers;
use crate::rows::PROBES;
use crate::scrub::Findings;
use crate::slots::{Allocator, PartName, ProofCache, ProofPage, Slot, SlotFiles};
use crate::space::Space;

/// A read that needs the proof page takes it in the same operation as its leaves, unless more than
/// this many unwanted leaves lie between.
const MAX_SKIPPED_ROWS: u8 = 4;

/// The leaves of so many parts are checksummed on another thread, since they would hold the loop up for 50 µs or more.
const MIN_PARTS_ASIDE: usize = 8;

/// The runs of a guest's column of 1 MiB at 4+2, if no two of its slots adjoin.
const MAX_SELF_SYNCING_RUNS: usize = 4;

/// Why the bytes of a slot are of no use.
enum Failure {
    NoSuchRow,
    Checksum,
    Device,
}

pub(crate) struct PartStore {
    disk: Rc<Disk>,
    files: SlotFiles,
    journal: Rc<Journal>,
    contents: Rc<RefCell<Contents>>,
    space: Rc<Space>,
    findings: Rc<Findings>,
    cache: RefCell<ProofCache>,
    readers: Readers,
    /// The pieces of which parts are arriving. Their `held` is not kept up.
    arriving: RefCell<BTreeMap<SegmentId, Piece>>,
    /// The parts that are held or arriving, where there are any.
    counts: RefCell<BTreeMap<(VolumeId, GroupId), u64>>,
    /// How many pieces are being written to their slots, or synced.
    writers: Cell<usize>,
    /// Counts the syncs of the slots that have begun, and those that have ended.
    syncs: Cell<(u64, u64)>,
    synced: Signal,
    is_unreadable: Cell<bool>,
}

/// Marks the slots of all pieces as used, and returns the parts that have no right to theirs.
///
/// If the record that freed a slot has rotted, two pieces may name it. Its footer says whose it is.
/// A file that has been cut short has lost the slots beyond its end.
pub(crate) fn claim_slots(
    contents: &Contents,
    files: &SlotFiles,
    allocator: &mut Allocator,
) -> io::Result<Vec<(SegmentId, u8)>> {
    let extent = files.extent()?;
    let is_on_disk = |slot| u64::from(slot) < extent;
    let mut disputed = BTreeSet::new();
    for (_, piece) in contents.pieces().iter() {
        let slots = piece.placed().map(|(_, slot)| slot);
        disputed.extend(slots.filter(|&slot| !is_on_disk(slot) || !allocator.claim(slot)));
    }
    if disputed.is_empty() {
        return Ok(Vec::new());
    }

    let (mut losers, mut unowned) = (Vec::new(), disputed.clone());
    for (segment, piece) in contents.pieces().iter() {
        for (part, slot) in piece.placed().filter(|(_, slot)| disputed.contains(slot)) {
            let mut bytes = Buffer::zeroed(SLOT_BYTES as usize);
            if is_on_disk(slot) {
                let (file, offset) = files.place_of(slot);
                read_at_start(&*file, &mut bytes, offset)?;
            }
            if ProofPage::parse(&bytes[..PAGE_BYTES], name_of(segment, &piece, part)).is_some() {
                unowned.remove(&slot);
            } else {
                losers.push((segment, part));
            }
        }
    }
    unowned
        .into_iter()
        .filter(|&slot| is_on_disk(slot))
        .for_each(|slot| allocator.release(slot));
    Ok(losers)
}

fn name_of(segment: SegmentId, piece: &StoredPiece, part: u8) -> PartName {
    PartName {
        segment,
        descriptor: piece.descriptor,
        column: piece.column,
        part,
    }
}

impl PartStore {
    pub fn new(
        (disk, files): (Rc<Disk>, SlotFiles),
        (journal, contents): (Rc<Journal>, Rc<RefCell<Contents>>),
        space: Rc<Space>,
        findings: Rc<Findings>,
        cache_bytes: u64,
    ) -> Self {
        let mut counts = BTreeMap::new();
        for (id, piece) in contents.borrow().pieces().iter() {
            *counts.entry((id.volume, id.group)).or_default() += piece.parts.len() as u64;
        }
        Self {
            disk,
            files,
            journal,
            contents,
            space,
            findings,
            cache: ProofCache::new(cache_bytes).into(),
            readers: Readers::default(),
            arriving: RefCell::default(),
            counts: counts.into(),
            writers: Cell::default(),
            syncs: Cell::default(),
            synced: Signal::default(),
            is_unreadable: Cell::default(),
        }
    }

    pub fn piece(&self, segment: SegmentId) -> Option<Piece> {
        let contents = self.contents.borrow();
        self.merge(segment, contents.pieces().get(segment))
    }

    pub fn pieces(&self, from: SegmentId, limit: usize) -> Vec<(SegmentId, Piece)> {
        let contents = self.contents.borrow();
        let recorded = contents.pieces().from(Bound::Included(from)).take(limit);
        let mut pieces: Vec<_> = recorded
            .filter_map(|(id, piece)| Some((id, self.merge(id, Some(piece))?)))
            .collect();

        let arriving = self.arriving.borrow();
        let unrecorded = arriving
            .range(from..)
            .filter(|(id, _)| contents.pieces().get(**id).is_none());
        pieces.extend(unrecorded.take(limit).map(|(&id, &piece)| (id, piece)));
        pieces.sort_by_key(|&(id, _)| id);
        pieces.truncate(limit);
        pieces
    }

    /// What the journal says of a piece, together with what is arriving.
    fn merge(&self, segment: SegmentId, recorded: Option<StoredPiece>) -> Option<Piece> {
        let arriving = self.arriving.borrow().get(&segment).copied();
        let Some(recorded) = recorded else {
            return arriving;
        };
        let arriving = arriving.map(|piece| piece.arriving).unwrap_or_default();
        Some(Piece {
            descriptor: recorded.descriptor,
            column: recorded.column,
            held: recorded.parts.without(arriving),
            arriving,
        })
    }

    pub fn count(&self, volume: VolumeId, group: GroupId) -> u64 {
        self.counts
            .borrow()
            .get(&(volume, group))
            .copied()
            .unwrap_or(0)
    }

    fn uncount(&self, segment: SegmentId, parts: usize) {
        if let Entry::Occupied(mut count) = self
            .counts
            .borrow_mut()
            .entry((segment.volume, segment.group))
        {
            *count.get_mut() -= parts as u64;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Marks the parts as arriving. The caller runs the future to its end.
    pub fn write(
        self: &Rc<Self>,
        lane: Lane,
        segment: SegmentId,
        (descriptor, column): (Digest, u8),
        mut images: Vec<(u8, PartImage)>,
    ) -> impl Future<Output = Result<(), Full>> + use<> {
        images.sort_by_key(|&(part, _)| part);
        let parts: Parts = images.iter().map(|&(part, _)| part).collect();
        let (held, arriving) = Default::default();
        let fresh = Piece {
            descriptor,
            column,
            held,
            arriving,
        };
        let old = self.piece(segment).unwrap_or(fresh);
        assert_eq!((old.descriptor, old.column), (descriptor, column));
        assert!(
            !parts.is_empty() && parts.without(old.held.union(old.arriving)).len() == images.len()
        );

        let arriving = old.arriving.union(parts);
        self.arriving
            .borrow_mut()
            .insert(segment, Piece { arriving, ..fresh });
        *self
            .counts
            .borrow_mut()
            .entry((segment.volume, segment.group))
            .or_default() += images.len() as u64;

        let store = self.clone();
        async move {
            let name = PartName {
                segment,
                descriptor,
                column,
                part: 0,
            };
            let result = store.store(lane, name, images).await;
            if result.is_err() {
                store.uncount(segment, parts.len());
            }

            let mut arriving = store.arriving.borrow_mut();
            let piece = arriving.get_mut(&segment).expect("the parts are arriving");
            piece.arriving = piece.arriving.without(parts);
            if piece.arriving.is_empty() {
                arriving.remove(&segment);
            }
            result
        }
    }

    /// `name` is that of any of the parts.
    async fn store(
        &self,
        lane: Lane,
        name: PartName,
        images: Vec<(u8, PartImage)>,
    ) -> Result<(), Full> {
        let slots = self.space.take(images.len()).await.ok_or(Full)?;
        let placed: Vec<_> = images
            .iter()
            .map(|&(part, _)| part)
            .zip(slots.iter().copied())
            .collect();
        let announcement = PieceRecord::new(name, &placed);
        let (parts, record) = (announcement.parts, Record::Arriving(announcement));
        let at = self.journal.append(&record, &[]);
        self.contents.borrow_mut().apply(at, record);
        let announced = self.journal.end();

        self.writers.update(|count| count + 1);
        let written = self.write_slots(lane, name, images, &slots).await;
        self.writers.update(|count| count - 1);
        match written {
            Ok(()) => {}
            Err(error) if is_out_of_space(&error) => {
                self.contents.borrow_mut().arrivals.end(name.segment, parts);
                self.space.release(slots.into_iter());
                return Err(Full);
            }
            Err(error) => self.disk.fail(format!("a write: {error}")).await,
        }

        if !mutant!(holds_unannounced_parts) {
            self.journal.until_durable(announced).await;
        }
        self.add(name, placed);
        Ok(())
    }

    /// Adds parts to their piece whose slots and announcement are durable.
    fn add(&self, name: PartName, mut placed: Vec<(u8, Slot)>) {
        let mut contents = self.contents.borrow_mut();
        let earlier = contents.pieces().get(name.segment);
        placed.extend(earlier.iter().flat_map(StoredPiece::placed));
        placed.sort_unstable();
        let record = Record::Piece(PieceRecord::new(name, &placed));
        contents.apply(self.journal.append_in_passing(&record), record);
    }

    /// Holds the parts that a start has found to have arrived.
    pub fn adopt(&self, (name, placed): Arrived) {
        let mut counts = self.counts.borrow_mut();
        *counts
            .entry((name.segment.volume, name.segment.group))
            .or_default() += placed.len() as u64;
        self.add(name, placed);
    }

    /// Makes the parts durable in their slots, with one operation for each run that they fill without a gap.
    ///
    /// A sync costs two more turns, a thread's wake-up and the wait for the sync before it. That pays only if many
    /// writes share it. So a lone write syncs itself, and so do a few that a guest waits for.
    async fn write_slots(
        &self,
        lane: Lane,
        name: PartName,
        images: Vec<(u8, PartImage)>,
        slots: &[Slot],
    ) -> io::Result<()> {
        let is_long = images.len() >= MIN_PARTS_ASIDE;
        let checksum = move || {
            let pages = Vec::from_iter(images.iter().map(|(_, image)| ProofPage::of(image)));
            Ok((images, pages))
        };
        let (images, pages) = match is_long {
            true => self.disk.run(checksum).await?,
            false => checksum()?,
        };

        let mut proof_pages = Buffer::zeroed(images.len() * PAGE_BYTES);
        let rooms = proof_pages.as_chunks_mut().0.iter_mut().zip(slots);
        for ((&(part, _), page), (room, &slot)) in images.iter().zip(pages).zip(rooms) {
            page.encode(PartName { part, ..name }, room);
            self.cache.borrow_mut().insert(slot, page);
        }

        let mut proof_pages = proof_pages.into_bytes();
        let mut runs: Vec<(Slot, Vec<Bytes>)> = Vec::new();
        let mut last_whole = None;
        for ((_, PartImage { leaves, .. }), &slot) in images.into_iter().zip(slots) {
            let follows = last_whole.is_some_and(|last| self.files.adjoin(last, slot));
            last_whole = (leaves.len() == MAX_PART_ROWS * BLOCK_BYTES).then_some(slot);
            let pieces = [proof_pages.split_to(PAGE_BYTES), leaves];
            match runs.last_mut().filter(|_| follows) {
                Some((_, run)) => run.extend(pieces),
                None => runs.push((slot, pieces.into())),
            }
        }

        let durability = match (runs.len(), self.writers.get()) {
            (1, 1) => Durability::OnWrite,
            (..=MAX_SELF_SYNCING_RUNS, _) if lane == Lane::GuestBulk => Durability::OnWrite,
            _ => Durability::OnSync,
        };
        let writes = join_all(runs.into_iter().map(|(slot, pieces)| {
            let place = self.files.place_for(durability, slot);
            self.disk.write_pieces(lane, place, pieces)
        }));
        writes.await.into_iter().collect::<io::Result<()>>()?;
        if durability == Durability::OnSync {
            self.sync_slots().await;
        }
        Ok(())
    }

    /// Ends after a sync that began after this call. Writes that end together share one.
    async fn sync_slots(&self) {
        let (begun, _) = self.syncs.get();
        self.synced.until(|| self.syncs.get().1 >= begun).await;
        if self.syncs.get().0 > begun {
            return self.synced.until(|| self.syncs.get().1 > begun).await;
        }

        self.syncs.set((begun + 1, begun));
        let files = self.files.clone();
        if let Err(error) = self.disk.run(move || files.sync()).await {
            self.disk.fail(format!("a sync: {error}")).await
        }
        self.syncs.set((begun + 1, begun + 1));
        self.synced.notify();
    }

    /// Notes that these, in order, are all the parts of the piece to which `name` belongs.
    pub fn record(&self, name: PartName, placed: &[(u8, Slot)]) {
        let record = Record::Piece(PieceRecord::new(name, placed));
        let at = self.journal.append(&record, &[]);
        self.contents.borrow_mut().apply(at, record);
    }

    pub fn free(&self, segment: SegmentId, parts: Parts) {
        let slots = self.forget(segment, parts);
        slots
            .iter()
            .for_each(|&slot| self.cache.borrow_mut().remove(slot));
        self.space.release(slots.into_iter());
    }

    /// Takes those of the parts that are held out of the table, and returns their slots.
    pub fn forget(&self, segment: SegmentId, parts: Parts) -> Vec<Slot> {
        let contents = self.contents.borrow();
        let Some(piece) = contents.pieces().get(segment) else {
            return Vec::new();
        };
        let parts = parts.without(self.arriving_of(segment));
        let (gone, kept): (Vec<_>, Vec<_>) =
            piece.placed().partition(|&(part, _)| parts.contains(part));
        let name = name_of(segment, &piece, 0);
        drop(contents);

        if !gone.is_empty() {
            self.record(name, &kept);
            self.uncount(segment, gone.len());
        }
        gone.into_iter().map(|(_, slot)| slot).collect()
    }

    fn arriving_of(&self, segment: SegmentId) -> Parts {
        self.arriving
            .borrow()
            .get(&segment)
            .map(|piece| piece.arriving)
            .unwrap_or_default()
    }

    fn locate(&self, segment: SegmentId, part: u8) -> Option<(PartName, Slot)> {
        let contents = self.contents.borrow();
        let piece = contents.pieces().get(segment)?;
        let slot = piece
            .slot_of(part)
            .filter(|_| !self.arriving_of(segment).contains(part))?;
        Some((name_of(segment, &piece, part), slot))
    }

    /// Reads some rows for a guest, or the whole slot from the disk for a rebuild or a scrub. A part
    /// that is found damaged is freed.
    pub fn read(
        self: &Rc<Self>,
        segment: SegmentId,
        part: u8,
        rows: Option<Rows>,
    ) -> Pending<Result<PartImage, Unreadable>> {
        let Some(wanted) = rows else {
            return self.read_in(Lane::Bulk, segment, part, rows);
        };
        let (lane, reading) = (self.readers).begin(segment.volume, wanted.len() * BLOCK_BYTES);
        if !self.readers.is_streaming(segment.volume) {
            self.disk.note_quiet_read();
        }
        let read = self.read_in(lane, segment, part, rows);
        read.inspect(move |_| drop(reading)).boxed_local()
    }

    pub fn tick(&self, elapsed: Duration) {
        self.readers.tick(elapsed);
    }

    /// Like [`Self::read`]. Only a guest's read leaves its proof page in the cache.
    pub fn read_in(
        self: &Rc<Self>,
        lane: Lane,
        segment: SegmentId,
        part: u8,
        rows: Option<Rows>,
    ) -> Pending<Result<PartImage, Unreadable>> {
        let Some((name, slot)) = self.locate(segment, part) else {
            return ready(Err(Unreadable::Absent)).boxed_local();
        };
        let cached = rows.and_then(|_| self.cache.borrow_mut().get(slot));
        let keeps_page = !lane.is_bulk() && cached.is_none();
        let (store, read) = (self.clone(), self.read_slot(lane, name, slot, rows, cached));
        async move {
            let is_held = || store.locate(segment, part) == Some((name, slot));
            let mut result = read.await;
            for _ in 0..REREADS {
                if !matches!(result, Err(Failure::Checksum | Failure::Device)) || !is_held() {
                    break;
                }
                result = store.read_slot(lane, name, slot, rows, None).await;
                if matches!(result, Err(Failure::Device)) && !store.probe().await {
                    return Err(Unreadable::Damaged);
                }
            }

            match result {
                Ok((page, leaves)) => {
                    let proof = page.proof.clone();
                    if keeps_page && is_held() {
                        store.cache.borrow_mut().insert(slot, page);
                    }
                    Ok(PartImage { proof, leaves })
                }
                Err(Failure::NoSuchRow) => Err(Unreadable::Absent),
                Err(Failure::Checksum | Failure::Device) => {
                    if is_held() {
                        store.free(segment, Parts::from_iter([part]));
                        store.findings.report(Damage::Part(segment, part));
                    }
                    Err(Unreadable::Damaged)
                }
            }
        }
        .boxed_local()
    }

    /// Ends once a free slot has been written and synced, or if there is no space to try.
    pub async fn until_writable(&self) {
        while let Some(slots) = self.space.take(1).await {
            let (file, offset) = self.files.place_of(slots[0]);
            let write = move || {
                file.write(&Buffer::zeroed(SLOT_BYTES as usize), offset)?;
                file.sync()
            };
            let written = self.disk.run(write).await;
            self.space.release(slots.into_iter());
            match written {
                Err(error) if !is_out_of_space(&error) => self.space.pause().await,
                _ => return,
            }
        }
    }

    /// Whether any of a few used slots can be read steadily.
    pub async fn probe(&self) -> bool {
        let slots = self.space.sample(PROBES);
        let places = slots.iter().map(|&slot| self.files.place_of(slot));
        let is_steady = self.disk.reads_steadily(places.collect()).await;
        self.is_unreadable.set(!is_steady && !slots.is_empty());
        is_steady
    }

    /// Whether the last [probe](Self::probe) has failed. The parts are kept, but few or none can be served.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable.get()
    }

    fn read_slot(
        &self,
        lane: Lane,
        name: PartName,
        slot: Slot,
        rows: Option<Rows>,
        cached: Option<ProofPage>,
    ) -> impl Future<Output = Result<(ProofPage, Bytes), Failure>> + use<> {
        // Pages are counted from the proof page, so the leaf of a row is page `row + 1`.
        let wanted = rows.unwrap_or(Rows::first(MAX_PART_ROWS));
        let first_row = wanted.iter().next().unwrap_or(0);
        let end = wanted.iter().last().map_or(1, |row| usize::from(row) + 2);
        let is_joined = cached.is_none() && first_row <= MAX_SKIPPED_ROWS;
        let start = if is_joined || wanted.is_empty() {
            0
        } else {
            usize::from(first_row) + 1
        };

        let (file, offset) = self.files.place_of(slot);
        let read = |pages: std::ops::Range<usize>| {
            let place = (file.clone(), offset + (pages.start * PAGE_BYTES) as u64);
            self.disk.read(lane, place, pages.len() * PAGE_BYTES)
        };
        let apart = OptionFuture::from((cached.is_none() && !is_joined).then(|| read(0..1)));
        let main = read(start..end);

        async move {
            let (apart, (bytes, has_failed)) = (apart.await, main.await);
            let has_failed =
                has_failed || apart.as_ref().is_some_and(|&(_, has_failed)| has_failed);
            let failure = || {
                if has_failed {
                    Failure::Device
                } else {
                    Failure::Checksum
                }
            };
            let first_page = &apart.as_ref().map_or(&bytes, |(page, _)| page)[..PAGE_BYTES];
            let page = cached
                .or_else(|| ProofPage::parse(first_page, name))
                .ok_or_else(failure)?;

            let present = Rows::first(page.rows.into());
            let wanted = rows.unwrap_or(present);
            if !wanted.without(present).is_empty() {
                return Err(Failure::NoSuchRow);
            }
            let offset_of = |row: u8| (usize::from(row) + 1 - start) * PAGE_BYTES;
            let leaf = |row| &bytes[offset_of(row)..][..BLOCK_BYTES];
            if !wanted.iter().all(|row| page.vouches_for(row, leaf(row))) {
                return Err(failure());
            }

            let is_one_run = wanted
                .iter()
                .last()
                .is_some_and(|last| usize::from(last - first_row) + 1 == wanted.len());
            let leaves = if is_one_run {
                let from = offset_of(first_row);
                bytes
                    .into_bytes()
                    .slice(from..from + wanted.len() * BLOCK_BYTES)
            } else {
                wanted.iter().map(leaf).collect::<Vec<_>>().concat().into()
            };
            Ok((page, leaves))
        }
    }
}
