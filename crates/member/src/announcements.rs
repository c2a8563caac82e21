//! The announcements of a shared log that are *open*: their entries may still come.
//!
//! An announcement is open until its entry arrives, its writer replaces it, or its writer says that q members have the
//! entry. Higher entries do not close it, since its replacement could land between those.
//!
//! A round ends at q answers, so this member may miss the entry or the replacement, and any message may arrive again
//! long afterwards. The writer therefore repeats which of its writes have [`Finished`], and the member keeps that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stonework_log::replica::whole_units;
use stonework_map::PublicKey;
use stonework_mutant::mutant;
use stonework_wire::{Announcement, Finished, Named, Sectors, WriterId};

use crate::registers::Charge;

/// A write, by its client, its writer and its serial.
type Write = (PublicKey, WriterId, u64);

pub struct Announcements {
    unit: u64,
    open: BTreeMap<Write, (Named, Charge)>,
    /// The same by name. A liar can announce another's entry too.
    by_name: BTreeSet<(Named, Write)>,
    /// How many there are for each run of blocks. Long trims come last, so that the others can be found by their starts.
    by_blocks: BTreeMap<(bool, u64, u64), usize>,
    /// That of each client's latest writer.
    finished: BTreeMap<PublicKey, Finished>,
}

impl Announcements {
    /// Any entry but a trim touches no more than this, with the rest of the blocks at its edges.
    const MAX_SHORT_RUN: u64 = 2 * Sectors::MAX_WRITTEN;

    pub fn new(unit_sectors: u64) -> Self {
        Self {
            unit: unit_sectors,
            open: BTreeMap::new(),
            by_name: BTreeSet::new(),
            by_blocks: BTreeMap::new(),
            finished: BTreeMap::new(),
        }
    }

    /// The name that is open for the same write as this announcement.
    pub fn rival_of(&self, client: PublicKey, announcement: &Announcement) -> Option<Named> {
        let write = (client, announcement.writer, announcement.serial);
        self.open.get(&write).map(|(named, _)| *named)
    }

    /// Whether this is a late copy of an announcement whose write has finished.
    pub fn is_late(&self, client: PublicKey, announcement: &Announcement) -> bool {
        (self.finished.get(&client))
            .is_some_and(|it| it.writer == announcement.writer && it.contains(announcement.serial))
            && !mutant!(reopens_finished_writes)
    }

    /// The room that the announcements of this entry have taken.
    pub fn charges_of(&self, named: Named) -> impl Iterator<Item = Charge> {
        self.writes_of(named).map(|write| self.open[&write].1)
    }

    /// Opens an announcement, in the place of any other of its write, whose charge it returns.
    pub fn open(&mut self, announcement: Announcement, charge: Charge) -> Option<Charge> {
        let write = (charge.author, announcement.writer, announcement.serial);
        let (replaced, named) = (self.close(write), announcement.named);
        self.open.insert(write, (named, charge));
        self.by_name.insert((named, write));
        *self.by_blocks.entry(self.run_of(&named)).or_default() += 1;
        replaced.map(|(_, charge)| charge)
    }

    /// Closes the announcements of an entry that has arrived, and returns their charges.
    pub fn close_stored(&mut self, named: Named) -> Vec<Charge> {
        let writes = Vec::from_iter(self.writes_of(named));
        let closed = writes.into_iter().filter_map(|write| self.close(write));
        closed.map(|(_, charge)| charge).collect()
    }

    /// Closes the announcements of a client's finished writes, and returns them.
    pub fn close_finished(&mut self, client: PublicKey, news: Finished) -> Vec<(Named, Charge)> {
        let own = self
            .open
            .range((client, news.writer, 0)..(client, news.writer, news.below));
        let writes = own
            .map(|(write, _)| *write)
            .filter(|it| news.contains(it.2));
        let writes = Vec::from_iter(writes);

        let extent = |it: &Finished| (it.below, std::cmp::Reverse(it.except.len()));
        let is_outdated = (self.finished.get(&client))
            .is_some_and(|known| known.writer == news.writer && extent(known) >= extent(&news));
        if news.below > 0 && !is_outdated {
            self.finished.insert(client, news);
        }
        writes.into_iter().filter_map(|it| self.close(it)).collect()
    }

    /// Those of these blocks that have an open announcement, as ascending runs of sectors.
    pub fn open_runs(&self, blocks: &Range<u64>) -> Vec<Range<u64>> {
        let first = blocks.start.saturating_sub(Self::MAX_SHORT_RUN);
        let short = self
            .by_blocks
            .range((false, first, 0)..(false, blocks.end, 0));
        let long = self.by_blocks.range((true, 0, 0)..(true, blocks.end, 0));
        let clip = |(&(_, start, end), _)| u64::max(start, blocks.start)..u64::min(end, blocks.end);
        let mut runs = Vec::from_iter(short.chain(long).map(clip).filter(|it| !it.is_empty()));

        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|next, last| {
            let is_joined = next.start <= last.end;
            if is_joined {
                last.end = last.end.max(next.end);
            }
            is_joined
        });
        runs
    }

    fn writes_of(&self, named: Named) -> impl Iterator<Item = Write> {
        let from = self.by_name.range((named, (PublicKey([0; 32]), 0, 0))..);
        from.map_while(move |&(other, write)| (other == named).then_some(write))
    }

    fn close(&mut self, write: Write) -> Option<(Named, Charge)> {
        let (named, charge) = self.open.remove(&write)?;
        self.by_name.remove(&(named, write));
        let run = self.run_of(&named);
        let count = self.by_blocks.get_mut(&run).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.by_blocks.remove(&run);
        }
        Some((named, charge))
    }

    fn run_of(&self, named: &Named) -> (bool, u64, u64) {
        let Range { start, end } = whole_units(&named.sectors.range(), self.unit);
        (end - start > Self::MAX_SHORT_RUN, start, end)
    }
}
