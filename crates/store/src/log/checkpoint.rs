//! Checkpoints: the store at one moment, written out in small steps while it goes on changing.

use super::Log;
use super::cache::PAGE_MEMORY_BYTES;
use super::catalog::Catalog;
use super::collect::Collector;
use super::format::Kind;
use super::format::catalog::{Delta, Root};
use super::format::frame::{Entry, EntryWriter};
use super::io::{Done, Task};

/// With `Tuning::tail_bytes`, these bound the work of a start: entries to replay, and pages to read for them.
const TAIL_ENTRIES: u64 = 1 << 20;
const DIRTY_PAGES: usize = 1 << 15;
const PAGES_IN_A_STEP: usize = 32;

/// The last step of a checkpoint, which goes to a chore and comes back.
pub(crate) struct Commit {
    catalog: Catalog,
    delta: Delta,
    is_snapshot: bool,
    nonce: u64,
}

enum Stage {
    Idle(Catalog),
    /// Holds how many pages were dirty at the last step.
    WritingPages(Catalog, usize),
    /// Waits for all that the catalog is about to point to.
    Syncing(Box<Commit>),
    Committing,
}

pub(super) struct Checkpoints {
    stage: Stage,
    /// The writes, by stream, that the one under way rests on.
    rests_on: [u64; 3],
    begun: u64,
    pub completed: u64,
    wanted: u64,
    check_catalog: bool,
}

impl Checkpoints {
    pub fn new(catalog: Catalog) -> Self {
        let wanted = u64::from(catalog.suspect);
        Self { stage: Stage::Idle(catalog), rests_on: [0; 3], begun: 0, completed: 0, wanted, check_catalog: false }
    }

    /// Asks for a checkpoint of this moment or a later one. It is durable when `completed` reaches the result.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.begun + 1;
        self.wanted
    }

    /// As `request`, and both copies of the catalog are read back and mended.
    pub fn request_with_check(&mut self) -> u64 {
        self.check_catalog = true;
        self.request()
    }

    pub fn is_idle(&self) -> bool {
        self.completed >= self.wanted
    }
}

impl Log {
    pub(super) fn dirty_page_limit(&self) -> usize {
        (self.index.pages.cache.budget_bytes / 8 / PAGE_MEMORY_BYTES).clamp(1, DIRTY_PAGES)
    }

    /// Takes one step, and says whether it could.
    pub(super) fn advance_checkpoint(&mut self) -> bool {
        let long_tail = self.journal.tail_bytes >= self.tuning.tail_bytes || self.journal.tail_entries >= TAIL_ENTRIES;
        if long_tail || self.index.pages.dirty.len() >= self.dirty_page_limit() {
            self.checkpoints.request();
        }
        let synced = |kind: &Kind| self.disk.stream(*kind).durable_below >= self.checkpoints.rests_on[*kind as usize];
        let may_commit = Kind::ALL.iter().all(synced) && !self.disk.space.was_refused();
        self.checkpoints.stage = match std::mem::replace(&mut self.checkpoints.stage, Stage::Committing) {
            Stage::Idle(catalog) if !self.checkpoints.is_idle() => self.begin_checkpoint(catalog),
            Stage::WritingPages(catalog, dirty) if !self.disk.is_backed_up(Kind::Index) => {
                self.write_pages(catalog, dirty)
            }
            Stage::Syncing(commit) if may_commit => self.commit(commit),
            Stage::Committing if self.disk.committed.is_some() => self.end_checkpoint(),
            waiting => {
                self.checkpoints.stage = waiting;
                return false;
            }
        };
        true
    }

    fn begin_checkpoint(&mut self, mut catalog: Catalog) -> Stage {
        catalog.suspect |= std::mem::take(&mut self.checkpoints.check_catalog);
        self.journal.close_frame(&mut self.disk);
        (self.journal.tail_bytes, self.journal.tail_entries) = (0, 0);
        self.checkpoints.begun += 1;
        self.checkpoints.rests_on = Kind::ALL.map(|kind| self.disk.cut(kind));

        let mut pending = EntryWriter::default();
        for ((block, version), piece) in self.index.pending.iter() {
            pending.push(&Entry::Piece(block, version, piece.place));
        }
        let pages = &mut self.index.pages;
        pages.delta.set_root(Root {
            disk: self.id,
            salt: self.journal.salt,
            tail: self.disk.journal_end(),
            next_frame: self.disk.stream(Kind::Journal).next_number(),
            next_serial: self.disk.space.next_serial,
            miscounted: pages.miscounted || self.collectors.iter().any(Collector::is_recounting),
            scrubbed_to: self.scrubber.reached(),
        });
        pages.delta.set_pending(&pending.bytes);
        self.notes.save(&mut pages.delta, catalog.broken);
        self.disk.ledger.save(&mut pages.delta, catalog.broken);
        pages.freeze(catalog.broken);
        Stage::WritingPages(catalog, 0)
    }

    /// Writes pages faster than they are dirtied, so that the checkpoint ends before the next is due.
    fn write_pages(&mut self, catalog: Catalog, dirty_before: usize) -> Stage {
        let pages = &mut self.index.pages;
        for _ in 0..PAGES_IN_A_STEP.max(2 * (pages.dirty.len() - dirty_before)) {
            let Some(key) = pages.frozen.pop_first() else { break };
            pages.write_if_frozen(&mut self.disk, key);
        }
        if !pages.frozen.is_empty() {
            return Stage::WritingPages(catalog, pages.dirty.len());
        }
        self.checkpoints.rests_on[Kind::Index as usize] = self.disk.cut(Kind::Index);
        let (delta, is_snapshot) = (std::mem::take(&mut pages.delta), catalog.broken);
        Stage::Syncing(Box::new(Commit { catalog, delta, is_snapshot, nonce: rand::random_range(1..=u64::MAX) }))
    }

    fn commit(&mut self, mut commit: Box<Commit>) -> Stage {
        self.disk.traffic.written_bytes += 2 * commit.delta.0.len() as u64;
        self.disk.queue.push(Task::Chore(Box::new(move || {
            let result = commit.catalog.commit(&commit.delta, commit.is_snapshot, commit.nonce);
            Done::Committed(commit, result)
        })));
        Stage::Committing
    }

    fn end_checkpoint(&mut self) -> Stage {
        let Some((commit, result)) = self.disk.committed.take() else { return Stage::Committing };
        if let Err(error) = result {
            self.disk.handle_error(&error);
            return Stage::Syncing(commit);
        }
        self.disk.space.catalog_bytes = commit.catalog.used_bytes();
        if commit.catalog.broken {
            self.checkpoints.request();
        } else {
            self.checkpoints.completed = self.checkpoints.begun;
        }
        Stage::Idle(commit.catalog)
    }
}
