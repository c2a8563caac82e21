//! Which entries of a shared log a member holds, by sector, and which of them it may drop.
//!
//! An entry that this member holds, and that q members are known to have stored, becomes the **floor** of
//! its sectors. No read can return anything lower there. So an entry is dropped once *all* its sectors
//! have a higher floor, and hot sectors never fill the log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use stonework_log::Tops;
use stonework_map::PublicKey;
use stonework_mutant::mutant;
use stonework_wire::{Ask, EntryName, Named, Sectors};

/// An entry that the member holds.
#[derive(Clone, Copy)]
pub struct Held {
    pub sectors: Sectors,
    pub charge: u64,
    pub fragments_bytes: usize,
    /// The client whose share it takes.
    pub author: PublicKey,
    /// Whether it has found other entries on its sectors, and has yet to be shown q tags.
    pub awaits_tags: bool,
}

#[derive(Default)]
pub struct Registers {
    held: BTreeMap<EntryName, Held>,
    /// An entry that is the highest of some sector is never dropped, so this never has to fall.
    highest: Tops<Named>,
    floors: Tops<Named>,
    /// Each entry under the first of its sectors that has no higher floor, which is all that keeps it.
    /// A new floor thus finds what it drops without a look at any other entry.
    kept_by: BTreeSet<(u64, EntryName)>,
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

    pub fn has_entries_on(&self, sectors: Range<u64>) -> bool {
        self.highest.runs(sectors).next().is_some()
    }

    pub fn has_floors(&self) -> bool {
        self.floors.runs(0..u64::MAX).next().is_some()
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
        self.kept_by
            .insert((keeper.expect("it is not superseded"), name));
        self.highest.raise(sectors.range(), named);
        self.used_bytes += held.charge;
        *self.shares.entry(held.author).or_default() += held.charge;
        assert!(self.held.insert(name, held).is_none());
    }

    pub fn note_tags(&mut self, name: &EntryName) {
        (self.held.entry(*name)).and_modify(|held| held.awaits_tags = false);
    }

    /// Makes an entry the floor of its sectors, and returns those that are dropped.
    pub fn raise_floor(&mut self, floor: Named) -> Vec<EntryName> {
        self.floors.raise(floor.sectors.range(), floor);

        let (mut dropped, mut from) = (Vec::new(), (floor.sectors.start, EntryName::default()));
        while let Some(&(sector, name)) = self.kept_by.range(from..).next()
            && sector < floor.sectors.end
        {
            if name >= floor.name {
                from = (sector + 1, EntryName::default());
                continue;
            }
            from = (sector, name);
            self.kept_by.remove(&from);
            let sectors = self.held[&name].sectors;
            match self.keeper(&Named { name, sectors }, sector) {
                Some(keeper) if !mutant!(collects_by_one_sector) => {
                    self.kept_by.insert((keeper, name));
                }
                _ => dropped.push(name),
            }
        }

        for name in &dropped {
            let held = self.held.remove(name).expect("it was kept");
            self.used_bytes -= held.charge;
            let share = self.shares.entry(held.author).or_default();
            *share -= held.charge;
            if *share == 0 {
                self.shares.remove(&held.author);
            }
        }
        dropped
    }

    /// The entries that are the highest of some sector, in ascending order, and the sector at which the
    /// answer stops.
    pub fn highest(&self, sectors: Range<u64>) -> (Vec<Named>, u64) {
        first_runs(&self.highest, sectors)
    }

    /// Like [`Self::highest`], of the entries below a bound. It is `None` if one may have been dropped.
    /// A reader would otherwise fall through the gap, to an entry that is older still.
    pub fn highest_below(&self, sectors: Range<u64>, bound: &Named) -> Option<(Vec<Named>, u64)> {
        let is_passed = |(_, floor): (_, &Named)| floor >= bound;
        if self.floors.runs(sectors.clone()).any(is_passed) && !mutant!(names_below_floor) {
            return None;
        }

        // The sectors that have no entry yet, by their ends.
        let mut open = BTreeMap::from([(sectors.end, sectors.start)]);
        let mut tops = Tops::default();
        let lower = self.held.range(..=bound.name).rev();
        let lower = lower.map(|(&name, &Held { sectors, .. })| Named { name, sectors });
        for named in lower.filter(|named| named < bound) {
            let Sectors { start, end, .. } = named.sectors;
            while let Some((&gap_end, &gap_start)) = open
                .range((Bound::Excluded(start), Bound::Unbounded))
                .next()
                && gap_start < end
            {
                open.remove(&gap_end);
                tops.raise(start.max(gap_start)..end.min(gap_end), named);
                let rests = [(start, gap_start), (gap_end, end)];
                open.extend(rests.into_iter().filter(|(end, start)| start < end));
            }
            if open.is_empty() {
                break;
            }
        }
        Some(first_runs(&tops, sectors))
    }

    /// The first of the entry's sectors, from this one on, that has no higher floor.
    fn keeper(&self, named: &Named, from: u64) -> Option<u64> {
        self.floors.first_not_above(from..named.sectors.end, named)
    }
}

fn first_runs(tops: &Tops<Named>, sectors: Range<u64>) -> (Vec<Named>, u64) {
    let mut runs = tops.runs(sectors.clone());
    let first = runs.by_ref().take(Ask::MAX_RUNS);
    let mut named: Vec<_> = first.map(|(_, named)| *named).collect();
    named.sort_unstable();
    named.dedup();
    (named, runs.next().map_or(sectors.end, |(run, _)| run.start))
}
