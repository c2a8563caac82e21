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
use super::ledger::Pool;
use super::plan::{self, Urge};
use super::reads::{Fetched, Reader};
use super::walk::{Batch, Walk};
use super::{Log, Progress};

/// Under load a pass copies this much for each byte that the journal takes, and else one batch after each pause.
const COPIED_FOR_EACH_WRITTEN: u64 = 2;
const PAUSE: Duration = Duration::from_millis(10);
const CHARGE_FOR_A_PAGE_BYTES: u64 = 2048;
const MOST_ALLOWANCE_BYTES: u64 = 16 << 20;
/// A pass that is behind takes one more batch's worth for each so much that the journal took since its last step.
const WRITTEN_FOR_A_BATCH_BYTES: u64 = 64 << 10;
const MOST_HASTE: u64 = 31;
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
    pool: Pool,
    stage: Stage,
    condemned: Vec<SegmentId>,
    walk: Walk,
    /// What the walk has seen in each segment that was finished before it began, if the ledger is in doubt.
    recount: Option<HashMap<SegmentId, u32>>,
}

pub(super) struct Collector {
    pass: Option<Pass>,
    pub should_plan: bool,
    credit_bytes: u64,
    allowance_bytes: u64,
    /// The journal's total at the last look.
    journal_bytes: u64,
    /// The same, at the last step of a pass.
    stepped_at_bytes: u64,
    paused_until: Option<Instant>,
}

impl Collector {
    pub fn new(credit_bytes: u64) -> Self {
        Self {
            pass: None,
            should_plan: false,
            credit_bytes,
            allowance_bytes: 0,
            journal_bytes: 0,
            stepped_at_bytes: 0,
            paused_until: None,
        }
    }

    pub fn is_recounting(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.recount.is_some())
    }

    pub fn handle_fetched(&mut self, fetched: Fetched) {
        if let Some(pass) = &mut self.pass {
            pass.walk.fetched = Some(fetched);
        }
    }

    fn earn(&mut self, journal_bytes: u64, stored_bytes: u64, plan_every_bytes: u64) {
        self.should_plan |= journal_bytes / plan_every_bytes != self.journal_bytes / plan_every_bytes;
        let written_bytes = journal_bytes - std::mem::replace(&mut self.journal_bytes, journal_bytes);
        self.allowance_bytes =
            (self.allowance_bytes + COPIED_FOR_EACH_WRITTEN * written_bytes).min(MOST_ALLOWANCE_BYTES);
        self.credit_bytes = (self.credit_bytes + CREDIT_FOR_EACH_WRITTEN * written_bytes).min(2 * stored_bytes);
    }

    fn spend(&mut self, bytes: u64) {
        self.allowance_bytes = self.allowance_bytes.saturating_sub(bytes);
        self.credit_bytes = self.credit_bytes.saturating_sub(bytes);
    }
}

impl Log {
    pub(super) fn advance_collector(&mut self, pool: Pool, now: Instant) -> Progress {
        let collector = &mut self.collectors[pool as usize];
        collector.earn(self.journal.total_bytes, self.disk.ledger.file_bytes, self.tuning.small_segment_bytes.into());
        let (pass, progress) = match collector.pass.take() {
            None if std::mem::take(&mut collector.should_plan) => {
                self.plan(pool).map_or((None, Progress::Blocked), |pass| (Some(pass), Progress::Made))
            }
            None => (None, Progress::Blocked),
            Some(Pass { stage: Stage::Checkpoint(number), condemned, .. }) if self.checkpoints.completed >= number => {
                condemned.into_iter().for_each(|segment| self.disk.discard(segment, !self.pace.is_resting()));
                self.collectors.iter_mut().for_each(|collector| collector.should_plan = true);
                (None, Progress::Made)
            }
            Some(mut pass) => {
                let progress = self.advance_pass(&mut pass, now);
                (Some(pass), progress)
            }
        };
        self.collectors[pool as usize].pass = pass;
        progress
    }

    fn plan(&mut self, pool: Pool) -> Option<Pass> {
        // A thorough pass over the pieces is about to leave nearly every page dead.
        let too_early = pool == Pool::Pages && self.collectors[Pool::Pieces as usize].pass.is_some();
        let urge = if self.disk.is_tight() {
            Urge::Tight
        } else if self.pace.is_resting() && !too_early {
            Urge::Thorough(self.collectors[pool as usize].credit_bytes)
        } else {
            Urge::Lazy
        };
        let condemned = plan::choose(&self.disk, &self.tuning, pool, urge);
        let recounting = pool == Pool::Pieces && std::mem::take(&mut self.index.pages.miscounted);
        if condemned.is_empty() && !recounting {
            return None;
        }
        condemned.iter().for_each(|&segment| self.disk.ledger.update(segment, |account| account.condemned = true));
        self.journal.close_frame(&mut self.disk);
        for kind in Kind::ALL {
            let active = self.disk.stream(kind).segment();
            if active.is_some_and(|segment| recounting || self.disk.ledger.account(segment).condemned) {
                self.disk.end_segment(kind);
            }
        }
        let recount = recounting.then(|| self.begin_recount());
        Some(Pass { pool, stage: Stage::Committed, condemned, walk: Walk::default(), recount })
    }

    fn begin_recount(&self) -> HashMap<SegmentId, u32> {
        let counted =
            self.disk.ledger.accounts().filter(|&(id, account)| Pool::of(id) == Pool::Pieces && account.live_bytes > 0);
        let mut seen: HashMap<_, u32> = counted.map(|(segment, _)| (segment, 0)).collect();
        for place in self.index.pending.iter().map(|(_, piece)| piece.place) {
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
        let collector = &mut self.collectors[pass.pool as usize];
        let hurried = self.pace.is_resting() || self.disk.is_full() || collector.allowance_bytes > 0;
        if let Some(until) = collector.paused_until.filter(|&until| now < until && !hurried) {
            return Progress::Until(until);
        }
        collector.paused_until = Some(now + PAUSE);
        // A step comes once in a turn of the loop at best, and a turn can take any number of writes.
        let written_bytes =
            collector.journal_bytes - std::mem::replace(&mut collector.stepped_at_bytes, collector.journal_bytes);
        let is_behind = plan::is_behind(&self.disk, &self.tuning, pass.pool);
        pass.walk.haste =
            if is_behind { (written_bytes / WRITTEN_FOR_A_BATCH_BYTES).min(MOST_HASTE) as usize } else { 0 };
        if let Some(bytes) = pass.walk.fetch_pieces(&mut self.index, &mut self.disk, Reader::Collector(pass.pool)) {
            collector.spend(bytes);
            return Progress::Made;
        }
        self.advance_stage(pass, now)
    }

    fn advance_stage(&mut self, pass: &mut Pass, now: Instant) -> Progress {
        let (pool, disk) = (pass.pool, &mut self.disk);
        match pass.stage {
            Stage::Committed => {
                let wanted = |disk: &Disk, place| pool == Pool::Pieces || disk.ledger.is_condemned(place);
                if let Some(pages) = pass.walk.fetch_pages(&self.index, disk, Reader::Collector(pool), wanted) {
                    self.collectors[pool as usize].spend(pages as u64 * CHARGE_FOR_A_PAGE_BYTES);
                    return Progress::Made;
                }
                for (segment, seen) in pass.recount.take().unwrap_or_default() {
                    disk.ledger.update(segment, |account| account.live_bytes = account.live_bytes.min(seen));
                }
                pass.stage = match pool {
                    Pool::Pieces => Stage::Draining { until: now + 2 * self.tuning.tick },
                    Pool::Pages => Stage::Loose,
                };
            }
            Stage::Draining { until } => {
                let has_retired = pass.condemned.iter().any(|&segment| disk.ledger.account(segment).retired_pieces > 0);
                if has_retired && now < until {
                    return Progress::Until(until.min(now + PAUSE));
                }
                let is_condemned = |place| disk.ledger.is_condemned(place);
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
        let Some(resident) = pages.cache.pages.get(&key) else { return };
        if pass.pool == Pool::Pages {
            pages.edit(disk, key);
            return;
        }
        for (at, place) in resident.page.slots.iter().map(|slot| slot.piece.place).enumerate() {
            if disk.ledger.is_condemned(place) {
                pass.walk.pieces.push_back(Name { block: key.block(at), loose: None });
            } else if let Some(seen) = pass.recount.as_mut().and_then(|recount| recount.get_mut(&place.segment)) {
                *seen = seen.saturating_add(place.length);
            }
        }
    }
}
