//! Records and pieces by name. A change takes effect here in the same way whether it is new or replayed.

use stonework_map::{BlockId, ExtentId};
use stonework_protocol::storage::{BlockRecord, Damage, Lost};
use stonework_protocol::{BlockSet, Lock, Opened, Secret, Version};

use super::census::Tally;
use super::disk::Disk;
use super::format::page::{LockState, PageKey, Piece, Slot};
use super::format::{Kind, Place};
use super::loose::LoosePieces;
use super::pages::Pages;
use super::reads::Fetched;
use super::spares::Spares;

/// Names a piece: a loose one by its version, or else the block's committed one.
#[derive(Clone, Copy)]
pub(super) struct Name {
    pub block: BlockId,
    pub loose: Option<Version>,
}

/// Remembers the last hash, since the blocks of a run share one secret.
pub(super) struct Locks(Secret, Lock);

impl Locks {
    pub fn of(&mut self, secret: Secret) -> Lock {
        if secret != self.0 {
            *self = Self(secret, secret.lock());
        }
        self.1
    }

    fn complete(&mut self, slot: &mut Slot) {
        if slot.lock == LockState::ToDerive {
            (slot.committed.version.lock, slot.lock) = (self.of(slot.committed.secret), LockState::Derived);
        }
    }
}

pub(super) struct Index {
    pub pages: Pages,
    /// Loose pieces that must survive a restart.
    pub pending: LoosePieces,
    /// Loose pieces that gave way to a higher version. No checkpoint lists them.
    pub retired: LoosePieces,
    pub locks: Locks,
    pub tally: Tally,
    pub spares: Spares,
}

impl Index {
    pub fn new(pages: Pages) -> Self {
        let locks = Locks(Secret([0; 16]), Secret([0; 16]).lock());
        Self {
            pages,
            pending: LoosePieces::default(),
            retired: LoosePieces::default(),
            locks,
            tally: Tally::default(),
            spares: Spares::default(),
        }
    }

    fn slot(&mut self, disk: &mut Disk, block: BlockId) -> Option<&Slot> {
        let slot = self.pages.peek(disk, block)?;
        self.locks.complete(slot);
        Some(slot)
    }

    #[inline]
    pub fn record(&mut self, disk: &mut Disk, block: BlockId) -> Result<BlockRecord, Lost> {
        match self.slot(disk, block) {
            None => Ok(BlockRecord::UNWRITTEN),
            Some(slot) if slot.lost => Err(Lost),
            Some(Slot { committed, swept, held, .. }) => {
                Ok(BlockRecord { committed: *committed, swept: swept.as_deref().copied(), held: *held })
            }
        }
    }

    pub fn occupied(&mut self, disk: &mut Disk, extent: ExtentId) -> BlockSet {
        let mut occupied = BlockSet::default();
        for key in PageKey::among(extent, u16::MAX) {
            let resident = self.pages.visit(disk, key).and_then(|_| self.pages.cache.pages.get_mut(&key));
            resident.into_iter().flat_map(|it| it.page.occupied()).for_each(|at| occupied.insert(key.block(at).index));
        }
        occupied
    }

    pub fn name(&mut self, disk: &mut Disk, block: BlockId, version: &Version) -> Name {
        let committed = match self.slot(disk, block) {
            Some(slot) => !slot.lost && slot.committed.version == *version,
            None => *version == Version::UNWRITTEN,
        };
        Name { block, loose: (!committed).then_some(*version) }
    }

    pub fn piece(&mut self, disk: &mut Disk, name: Name) -> Option<&Piece> {
        match name.loose {
            Some(version) => self.loose(name.block, version).map(|piece| &*piece),
            None => self.pages.peek(disk, name.block).filter(|slot| slot.held).map(|slot| &slot.piece),
        }
    }

    fn loose(&mut self, block: BlockId, version: Version) -> Option<&mut Piece> {
        self.pending.get_mut(&(block, version)).or_else(|| self.retired.get_mut(&(block, version)))
    }

    /// `bytes` are for the cache.
    pub fn put_piece(&mut self, disk: &mut Disk, name: Name, place: Place, bytes: Box<[u8]>) {
        let caching = !bytes.is_empty() && (name.loose.is_none() || self.pages.cache.has_room_for_loose());
        let piece = Piece { place, cached: caching.then_some(bytes) };
        disk.ledger.hold(place);
        disk.manifests.list(place, name.block.extent, PageKey::of(name.block).0.bit());
        if let Some(version) = name.loose {
            self.remove_loose(disk, name.block, &version);
            self.pages.cache.loose_bytes += piece.memory_bytes();
            self.pending.insert((name.block, version), piece);
        } else {
            self.replace_committed_piece(disk, name.block, Some(piece));
        }
    }

    /// The new piece is already in the ledger, and the old one is taken out of it.
    fn replace_committed_piece(&mut self, disk: &mut Disk, block: BlockId, piece: Option<Piece>) -> Option<Piece> {
        self.pages.cache.piece_bytes += piece.as_ref().map_or(0, Piece::memory_bytes);
        let slot = self.pages.edit_slot(disk, block);
        let was_held = std::mem::replace(&mut slot.held, piece.is_some());
        let old = std::mem::replace(&mut slot.piece, piece.unwrap_or_default());
        self.tally.replace(block, old.place, slot.piece.place);
        self.pages.cache.piece_bytes -= old.memory_bytes();
        disk.ledger.release(old.place);
        was_held.then_some(old)
    }

    pub fn remove_loose(&mut self, disk: &mut Disk, block: BlockId, version: &Version) {
        let key = (block, *version);
        let retired = self.retired.remove(&key).inspect(|piece| disk.ledger.release_retired(piece.place));
        let piece = retired.or_else(|| self.pending.remove(&key).inspect(|piece| disk.ledger.release(piece.place)));
        self.pages.cache.loose_bytes -= piece.as_ref().map_or(0, Piece::memory_bytes);
        piece.and_then(|piece| piece.cached).into_iter().for_each(|memory| self.spares.keep(memory));
    }

    pub fn set_record(
        &mut self,
        disk: &mut Disk,
        block: BlockId,
        new: &Opened,
        derived: bool,
        swept: Option<&Version>,
    ) {
        let slot = self.pages.edit_slot(disk, block);
        self.locks.complete(slot);
        let (old, was_lost) = (slot.committed.version, slot.lost);
        (slot.committed, slot.swept, slot.lost) = (*new, swept.copied().map(Box::new), false);
        slot.lock = if derived { LockState::Derived } else { LockState::Stored };
        if old == new.version && !was_lost {
            return;
        }

        let mut adopted = self.pending.remove(&(block, new.version));
        self.pages.cache.loose_bytes -= adopted.as_ref().map_or(0, Piece::memory_bytes);
        let condemned = adopted.as_ref().is_some_and(|piece| disk.ledger.is_condemned(piece.place));
        if !condemned && !self.pages.cache.admits_written(block) {
            adopted.as_mut().and_then(|piece| piece.cached.take()).into_iter().for_each(|it| self.spares.keep(it));
        }
        if let Some(displaced) = self.replace_committed_piece(disk, block, adopted) {
            self.loosen(disk, (block, old), displaced, old < new.version);
        }
        // The collector's walk may have passed this page already.
        if condemned {
            self.relocate(disk, Name { block, loose: None }, &Fetched::default());
        }
    }

    fn loosen(&mut self, disk: &mut Disk, key: (BlockId, Version), mut piece: Piece, is_retired: bool) {
        if !self.pages.cache.has_room_for_retired() {
            piece.cached = None;
        }
        self.pages.cache.loose_bytes += piece.memory_bytes();
        if is_retired {
            disk.ledger.hold_retired(piece.place);
            self.retired.insert_briefly(key, piece);
        } else {
            disk.ledger.hold(piece.place);
            self.pending.insert(key, piece);
        }
    }

    pub fn forget_retired(&mut self, disk: &mut Disk) {
        for (_, piece) in std::mem::take(&mut self.retired).iter() {
            disk.ledger.release_retired(piece.place);
            self.pages.cache.loose_bytes -= piece.memory_bytes();
        }
    }

    pub fn remove_extent(&mut self, disk: &mut Disk, extent: ExtentId) {
        // A census cannot take back what it has counted of pages that are gone, so another follows it.
        self.pages.miscounted |= self.tally.has_reached(extent);
        self.pages.remove_extent(disk, extent);
    }

    /// Appends a piece to `out`, and keeps a committed one in the cache.
    pub fn read(&mut self, disk: &mut Disk, name: Name, out: &mut Vec<u8>) -> bool {
        let start = out.len();
        let found = self.copy(disk, name, out);
        if found && name.loose.is_none() {
            self.pages.cache.keep_piece(name.block, &out[start..]);
        }
        found
    }

    /// Appends a piece to `out`. A damaged one is given up.
    fn copy(&mut self, disk: &mut Disk, name: Name, out: &mut Vec<u8>) -> bool {
        let nothing = Fetched::default();
        let Some(piece) = self.piece(disk, name) else { return false };
        let Some(bytes) = piece.cached.as_deref().or_else(|| disk.read(piece.place, &nothing)) else {
            self.lose(disk, name);
            return false;
        };
        out.extend_from_slice(bytes);
        true
    }

    /// Checks the piece on the disk, whatever the cache has.
    pub fn verify(&mut self, disk: &mut Disk, name: Name, fetched: &Fetched) {
        if self.piece(disk, name).is_some_and(|piece| disk.read(piece.place, fetched).is_none()) {
            self.lose(disk, name);
        }
    }

    fn lose(&mut self, disk: &mut Disk, name: Name) {
        let committed = self.slot(disk, name.block).map_or(Version::UNWRITTEN, |slot| slot.committed.version);
        match name.loose {
            Some(version) => self.remove_loose(disk, name.block, &version),
            None => _ = self.replace_committed_piece(disk, name.block, None),
        }
        self.pages.damage.push_back(Damage::Piece(name.block, name.loose.unwrap_or(committed)));
    }

    /// Moves a piece to the packed stream, if it is in a condemned segment.
    pub fn relocate(&mut self, disk: &mut Disk, name: Name, fetched: &Fetched) {
        let Some(piece) = self.piece(disk, name).filter(|piece| disk.ledger.is_condemned(piece.place)) else { return };
        let old = piece.place;
        let new = match piece.cached.as_deref().or_else(|| fetched.get(old)) {
            Some(bytes) => disk.append(Kind::Packed, bytes, old.checksum),
            None => match disk.read(old, fetched).map(<[u8]>::to_vec) {
                Some(bytes) => disk.append(Kind::Packed, &bytes, old.checksum),
                None => return self.lose(disk, name),
            },
        };
        if name.loose.is_some_and(|version| self.retired.contains_key(&(name.block, version))) {
            disk.ledger.release_retired(old);
            disk.ledger.hold_retired(new);
        } else {
            disk.ledger.release(old);
            disk.ledger.hold(new);
        }
        disk.manifests.list(new, name.block.extent, PageKey::of(name.block).0.bit());
        match name.loose {
            Some(version) => self.loose(name.block, version).into_iter().for_each(|piece| piece.place = new),
            None => {
                self.tally.replace(name.block, old, new);
                self.pages.edit_slot(disk, name.block).piece.place = new;
            }
        }
    }
}
