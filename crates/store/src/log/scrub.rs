//! Scrubbing: reading back every page, every piece and both copies of the catalog.

use std::time::{Duration, Instant};

use super::format::Kind;
use super::format::page::PageKey;
use super::index::Name;
use super::reads::{Fetched, Reader};
use super::walk::{Batch, Walk};
use super::{Log, Progress};
use crate::ScrubProgress;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Beginning,
    Committed,
    Loose,
    Catalog(u64),
}

pub(super) struct Scrubber {
    stage: Stage,
    walk: Walk,
    period: Duration,
    passes: u64,
    /// It goes at full speed until `passes` reaches this.
    wanted_passes: u64,
    /// Whether the pass under way must give way to one that starts after a request.
    restarting: bool,
    pages_done: usize,
    /// When it last took pages, and how many.
    last_batch: (Instant, usize),
}

impl Scrubber {
    /// Goes on after `reached`, so that a server that restarts often still gets round.
    pub fn new(period: Duration, reached: Option<PageKey>, pages_done: usize, now: Instant) -> Self {
        let mut walk = Walk::default();
        walk.after = reached;
        let (stage, last_batch) = (Stage::Committed, (now, 1));
        Self { stage, walk, period, passes: 0, wanted_passes: 0, restarting: false, pages_done, last_batch }
    }

    pub fn reached(&self) -> Option<PageKey> {
        self.walk.after
    }

    pub fn request(&mut self) -> u64 {
        (self.wanted_passes, self.restarting) = (self.passes + 1, true);
        self.wanted_passes
    }

    pub fn progress(&self, pages: usize) -> ScrubProgress {
        let permille = if self.restarting { 0 } else { (1000 * self.pages_done / pages.max(1)).min(999) as u16 };
        ScrubProgress { passes: self.passes, running: self.passes < self.wanted_passes, permille }
    }

    pub fn handle_fetched(&mut self, fetched: Fetched) {
        self.walk.fetched = Some(fetched);
    }

    fn restart(&mut self) {
        (self.stage, self.walk, self.restarting, self.pages_done) = (Stage::Beginning, Walk::default(), false, 0);
    }

    /// When the next batch is due, for a pass over `pages` to take the period.
    fn due(&self, pages: usize) -> Option<Instant> {
        let (at, taken) = self.last_batch;
        let pause =
            self.period.min(Duration::from_secs(u32::MAX.into())).mul_f64(taken as f64 / pages.max(taken) as f64);
        (self.passes >= self.wanted_passes).then(|| at + pause)
    }
}

impl Log {
    pub(super) fn advance_scrubber(&mut self, now: Instant) -> Progress {
        match self.scrubber.walk.take_fetched() {
            Some((Batch::Pages(keys), fetched)) => keys.into_iter().for_each(|key| self.scrub_page(key, &fetched)),
            Some((Batch::Pieces(names), fetched)) => {
                names.into_iter().for_each(|name| self.index.verify(&mut self.disk, name, &fetched));
            }
            None => {}
        }
        if self.scrubber.walk.is_fetching() {
            return Progress::Blocked;
        }
        if self.scrubber.restarting {
            self.scrubber.restart();
        }
        let Self { scrubber, index, disk, .. } = self;
        if scrubber.walk.fetch_pieces(index, disk, Reader::Scrubber).is_some() {
            return Progress::Made;
        }
        match scrubber.stage {
            Stage::Catalog(checkpoint) if self.checkpoints.completed < checkpoint => return Progress::Blocked,
            Stage::Catalog(_) => {
                scrubber.passes += 1;
                scrubber.last_batch.0 = now;
                scrubber.restart();
            }
            Stage::Loose => scrubber.stage = Stage::Catalog(self.checkpoints.request_with_check()),
            _ if scrubber.due(index.pages.table.len()).is_some_and(|due| now < due) => {
                return scrubber.due(index.pages.table.len()).map_or(Progress::Made, Progress::Until);
            }
            Stage::Beginning => {
                // An open file outlives its name, and hides that it was deleted or replaced.
                self.journal.close_frame(disk);
                Kind::ALL.into_iter().for_each(|kind| disk.end_segment(kind));
                disk.shrink(true);
                scrubber.stage = Stage::Committed;
            }
            Stage::Committed => match scrubber.walk.fetch_pages(index, disk, Reader::Scrubber, |_, _| true) {
                Some(pages) => (scrubber.last_batch, scrubber.pages_done) = ((now, pages), scrubber.pages_done + pages),
                None => {
                    scrubber.walk.add_loose(&index.pending, |place| place.length > 0);
                    scrubber.stage = Stage::Loose;
                }
            },
        }
        Progress::Made
    }

    fn scrub_page(&mut self, key: PageKey, fetched: &Fetched) {
        let (pages, disk) = (&mut self.index.pages, &mut self.disk);
        if pages.absent(key).is_some() {
            pages.load(disk, key, fetched);
        } else if pages.table.get(&key).is_some_and(|&place| disk.read(place, fetched).is_none()) {
            tracing::warn!("a page of the store's index is damaged, and will be written again from memory");
            pages.edit(disk, key);
        }
        let Some(resident) = pages.cache.pages.get(&key) else { return };
        let stored = resident.page.slots.iter().enumerate().filter(|(_, slot)| slot.piece.place.length > 0);
        self.scrubber.walk.pieces.extend(stored.map(|(at, _)| Name { block: key.block(at), loose: None }));
    }
}
