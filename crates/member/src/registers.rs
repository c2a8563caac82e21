//! Which entries of a shared log a member holds, by sector, and which of them it may drop.
//!
//! An entry that this member holds, and that q members are known to have stored, becomes the **floor** of
//! its sectors. No read can return anything lower there. So an entry is dropped once *all* its sectors
//! have a higher floor, and hot sectors never fill the log.
//!
//! An entry that was announced here, and has been stored only elsewhere, is *missed*. It keeps its room as long as
//! if it were held, since its name stays in memory for that long.

use std::collections::{BTreeMap, BTreeSet};

use stonework_log::Tops;
use stonework_map::PublicKey;
use stonework_mutant::mutant;
use stonework_wire::{EntryName, Named, Sectors};

/// What an entry or an announcement takes of the log's quota.
#[derive(Clone, Copy)]
pub struct Charge {
    pub bytes: u64,
    /// The client whose share it takes.
    pub author: PublicKey,
}

/// An entry that the member holds.
#[derive(Clone, Copy)]
pub struct Held {
    pub sectors: Sectors,
    pub charge: Charge,
    pub fragments_bytes: usize,
    /// Whether it has found other entries on its sectors, and has yet to be shown q tags.
    pub awaits_tags: bool,
}

#[derive(Default)]
pub struct Registers {
    held: BTreeMap<EntryName, Held>,
    missed: BTreeMap<Named, Charge>,
    /// An entry that is the highest of some sector is never dropped, so this never has to fall.
    highest: Tops<Named>,
    floors: Tops<Named>,
    /// Each entry under the first of its sectors that has no higher floor, which is all that keeps it.
    /// A new floor thus finds what it drops without a look at any other entry.
    kept_by: BTreeSet<(u64, Named)>,
    used_bytes: u64,
    shares: BTreeMap<PublicKey, u64>,
}

impl Registers {
    pub fn get(&self, name: &EntryName) -> Option<&Held> {
        self.held.get(name)
    }

    pub fn names(&self) -> impl Iterator<Item = &EntryName> {
        self.held.keys()
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn used_by(&self, author: &PublicKey) -> u64 {
        self.shares.get(author).copied().unwrap_or(0)
    }

    /// Each sector's highest entry.
    pub fn highest(&self) -> &Tops<Named> {
        &self.highest
    }

    pub fn take_room(&mut self, charge: Charge) {
        self.used_bytes += charge.bytes;
        *self.shares.entry(charge.author).or_default() += charge.bytes;
    }

    pub fn free_room(&mut self, charge: Charge) {
        self.used_bytes -= charge.bytes;
        let share = self.shares.entry(charge.author).or_default();
        *share -= charge.bytes;
        if *share == 0 {
            self.shares.remove(&charge.author);
        }
    }

    /// Whether the member would have dropped this entry, had it held it.
    pub fn is_superseded(&self, named: &Named) -> bool {
        self.keeper(named, named.sectors.start).is_none()
    }

    /// Takes an entry that is neither held nor superseded.
    pub fn insert(&mut self, name: EntryName, held: Held) {
        let sectors = held.sectors;
        let named = Named { name, sectors };
        let keeper = self.keeper(&named, sectors.start);
        (self.kept_by).insert((keeper.expect("it is not superseded"), named));
        self.highest.raise(sectors.range(), named);
        if let Some(charge) = self.missed.remove(&named) {
            self.free_room(charge);
        }
        self.take_room(held.charge);
        assert!(self.held.insert(name, held).is_none());
    }

    /// Notes an entry whose announcement has been closed, and that is not held.
    pub fn miss(&mut self, named: Named, charge: Charge) {
        if let Some(keeper) = self.keeper(&named, named.sectors.start)
            && self.kept_by.insert((keeper, named))
        {
            self.missed.insert(named, charge);
            self.take_room(charge);
        }
    }

    pub fn note_tags(&mut self, name: &EntryName) {
        (self.held.entry(*name)).and_modify(|held| held.awaits_tags = false);
    }

    /// Makes an entry the floor of its sectors, and returns the held ones that are dropped.
    pub fn raise_floor(&mut self, floor: Named) -> Vec<EntryName> {
        self.floors.raise(floor.sectors.range(), floor);

        let (mut dropped, mut from) = (Vec::new(), (floor.sectors.start, Named::default()));
        while let Some(&(sector, named)) = self.kept_by.range(from..).next()
            && sector < floor.sectors.end
        {
            if named >= floor {
                from = (sector + 1, Named::default());
                continue;
            }
            from = (sector, named);
            self.kept_by.remove(&from);
            if let Some(keeper) = self.keeper(&named, sector)
                && !mutant!(collects_by_one_sector)
            {
                self.kept_by.insert((keeper, named));
                continue;
            }
            let charge = self.missed.remove(&named).unwrap_or_else(|| {
                dropped.push(named.name);
                self.held.remove(&named.name).expect("it was kept").charge
            });
            self.free_room(charge);
        }
        dropped
    }

    /// The first of the entry's sectors, from this one on, that has no higher floor.
    fn keeper(&self, named: &Named, from: u64) -> Option<u64> {
        self.floors.first_not_above(from..named.sectors.end, named)
    }
}
