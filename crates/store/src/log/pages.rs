//! The index's pages: loading them, changing them, and writing them out for a checkpoint.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stonework_map::ExtentId;
use stonework_protocol::BlockSet;
use stonework_protocol::storage::Damage;

use super::cache::{Cache, Resident};
use super::disk::Disk;
use super::format::catalog::Delta;
use super::format::page::{PAGE_BLOCKS, PAGES_IN_EXTENT, Page, PageKey};
use super::format::{Kind, Place, checksum};
use super::reads::Fetched;

pub(super) struct Pages {
    /// Every page. One that was never written has the default place, and is in the cache.
    pub table: BTreeMap<PageKey, Place>,
    pub cache: Cache,
    pub damage: VecDeque<Damage>,
    /// Pieces were given up unseen, so the ledger counts too much until a walk has counted afresh.
    pub miscounted: bool,
    /// Changed since the last checkpoint began.
    pub dirty: BTreeSet<PageKey>,
    /// Wanted, just as they are, by the checkpoint under way. They go out in order, to be read together.
    pub frozen: BTreeSet<PageKey>,
    next_checkpoint: u64,
    /// For the checkpoint under way.
    pub delta: Delta,
    removed: Vec<PageKey>,
    encoded: Vec<u8>,
}

impl Pages {
    pub fn new(table: BTreeMap<PageKey, Place>, cache: Cache) -> Self {
        Self {
            table,
            cache,
            damage: VecDeque::new(),
            miscounted: false,
            dirty: BTreeSet::new(),
            frozen: BTreeSet::new(),
            next_checkpoint: 0,
            delta: Delta::default(),
            removed: Vec::new(),
            encoded: Vec::new(),
        }
    }

    /// Where the page must be read from, if it exists and is not in memory.
    pub fn absent(&self, key: PageKey) -> Option<Place> {
        if self.cache.pages.contains_key(&key) { None } else { self.table.get(&key).copied() }
    }

    pub fn load(&mut self, disk: &mut Disk, key: PageKey, fetched: &Fetched) {
        let Some(place) = self.absent(key) else { return };
        let page = disk.read(place, fetched).and_then(Page::decode);
        let damaged = page.is_none();
        let page = page.unwrap_or_else(Page::lost);
        let lost: BlockSet =
            (0..PAGE_BLOCKS).filter(|&slot| page.slots[slot].lost).map(|at| key.block(at).index).collect();
        if !lost.is_empty() {
            self.damage.push_back(Damage::Records(key.extent, lost));
        }
        self.cache.insert(key, page);
        if damaged {
            self.miscounted = true;
            self.edit(disk, key);
        }
    }

    /// The page, unless none of its blocks was ever written.
    pub fn get(&mut self, disk: &mut Disk, key: PageKey) -> Option<&mut Resident> {
        if !self.cache.pages.contains_key(&key) {
            self.load(disk, key, &Fetched::default());
        }
        let resident = self.cache.pages.get_mut(&key)?;
        resident.used = true;
        Some(resident)
    }

    /// The page, made if need be, to be changed and then written by the next checkpoint.
    pub fn edit(&mut self, disk: &mut Disk, key: PageKey) -> &mut Resident {
        match self.get(disk, key).map(|resident| resident.due) {
            Some(Some(due)) if due < self.next_checkpoint => self.write_if_frozen(disk, key),
            Some(_) => {}
            None => {
                self.table.insert(key, Place::default());
                self.cache.insert(key, Page::unwritten());
            }
        }
        let resident = self.cache.pages.get_mut(&key).expect("the page was loaded or made just now");
        if resident.due.replace(self.next_checkpoint).is_none() {
            self.dirty.insert(key);
        }
        resident
    }

    /// Reads nothing, so that deleting a volume does not wait for the disk. Returns the pages that were in memory.
    pub fn remove_extent(&mut self, disk: &mut Disk, extent: ExtentId) -> Vec<Page> {
        let mut pages = Vec::new();
        for key in (0..PAGES_IN_EXTENT as u8).map(|number| PageKey { extent, number }) {
            self.write_if_frozen(disk, key);
            let Some(place) = self.table.remove(&key) else { continue };
            disk.ledger.release(place);
            self.removed.push(key);
            match self.cache.remove(key) {
                Some(page) => pages.push(page),
                None => self.miscounted = true,
            }
        }
        pages
    }

    /// Begins a checkpoint's view of the pages. They are written by and by, or just before they next change, so the
    /// checkpoint shows this one moment.
    pub fn freeze(&mut self, everything: bool) {
        self.removed.drain(..).for_each(|key| self.delta.set_page(key, None));
        if everything {
            self.table.iter().for_each(|(&key, &place)| self.delta.set_page(key, Some(place)));
        }
        self.frozen = std::mem::take(&mut self.dirty);
        self.next_checkpoint += 1;
    }

    pub fn write_if_frozen(&mut self, disk: &mut Disk, key: PageKey) {
        let Some(resident) = self.cache.pages.get_mut(&key) else { return };
        if resident.due.take_if(|due| *due < self.next_checkpoint).is_none() {
            return;
        }
        self.encoded.clear();
        resident.page.encode(&mut self.encoded);
        let place = disk.append(Kind::Index, &self.encoded, checksum(&self.encoded));
        disk.ledger.hold(place);
        disk.ledger.release(self.table.insert(key, place).unwrap_or_default());
        self.delta.set_page(key, Some(place));
    }
}
