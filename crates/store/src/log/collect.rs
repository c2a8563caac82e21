//! Collection: condemn some segments, walk the index and move whatever is in them, checkpoint, and give them up.
//!
//! Walking the index, and not the segments, means that a piece needs no header to say whose it is, that neighbouring
//! blocks end up side by side, and that a page is rewritten once for all of its moved pieces.

use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::disk::Disk;
use super::format::page::PageKey;
use super::format::{Kind, SegmentId};
use super::index::Name;
use super::io::SECTOR_BYTES;
use super::plan::{self, Urge};
use super::reads::{Fetched, Reader};
use super::walk::{Batch, Walk};
use super::{Log, Progress};

/// Under load a pass copies this much for each byte that the journal takes, and else one batch after each pause.
const COPIED_FOR_EACH_WRITTEN: u64 = 2;
const PAUSE: Duration = Duration::from_millis(10);
const MOST_ALLOWANCE_BYTES: u64 = 16 << 20;
/// Thoroughness at rest may copy this much for each byte written, so that a trickle cannot wear out the disk.
const CREDIT_FOR_EACH_WRITTEN: u64 = 4;

#[derive(Clone, Copy)]
enum Stage {
    Committed,
    /// Retired pieces are about to be removed, so waiting is cheaper than moving them.
    Draining {
        until: Instant,
    },
    Loose,
    Checkpoint(u64),
}

struct Pass {
    stage: Stage,
    condemned: Vec<SegmentId>,
    walk: Walk,
    /// False if only pages are to move.
    visits_every_page: bool,
    /// What the walk has seen in each segment that was finished before it began, if the ledger is in doubt.
    recount: Option<HashMap<SegmentId, u32>>,
}

#[derive(Default)]
pub(super) struct Collector {
    pass: Option<Pass>,
    pub should_plan: bool,
    pub credit_bytes: u64,
    allowance_bytes: u64,
    journal_bytes: u64,
    paused_until: Option<Instant>,
}

impl Collector {
    fn spend(&mut self, bytes: u64) {
        self.allowance_bytes = self.allowance_bytes.saturating_sub(bytes);
        self.credit_bytes = self.credit_bytes.saturating_sub(bytes);
    }

    pub fn is_recounting(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.recount.is_some())
    }

    pub fn handle_fetched(&mut self, fetched: Fetched) {
        if let Some(pass) = &mut self.pass {
            pass.walk.fetched = Some(fetched);
        }
    }
}

impl Log {
    pub(super) fn advance_collector(&mut self, now: Instant) -> Progress {
        let Self { collector, journal, disk, .. } = self;
        let written_bytes = journal.total_bytes - std::mem::replace(&mut collector.journal_bytes, journal.total_bytes);
        let segments = |total_bytes| total_bytes / u64::from(self.tuning.small_segment_bytes);
        collector.should_plan |= segments(journal.total_bytes) != segments(journal.total_bytes - written_bytes);
        collector.allowance_bytes =
            (collector.allowance_bytes + COPIED_FOR_EACH_WRITTEN * written_bytes).min(MOST_ALLOWANCE_BYTES);
        collector.credit_bytes =
            (collector.credit_bytes + CREDIT_FOR_EACH_WRITTEN * written_bytes).min(2 * disk.ledger.file_bytes);

        let Some(mut pass) = self.collector.pass.take() else {
            self.collector.pass = std::mem::take(&mut self.collector.should_plan).then(|| self.plan()).flatten();
            return if self.collector.pass.is_some() { Progress::Made } else { Progress::Blocked };
        };
        if matches!(pass.stage, Stage::Checkpoint(number) if self.checkpoints.completed >= number) {
            pass.condemned.into_iter().for_each(|segment| self.disk.discard(segment, !self.pace.is_resting()));
            self.collector.should_plan = true;
            return Progress::Made;
        }
        let progress = self.advance_pass(&mut pass, now);
        self.collector.pass = Some(pass);
        progress
    }

    fn plan(&mut self) -> Option<Pass> {
        let urge = if self.disk.is_tight() {
            Urge::Tight
        } else if self.pace.is_resting() {
            Urge::Thorough(self.collector.credit_bytes)
        } else {
            Urge::Lazy
        };
        let condemned = plan::choose(&self.disk, &self.tuning, urge);
        let recounting = std::mem::take(&mut self.index.pages.miscounted);
        if condemned.is_empty() && !recounting {
            return None;
        }
        condemned.iter().for_each(|&segment| self.disk.ledger.update(segment, |account| account.condemned = true));
        self.journal.close_frame(&mut self.disk);
        for kind in Kind::ALL {
            let active = self.disk.stream(kind).active.map(|active| active.position.segment);
            if active.is_some_and(|segment| recounting || self.disk.ledger.account(segment).condemned) {
                self.disk.end_segment(kind);
            }
        }
        let visits_every_page = recounting || condemned.iter().any(|segment| segment.kind() != Kind::Index);
        let recount = recounting.then(|| self.begin_recount());
        Some(Pass { stage: Stage::Committed, condemned, walk: Walk::default(), visits_every_page, recount })
    }

    fn begin_recount(&self) -> HashMap<SegmentId, u32> {
        let counted =
            self.disk.ledger.accounts().filter(|(id, account)| id.kind() != Kind::Index && account.live_bytes > 0);
        let mut seen: HashMap<_, u32> = counted.map(|(segment, _)| (segment, 0)).collect();
        for place in self.index.pending.values().map(|piece| piece.place) {
            seen.entry(place.segment).and_modify(|bytes| *bytes += place.length);
        }
        seen
    }

    fn advance_pass(&mut self, pass: &mut Pass, now: Instant) -> Progress {
        match pass.walk.take_fetched() {
            Some((Batch::Pages(keys), fetched)) => {
                keys.into_iter().for_each(|key| self.collect_page(pass, key, &fetched))
            }
            Some((Batch::Pieces(names), fetched)) => {
                names.into_iter().for_each(|name| self.index.relocate(&mut self.disk, name, &fetched));
            }
            None => {}
        }
        let crowded = self.disk.is_backed_up(Kind::Packed) || self.index.pages.dirty.len() >= self.dirty_page_limit();
        if pass.walk.is_fetching() || crowded || matches!(pass.stage, Stage::Checkpoint(_)) {
            return Progress::Blocked;
        }
        let hurried = self.pace.is_resting() || self.disk.is_full() || self.collector.allowance_bytes > 0;
        if let Some(until) = self.collector.paused_until.filter(|&until| now < until && !hurried) {
            return Progress::Until(until);
        }
        self.collector.paused_until = Some(now + PAUSE.min(self.tuning.tick));
        if let Some(bytes) = pass.walk.fetch_pieces(&mut self.index, &mut self.disk, Reader::Collector) {
            self.collector.spend(bytes);
            return Progress::Made;
        }
        self.advance_stage(pass, now)
    }

    fn advance_stage(&mut self, pass: &mut Pass, now: Instant) -> Progress {
        match pass.stage {
            Stage::Committed => {
                let (every, disk) = (pass.visits_every_page, &mut self.disk);
                let wanted = |disk: &Disk, place| every || disk.ledger.is_condemned(place);
                if let Some(pages) = pass.walk.fetch_pages(&self.index, disk, Reader::Collector, wanted) {
                    self.collector.spend((pages * SECTOR_BYTES) as u64);
                } else {
                    for (segment, seen) in pass.recount.take().unwrap_or_default() {
                        disk.ledger.update(segment, |account| account.live_bytes = account.live_bytes.min(seen));
                    }
                    pass.stage = Stage::Draining { until: now + 2 * self.tuning.tick };
                }
            }
            Stage::Draining { until } => {
                let accounts = || pass.condemned.iter().map(|&segment| self.disk.ledger.account(segment));
                let has_retired = accounts().any(|account| account.retired_pieces > 0);
                if has_retired && now < until {
                    return Progress::Until(until.min(now + PAUSE));
                }
                let is_condemned = |place| self.disk.ledger.is_condemned(place);
                pass.walk.add_loose(&self.index.pending, is_condemned);
                if has_retired {
                    pass.walk.add_loose(&self.index.retired, is_condemned);
                }
                pass.stage = Stage::Loose;
            }
            Stage::Loose => pass.stage = Stage::Checkpoint(self.checkpoints.request()),
            Stage::Checkpoint(_) => return Progress::Blocked,
        }
        Progress::Made
    }

    fn collect_page(&mut self, pass: &mut Pass, key: PageKey, fetched: &Fetched) {
        let (pages, disk) = (&mut self.index.pages, &mut self.disk);
        pages.load(disk, key, fetched);
        if pages.table.get(&key).is_some_and(|&place| disk.ledger.is_condemned(place)) {
            pages.edit(disk, key);
        }
        let Some(resident) = pages.cache.pages.get(&key).filter(|_| pass.visits_every_page) else { return };
        for (at, place) in resident.page.slots.iter().map(|slot| slot.piece.place).enumerate() {
            if disk.ledger.is_condemned(place) {
                pass.walk.pieces.push_back(Name { block: key.block(at), loose: None });
            } else if let Some(seen) = pass.recount.as_mut().and_then(|recount| recount.get_mut(&place.segment)) {
                *seen = seen.saturating_add(place.length);
            }
        }
    }
}
