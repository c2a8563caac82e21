//! A disk in memory, on which a test decides when work ends and what a crash keeps.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::ready;
use stonework_map::{BLOCK_BYTES, Digest, GroupId, Parts, Rows, SegmentId, VolumeId};
use stonework_seal::PartImage;

use crate::{Change, Damage, Full, Key, Pending, Piece, Storage, Unreadable};

#[derive(Clone)]
struct StoredPiece {
    piece: Piece,
    images: BTreeMap<u8, PartImage>,
}

#[derive(Default)]
struct State {
    rows: BTreeMap<Key, Bytes>,
    durable_rows: BTreeMap<Key, Bytes>,
    position: u64,
    unsynced: Vec<Vec<Change>>,
    syncs: Vec<oneshot::Sender<()>>,
    pieces: BTreeMap<SegmentId, StoredPiece>,
    writes: Vec<(SegmentId, Parts, oneshot::Sender<()>)>,
    /// The reads that wait, unless reads end at once.
    reads: Option<Vec<oneshot::Sender<()>>>,
    damage: VecDeque<Damage>,
    rotten_rows: BTreeSet<Key>,
    max_parts: Option<u64>,
    is_overflowing: bool,
    has_lost_rows: bool,
}

/// A [`Storage`] in memory. Nothing becomes durable until [`Memory::finish`].
#[derive(Default)]
pub struct Memory(RefCell<State>);

impl Memory {
    /// Sets what [`Storage::is_overflowing`] says, until a crash.
    pub fn set_overflowing(&self, is_overflowing: bool) {
        self.0.borrow_mut().is_overflowing = is_overflowing;
    }

    /// Makes the disk refuse more than so many parts.
    pub fn limit(&self, parts: u64) {
        self.0.borrow_mut().max_parts = Some(parts);
    }

    /// Whether anything waits for [`Memory::finish`].
    pub fn is_busy(&self) -> bool {
        let state = self.0.borrow();
        let is_reading = state.reads.as_ref().is_some_and(|reads| !reads.is_empty());
        !state.unsynced.is_empty() || !state.writes.is_empty() || is_reading
    }

    /// Makes every later read wait for [`Memory::finish_reads`].
    pub fn delay_reads(&self) {
        self.0.borrow_mut().reads.get_or_insert_default();
    }

    /// Makes everything durable, and ends the reads.
    pub fn finish(&self) {
        self.finish_rows();
        self.finish_parts();
        self.finish_reads();
    }

    /// Makes the batches durable.
    pub fn finish_rows(&self) {
        let state = &mut *self.0.borrow_mut();
        for batch in state.unsynced.drain(..) {
            apply_to(&mut state.durable_rows, &batch);
            state.position += 1;
        }
        state.syncs.drain(..).for_each(|done| _ = done.send(()));
    }

    /// Makes the parts durable.
    pub fn finish_parts(&self) {
        let state = &mut *self.0.borrow_mut();
        for (segment, parts, done) in state.writes.drain(..) {
            let piece = &mut state
                .pieces
                .get_mut(&segment)
                .expect("parts are arriving")
                .piece;
            (piece.held, piece.arriving) = (piece.held.union(parts), piece.arriving.without(parts));
            _ = done.send(());
        }
    }

    /// Ends the reads, each with what the disk had when it began.
    pub fn finish_reads(&self) {
        if let Some(reads) = &mut self.0.borrow_mut().reads {
            reads.drain(..).for_each(|done| _ = done.send(()));
        }
    }

    fn read<T: 'static>(&self, outcome: T) -> Pending<T> {
        let Some(reads) = &mut self.0.borrow_mut().reads else {
            return ready(outcome).boxed_local();
        };
        let (sender, done) = oneshot::channel();
        reads.push(sender);
        wait(done).map(|()| outcome).boxed_local()
    }

    /// The disk as a power cut would leave it, if so many of the unsynced batches survived.
    pub fn after_crash(&self, surviving_batches: usize) -> Self {
        let state = self.0.borrow();
        let (mut rows, mut position) = (state.durable_rows.clone(), state.position);
        for batch in state.unsynced.iter().take(surviving_batches) {
            apply_to(&mut rows, batch);
            position += 1;
        }

        let mut pieces = state.pieces.clone();
        pieces.retain(|_, stored| {
            stored.piece.arriving = Parts::default();
            stored
                .images
                .retain(|&part, _| stored.piece.held.contains(part));
            !stored.images.is_empty()
        });
        let durable_rows = rows.clone();
        Self(RefCell::new(State {
            rows,
            durable_rows,
            position,
            pieces,
            rotten_rows: state.rotten_rows.clone(),
            max_parts: state.max_parts,
            ..State::default()
        }))
    }

    /// The disk as it would be if its rows went back to those of an older one, and its pieces did not.
    pub fn with_rows_of(&self, older: &Self) -> Self {
        let mixed = older.after_crash(0);
        mixed.0.borrow_mut().pieces = self.after_crash(0).0.into_inner().pieces;
        mixed
    }

    /// The disk as it would be if rot had undone all removals since it was the older one. Only the first start
    /// after that may notice.
    pub fn with_removed_rows_of(&self, older: &Self, is_noticed: bool) -> Self {
        let mut mixed = self.after_crash(0);
        let state = mixed.0.get_mut();
        for (key, value) in &older.0.borrow().durable_rows {
            state.rows.entry(*key).or_insert_with(|| value.clone());
        }
        (state.durable_rows, state.has_lost_rows) = (state.rows.clone(), is_noticed);
        mixed
    }

    /// Loses a part, as a scrub would that found it rotten.
    pub fn rot(&self, segment: SegmentId, part: u8) {
        self.free_parts(segment, Parts::from_iter([part]));
        self.0
            .borrow_mut()
            .damage
            .push_back(Damage::Part(segment, part));
    }

    /// The key of every row.
    pub fn all_keys(&self) -> Vec<Key> {
        self.0.borrow().rows.keys().copied().collect()
    }

    /// Makes a row unreadable until it is put again, as a scrub would that found it rotten.
    pub fn rot_row(&self, key: Key) {
        let mut state = self.0.borrow_mut();
        state.rotten_rows.insert(key);
        state.damage.push_back(Damage::Row(key));
    }
}

fn apply_to(rows: &mut BTreeMap<Key, Bytes>, batch: &[Change]) {
    for change in batch {
        match change {
            Change::Put(key, head, tail) => {
                _ = rows.insert(*key, [head, &tail[..]].concat().into())
            }
            Change::Remove(range) => rows.extract_if(range.clone(), |_, _| true).for_each(drop),
        }
    }
}

async fn wait(done: oneshot::Receiver<()>) {
    if done.await.is_err() {
        futures::future::pending().await
    }
}

impl Storage for Memory {
    fn apply(&self, batch: Vec<Change>) {
        let mut state = self.0.borrow_mut();
        apply_to(&mut state.rows, &batch);
        for change in &batch {
            state.rotten_rows.retain(|rotten| match change {
                Change::Put(key, ..) => rotten != key,
                Change::Remove(range) => !range.contains(rotten),
            });
        }
        state.unsynced.push(batch);
    }

    fn sync(&self) -> Pending<()> {
        let mut state = self.0.borrow_mut();
        if state.unsynced.is_empty() {
            return ready(()).boxed_local();
        }
        let (sender, done) = oneshot::channel();
        state.syncs.push(sender);
        wait(done).boxed_local()
    }

    fn position(&self) -> u64 {
        self.0.borrow().position
    }

    fn has_lost_rows(&self) -> bool {
        self.0.borrow().has_lost_rows
    }

    fn keys(&self, range: RangeInclusive<Key>, limit: usize) -> Vec<(Key, u32)> {
        let state = self.0.borrow();
        let rows = state.rows.range(range).take(limit);
        rows.map(|(key, value)| (*key, value.len() as u32))
            .collect()
    }

    fn read_row(&self, key: Key) -> Pending<Result<Bytes, Unreadable>> {
        if self.0.borrow().rotten_rows.contains(&key) {
            return ready(Err(Unreadable::Damaged)).boxed_local();
        }
        let value = self.0.borrow().rows.get(&key).cloned();
        self.read(value.ok_or(Unreadable::Absent))
    }

    fn write_parts(
        &self,
        segment: SegmentId,
        descriptor: Digest,
        column: u8,
        parts: Vec<(u8, PartImage)>,
    ) -> Pending<Result<(), Full>> {
        let state = &mut *self.0.borrow_mut();
        let stored = || {
            state
                .pieces
                .values()
                .map(|it| it.images.len())
                .sum::<usize>()
        };
        if (state.max_parts).is_some_and(|max| (stored() + parts.len()) as u64 > max) {
            return ready(Err(Full)).boxed_local();
        }
        let (held, arriving) = Default::default();
        let piece = Piece {
            descriptor,
            column,
            held,
            arriving,
        };
        let images = BTreeMap::new();
        let stored = state
            .pieces
            .entry(segment)
            .or_insert(StoredPiece { piece, images });
        assert_eq!(
            (stored.piece.descriptor, stored.piece.column),
            (descriptor, column)
        );

        let written: Parts = parts.iter().map(|(part, _)| *part).collect();
        assert!(!written.is_empty());
        for (part, image) in parts {
            assert!(stored.images.insert(part, image).is_none());
        }
        stored.piece.arriving = stored.piece.arriving.union(written);

        let (sender, done) = oneshot::channel();
        state.writes.push((segment, written, sender));
        wait(done).map(Ok).boxed_local()
    }

    fn free_parts(&self, segment: SegmentId, parts: Parts) {
        let mut state = self.0.borrow_mut();
        let Some(stored) = state.pieces.get_mut(&segment) else {
            return;
        };
        stored.piece.held = stored.piece.held.without(parts);
        let kept = stored.piece.held.union(stored.piece.arriving);
        stored.images.retain(|&part, _| kept.contains(part));
        if kept.is_empty() {
            state.pieces.remove(&segment);
        }
    }

    fn read_part(
        &self,
        segment: SegmentId,
        part: u8,
        rows: Option<Rows>,
    ) -> Pending<Result<PartImage, Unreadable>> {
        let read = || {
            let state = self.0.borrow();
            let stored = state.pieces.get(&segment)?;
            let image = stored
                .piece
                .held
                .contains(part)
                .then(|| &stored.images[&part])?;
            let Some(rows) = rows else {
                return Some(image.clone());
            };
            let leaves = rows
                .iter()
                .map(|row| image.leaves.chunks(BLOCK_BYTES).nth(row.into()));
            let leaves = leaves.collect::<Option<Vec<_>>>()?.concat().into();
            Some(PartImage {
                proof: image.proof.clone(),
                leaves,
            })
        };
        self.read(read().ok_or(Unreadable::Absent))
    }

    fn piece(&self, segment: SegmentId) -> Option<Piece> {
        self.0
            .borrow()
            .pieces
            .get(&segment)
            .map(|stored| stored.piece)
    }

    fn pieces(&self, from: SegmentId, limit: usize) -> Vec<(SegmentId, Piece)> {
        let state = self.0.borrow();
        let pieces = state.pieces.range(from..).take(limit);
        pieces.map(|(id, stored)| (*id, stored.piece)).collect()
    }

    fn is_overflowing(&self, _: u64) -> bool {
        self.0.borrow().is_overflowing
    }

    fn stored_parts(&self, volume: VolumeId, group: GroupId) -> u64 {
        let state = self.0.borrow();
        let from = SegmentId {
            volume,
            group,
            ..SegmentId::default()
        };
        (state.pieces.range(from..))
            .take_while(|(id, _)| (id.volume, id.group) == (volume, group))
            .map(|(_, stored)| stored.images.len() as u64)
            .sum()
    }

    fn poll_damage(&self) -> Option<Damage> {
        self.0.borrow_mut().damage.pop_front()
    }
}
