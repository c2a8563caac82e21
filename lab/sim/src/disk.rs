//! A disk in memory that does every bad thing that [`Storage`] allows, and nothing else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use stonework_map::{BlockId, DiskId, ExtentId};
use stonework_protocol::storage::{
    BlockRecord, Damage, Lost, NoncurrentPiece, PendingRequest, PendingRoom, Progress, Sequence,
    Storage, Summary,
};
use stonework_protocol::{BlockSet, Rank, Revealed, Run, Version};

use crate::rng::SimRng;
use crate::runs::{Runs, blocks};

type Slot = Result<Revealed, Lost>;
type PieceKey = (BlockId, Version);
/// One block's pieces, in the order of their versions.
type Pieces = Vec<(Version, Rc<[u8]>)>;

fn each_piece<'a>(
    runs: impl Iterator<Item = (Range<BlockId>, &'a Pieces)>,
) -> impl Iterator<Item = (PieceKey, &'a Rc<[u8]>)> {
    runs.flat_map(|(run, pieces)| {
        blocks(run).flat_map(move |block| pieces.iter().map(move |it| ((block, it.0), &it.1)))
    })
}

/// What a disk holds at one moment.
#[derive(Clone, Default)]
pub struct Image {
    records: Runs<Slot>,
    pieces: Runs<Pieces>,
    summaries: BTreeMap<ExtentId, Summary>,
    metadata: BTreeMap<Rc<[u8]>, Rc<[u8]>>,
}

#[derive(Clone)]
enum Change {
    Record(BlockId, Slot),
    Piece(PieceKey, Option<Rc<[u8]>>),
    Metadata(Rc<[u8]>, Option<Rc<[u8]>>),
    Summary(ExtentId, Option<Summary>),
    NoExtent(ExtentId),
}

impl Image {
    /// The block's committed version, unless its record is lost.
    pub fn committed(&self, block: BlockId) -> Option<Version> {
        self.records
            .get(block)
            .map_or(Some(Version::UNWRITTEN), |slot| {
                slot.ok().map(|revealed| revealed.version)
            })
    }

    /// The blocks that have a record.
    pub fn recorded_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.records.runs().flat_map(|(run, _)| blocks(run))
    }

    fn lost_records(&self) -> impl Iterator<Item = BlockId> {
        let lost = self.records.runs().filter(|(_, slot)| slot.is_err());
        lost.flat_map(|(run, _)| blocks(run))
    }

    /// Adds each block whose committed version or pieces may differ from those of the block before it.
    pub fn add_boundaries(&self, boundaries: &mut BTreeSet<BlockId>) {
        boundaries.extend(self.records.boundaries().chain(self.pieces.boundaries()));
    }

    /// Every version of the block that a Fetch would find.
    pub fn versions(&self, block: BlockId) -> impl Iterator<Item = Version> {
        let pieces = self.pieces.get(block).into_iter().flatten();
        pieces
            .map(|(version, _)| *version)
            .chain(self.committed(block).filter(Version::is_empty))
    }

    /// Whether the metadata sets the piece aside. It does so also for one that a crash has brought
    /// back, and no other key names a version.
    pub fn is_quarantined(&self, block: BlockId, version: &Version) -> bool {
        let name = borsh::to_vec(&(block, version)).expect("writing to memory cannot fail");
        self.metadata.keys().any(|key| key.ends_with(&name))
    }

    fn holds(&self, block: BlockId, version: &Version) -> bool {
        self.piece(block, version).is_some()
    }

    fn piece(&self, block: BlockId, version: &Version) -> Option<&Rc<[u8]>> {
        Some(
            &self
                .pieces
                .get(block)?
                .iter()
                .find(|it| it.0 == *version)?
                .1,
        )
    }

    fn set_piece(&mut self, (block, version): PieceKey, piece: Option<Rc<[u8]>>) {
        let mut pieces = self.pieces.get(block).cloned().unwrap_or_default();
        pieces.retain(|it| it.0 != version);
        pieces.extend(piece.map(|piece| (version, piece)));
        pieces.sort_by_key(|it| it.0);
        self.pieces
            .set(block, Some(pieces).filter(|it| !it.is_empty()));
    }

    /// Whether a Fetch would find the version. A committed trim needs no piece.
    pub fn serves(&self, block: BlockId, version: &Version) -> bool {
        self.holds(block, version) || version.is_empty() && self.committed(block) == Some(*version)
    }

    pub fn piece_count(&self) -> usize {
        each_piece(self.pieces.runs()).count()
    }

    /// The pieces of any version but a committed one.
    pub fn noncurrent(&self) -> impl Iterator<Item = NoncurrentPiece> {
        let is_current = |block, version| self.committed(block) == Some(version);
        let mixed = self.pieces.runs().filter(move |(run, pieces)| {
            !self.records.is_uniform(run.clone())
                || !pieces.iter().all(|it| is_current(run.start, it.0))
        });
        let noncurrent =
            each_piece(mixed).filter(move |&((block, version), _)| !is_current(block, version));
        noncurrent.map(|((block, version), piece)| NoncurrentPiece {
            block,
            version,
            bytes: piece.len() as u32,
        })
    }

    fn committed_in(&self, extent: ExtentId) -> Vec<PieceKey> {
        let records = self.records.in_extent(extent);
        records
            .filter_map(|(block, slot)| Some((block, slot.ok()?.version)))
            .collect()
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Record(block, slot) => {
                // Rot leaves the summary as it was.
                if slot.is_ok() {
                    self.summaries.remove(&block.extent);
                }
                self.records.set(block, Some(slot));
            }
            Change::Summary(extent, Some(summary)) => _ = self.summaries.insert(extent, summary),
            Change::Summary(extent, None) => _ = self.summaries.remove(&extent),
            Change::Piece(key, piece) => self.set_piece(key, piece),
            Change::Metadata(key, Some(value)) => _ = self.metadata.insert(key, value),
            Change::Metadata(key, None) => _ = self.metadata.remove(&key),
            Change::NoExtent(extent) => {
                self.summaries.remove(&extent);
                for key in self.committed_in(extent) {
                    self.set_piece(key, None);
                }
                self.records.remove_extent(extent);
            }
        }
    }
}

/// A store whose changes become durable only when the world says so.
#[derive(Clone)]
pub struct Disk {
    id: DiskId,
    shown: Image,
    synced: Image,
    /// Each with the value of `written` just after it.
    unsynced: VecDeque<(Sequence, Change)>,
    written: Sequence,
    durable: Sequence,
    /// Pieces that were removed, and may come back in a crash.
    removed: Vec<(PieceKey, Rc<[u8]>)>,
    /// Damage that no read or scrub has met yet.
    rotten_pieces: BTreeSet<PieceKey>,
    rotten_records: BTreeSet<BlockId>,
    /// The pieces that records named when they were lost, in this start.
    orphans: BTreeSet<PieceKey>,
    found: VecDeque<Damage>,
    /// The pieces that were found rotten, each with the first change after its report. A crash
    /// before that is durable has the piece reported again.
    gone: BTreeMap<PieceKey, Sequence>,
    pub(crate) full: bool,
    /// Even when it is full, it has room for repairs.
    pub(crate) has_reserve: bool,
    /// It has no room even for the record of an unwritten block.
    pub(crate) is_overfull: bool,
    /// The most noncurrent pieces for which the disk has room.
    pub(crate) max_pending: Option<usize>,
    /// Beyond those it lends nothing, as if a liar had borrowed it all.
    pub(crate) has_nothing_to_lend: bool,
    /// It has so much to read that background work has to wait for any extent's records.
    pub(crate) is_busy: bool,
    /// Its start has found the files damaged, and no scrub has ended since.
    pub(crate) suspects_damage: bool,
}

impl Disk {
    /// An empty disk.
    pub fn new(id: DiskId) -> Self {
        Self {
            id,
            shown: Image::default(),
            synced: Image::default(),
            unsynced: VecDeque::new(),
            written: 0,
            durable: 0,
            removed: Vec::new(),
            rotten_pieces: BTreeSet::new(),
            rotten_records: BTreeSet::new(),
            orphans: BTreeSet::new(),
            found: VecDeque::new(),
            gone: BTreeMap::new(),
            full: false,
            has_reserve: false,
            is_overfull: false,
            max_pending: None,
            has_nothing_to_lend: false,
            is_busy: false,
            suspects_damage: false,
        }
    }

    /// What a power cut would leave, at the least.
    pub(crate) fn synced(&self) -> &Image {
        &self.synced
    }

    /// What the member sees.
    pub(crate) fn shown(&self) -> &Image {
        &self.shown
    }

    /// A copy of what is durable now, to roll back to later.
    pub fn snapshot(&self) -> Self {
        // A store that starts reports the records that it had lost before.
        let lost = self.synced.lost_records();
        let found = lost
            .map(|block| Damage::Records(block.extent, BlockSet::from_iter([block.index])))
            .collect();
        let mut copy = Self {
            shown: self.synced.clone(),
            synced: self.synced.clone(),
            found,
            ..Self::new(self.id)
        };
        copy.report_again(&self.gone, self.durable);
        copy
    }

    /// At a start, reports the committed pieces that are gone, unless a change after their last
    /// report has survived.
    fn report_again(&mut self, gone: &BTreeMap<PieceKey, Sequence>, survived: Sequence) {
        for (&(block, version), _) in gone
            .iter()
            .filter(|&(_, &next_change)| next_change > survived)
        {
            if self.synced.committed(block) == Some(version) && !self.synced.holds(block, &version)
            {
                self.report_piece((block, version));
            }
        }
    }

    fn report_piece(&mut self, key: PieceKey) {
        self.gone.insert(key, Sequence::MAX);
        self.found.push_back(Damage::Piece(key.0, key.1));
    }

    /// Makes the changes up to `through` durable.
    pub fn sync(&mut self, through: Sequence) {
        while let Some((_, change)) = self
            .unsynced
            .pop_front_if(|(sequence, _)| *sequence <= through)
        {
            self.synced.apply(change);
        }
        self.durable = self.durable.max(through);
    }

    /// Keeps some prefix of the unsynced changes and brings some removed pieces back. Says whether
    /// any change was lost.
    pub(crate) fn crash(&mut self, rng: &mut SimRng) -> bool {
        let kept = if rng.chance(0.4) {
            0
        } else {
            rng.below(self.unsynced.len() + 1)
        };
        let torn = kept < self.unsynced.len();
        let survived = kept
            .checked_sub(1)
            .map_or(self.durable, |last| self.unsynced[last].0);
        std::mem::take(&mut self.unsynced)
            .into_iter()
            .take(kept)
            .for_each(|(_, change)| self.synced.apply(change));
        let returning = rng.pick(&[0.0, 0.0, 0.3, 1.0]);
        self.bring_back(|| rng.chance(returning));
        (self.written, self.durable) = (0, 0);
        self.found.clear();
        let gone = std::mem::take(&mut self.gone);
        self.report_again(&gone, survived);
        self.orphans.clear();
        self.rotten_records.extend(self.shown.lost_records());
        torn
    }

    /// Makes the crash that follows lose every change that is not durable.
    pub(crate) fn drop_unsynced(&mut self) {
        self.unsynced.clear();
    }

    /// Keeps the removed pieces from coming back, until they are restored.
    pub(crate) fn take_removed(&mut self) -> Vec<(PieceKey, Rc<[u8]>)> {
        std::mem::take(&mut self.removed)
    }

    pub(crate) fn restore_removed(&mut self, removed: Vec<(PieceKey, Rc<[u8]>)>) {
        self.removed.extend(removed);
    }

    /// Part of a crash: the removed pieces that `returns` picks come back, as loose ones.
    pub(crate) fn bring_back(&mut self, mut returns: impl FnMut() -> bool) {
        for (key, piece) in &self.removed {
            if returns()
                && self.synced.committed(key.0) != Some(key.1)
                && !self.synced.holds(key.0, &key.1)
            {
                self.synced.set_piece(*key, Some(piece.clone()));
            }
        }
        self.shown = self.synced.clone();
    }

    /// Spoils one piece or record, which nobody knows until it is read or scrubbed.
    pub(crate) fn rot(&mut self, blocks: &[BlockId], rng: &mut SimRng) {
        let pieces: Vec<PieceKey> = each_piece(self.shown.pieces.runs())
            .map(|(key, _)| key)
            .collect();
        match rng.pick_any(&pieces) {
            Some(key) if rng.chance(0.6) => _ = self.rotten_pieces.insert(*key),
            _ => self.rot_record(rng.pick(blocks)),
        }
    }

    pub(crate) fn rot_noncurrent_pieces(&mut self) {
        self.rotten_pieces.extend(
            self.shown
                .noncurrent()
                .map(|piece| (piece.block, piece.version)),
        );
    }

    pub(crate) fn rot_committed_piece(&mut self, block: BlockId) {
        self.rotten_pieces
            .extend(self.shown.committed(block).map(|version| (block, version)));
    }

    pub(crate) fn rot_record(&mut self, block: BlockId) {
        self.rotten_records.insert(block);
    }

    pub(crate) fn scrub(&mut self) {
        self.suspects_damage = false;
        self.rotten_pieces
            .clone()
            .into_iter()
            .for_each(|key| self.meet_piece(key));
        self.rotten_records
            .clone()
            .into_iter()
            .for_each(|block| self.meet_record(block));
    }

    pub(crate) fn has_unreported_damage(&self) -> bool {
        !(self.rotten_pieces.is_empty() && self.rotten_records.is_empty() && self.found.is_empty())
    }

    /// Nobody knows which piece a lost record named, so that one may stay until the next start.
    pub(crate) fn is_orphan(&self, piece: &NoncurrentPiece) -> bool {
        self.orphans.contains(&(piece.block, piece.version))
    }

    fn meet_piece(&mut self, key: PieceKey) {
        if self.rotten_pieces.remove(&key) && self.shown.holds(key.0, &key.1) {
            self.apply(Change::Piece(key, None));
            self.report_piece(key);
        }
    }

    fn meet_record(&mut self, block: BlockId) {
        if self.rotten_records.remove(&block) {
            self.orphans
                .extend(self.shown.committed(block).map(|version| (block, version)));
            self.apply(Change::Record(block, Err(Lost)));
            self.found.push_back(Damage::Records(
                block.extent,
                BlockSet::from_iter([block.index]),
            ));
        }
    }

    fn change(&mut self, change: Change) {
        self.written += 1;
        self.apply(change);
    }

    /// Takes its place in the order of changes, without counting as one.
    fn apply(&mut self, change: Change) {
        self.shown.apply(change.clone());
        if self.durable == self.written {
            self.synced.apply(change);
        } else {
            self.unsynced.push_back((self.written, change));
        }
    }
}

impl Storage for Disk {
    fn disk(&self) -> DiskId {
        self.id
    }

    fn is_resident(&mut self, _extent: ExtentId) -> bool {
        !self.is_busy
    }

    fn record(&mut self, block: BlockId) -> Result<BlockRecord, Lost> {
        self.meet_record(block);
        let Some(slot) = self.shown.records.get(block) else {
            return Ok(BlockRecord::UNWRITTEN);
        };
        slot.map(|committed| BlockRecord {
            committed,
            held: self.shown.holds(block, &committed.version),
        })
    }

    /// Like the real store, it knows nothing of rot that no read has met. It sometimes says no
    /// without a reason, so that writes take both ways.
    fn is_below(&mut self, run: Run, rank: Rank) -> bool {
        let is_lower = |block| {
            self.shown
                .committed(block)
                .is_some_and(|version| version.rank < rank)
        };
        !self.written.is_multiple_of(3) && run.blocks().all(is_lower)
    }

    fn occupied(&mut self, extent: ExtentId) -> BlockSet {
        let recorded = self.shown.records.in_extent(extent).map(|(block, _)| block);
        recorded
            .chain(self.rotten_records.iter().copied())
            .filter(|block| block.extent == extent)
            .map(|block| block.index)
            .collect()
    }

    fn set_record(&mut self, block: BlockId, committed: &Revealed) {
        self.rotten_records.remove(&block);
        self.change(Change::Record(block, Ok(*committed)));
    }

    /// After [`Storage::is_below`], the member may not know the old version.
    fn overwrite_record(&mut self, block: BlockId, committed: &Revealed, _old: &Version) {
        let old = self.shown.committed(block);
        self.set_record(block, committed);
        if let Some(old) = old {
            self.remove_piece(block, &old);
        }
    }

    fn put_piece(&mut self, block: BlockId, version: &Version, piece: Box<[u8]>) {
        self.rotten_pieces.remove(&(block, *version));
        self.change(Change::Piece((block, *version), Some(piece.into())));
    }

    fn read_piece(&mut self, block: BlockId, version: &Version, out: &mut Vec<u8>) -> bool {
        self.meet_piece((block, *version));
        self.shown
            .piece(block, version)
            .map(|piece| out.extend_from_slice(piece))
            .is_some()
    }

    fn remove_piece(&mut self, block: BlockId, version: &Version) {
        let key = (block, *version);
        if self.shown.committed(block) != Some(*version)
            && let Some(piece) = self.shown.piece(block, version)
        {
            // Only a piece that was once durable can come back.
            if self.synced.holds(block, version) {
                self.removed.push((key, piece.clone()));
            }
            self.apply(Change::Piece(key, None));
        }
    }

    fn noncurrent_pieces(&mut self) -> Vec<NoncurrentPiece> {
        self.shown.noncurrent().collect()
    }

    fn next_extent(&self, from: ExtentId) -> Option<ExtentId> {
        self.shown.records.next_extent(from)
    }

    fn extent_count(&self) -> usize {
        self.shown
            .records
            .boundaries()
            .map(|block| block.extent)
            .collect::<BTreeSet<_>>()
            .len()
    }

    fn summary(&self, extent: ExtentId) -> Option<Summary> {
        self.shown.summaries.get(&extent).copied()
    }

    fn set_summary(&mut self, extent: ExtentId, summary: Option<Summary>) {
        assert_eq!(
            self.next_extent(extent),
            Some(extent),
            "only an extent with records has a summary"
        );
        self.change(Change::Summary(extent, summary));
    }

    fn remove_extent(&mut self, extent: ExtentId) {
        for (block, version) in self.synced.committed_in(extent) {
            let piece = self.synced.piece(block, &version).cloned();
            self.removed
                .extend(piece.map(|piece| ((block, version), piece)));
        }
        self.change(Change::NoExtent(extent));
    }

    fn visit_metadata(&mut self, visit: &mut dyn FnMut(&[u8], &[u8])) {
        self.shown
            .metadata
            .iter()
            .for_each(|(key, value)| visit(key, value));
    }

    fn set_metadata(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.change(Change::Metadata(key.into(), value.map(Rc::from)));
    }

    fn written(&self) -> Sequence {
        self.written
    }

    fn durable(&self) -> Sequence {
        self.durable
    }

    fn is_full(&self) -> bool {
        self.full
    }

    fn has_room_for(&mut self, _run: Run) -> bool {
        !self.full
    }

    fn has_room_for_records(&mut self, run: Run) -> bool {
        !(self.full && self.is_overfull)
            || run
                .blocks()
                .all(|block| self.record(block) != Ok(BlockRecord::UNWRITTEN))
    }

    fn room_for_pending(&mut self, request: PendingRequest) -> PendingRoom {
        let max_pending = self.max_pending;
        match max_pending {
            Some(max) if self.noncurrent_pieces().len() + request.versions > max => {
                PendingRoom::Crowded { by_volume: false }
            }
            _ => PendingRoom::Enough,
        }
    }

    fn can_lend(&mut self, request: PendingRequest, progress: Progress) -> bool {
        let steps = progress.tags.min(progress.needed_tags - 1);
        let max_pending = self.max_pending.unwrap_or(0) + steps * request.versions;
        !self.has_nothing_to_lend
            && self.noncurrent_pieces().len() + request.versions <= max_pending
    }

    fn has_room_for_repairs(&self) -> bool {
        // A store bounds its pending versions only when it has no room for repairs.
        (!self.full || self.has_reserve) && self.max_pending.is_none()
    }

    fn suspects_damage(&self) -> bool {
        self.suspects_damage
    }

    fn poll_damage(&mut self) -> Option<Damage> {
        let damage = self.found.pop_front()?;
        if let Damage::Piece(block, version) = damage {
            self.gone.insert((block, version), self.written + 1);
        }
        Some(damage)
    }
}
