//! Reading everything now and then, so that rot is found while the peers can still mend it.
//!
//! Damage seldom comes alone: a whole file may be old, or a region of the disk bad. So a start reads some
//! parts at random, and damage in those or repeated damage later puts the disk *in doubt*. It is then
//! scrubbed at full speed, and the server does not count as in sync meanwhile.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use stonework_map::{SLOT_BYTES, SegmentId};
use stonework_storage::Damage;
use stonework_task::Signal;

use crate::contents::Contents;
use crate::io::Lane;
use crate::journal::Journal;
use crate::options::ScrubProgress;
use crate::parts::PartStore;
use crate::rows::Rows;
use crate::space::Space;

/// A pass at full speed reads about this many parts at once.
const BATCH_PARTS: usize = 32;

/// A start reads a part of each of so many pieces.
const SAMPLES: usize = 64;

/// So much damage since the last pass at full speed begins another.
const ALARMING_DAMAGE: u64 = 10;

/// The damage that reads and scrubs have found.
#[derive(Default)]
pub(crate) struct Findings {
    unpolled: RefCell<VecDeque<Damage>>,
    count: Cell<u64>,
    rotten_chunk: Cell<Option<u64>>,
    rotten_chunks: Cell<u64>,
}

impl Findings {
    pub fn report(&self, damage: Damage) {
        self.unpolled.borrow_mut().push_back(damage);
        self.count.update(|count| count + 1);

        // A dying disk has millions of bad parts, and the log must stay readable.
        let count = self.count.get();
        if count.is_power_of_two() {
            tracing::warn!(
                count,
                "the disk has damaged data\nhint: replace it if this recurs"
            );
        }
    }

    pub fn poll(&self) -> Option<Damage> {
        self.unpolled.borrow_mut().pop_front()
    }

    /// Notes that a page of the journal has rotted, in this chunk or an earlier one.
    pub fn note_rot(&self, chunk: u64) {
        if self.rotten_chunk.get() < Some(chunk) {
            tracing::warn!("the journal has a damaged page, so it is being rewritten");
            self.rotten_chunk.set(Some(chunk));
            self.rotten_chunks.update(|count| count + 1);
        }
    }

    /// The highest chunk that has been given to [`Findings::note_rot`].
    pub fn rotten_chunk(&self) -> Option<u64> {
        self.rotten_chunk.get()
    }
}

/// A pass has been asked for, so the one under way ends.
struct Superseded;

pub(crate) struct Scrub {
    journal: Rc<Journal>,
    contents: Rc<RefCell<Contents>>,
    rows: Rc<Rows>,
    parts: Rc<PartStore>,
    space: Rc<Space>,
    findings: Rc<Findings>,
    interval: Duration,
    /// Whether a pass has been asked for and has not begun, and whether such a pass is under way.
    is_asked: Cell<bool>,
    is_hurried: Cell<bool>,
    is_in_doubt: Cell<bool>,
    /// The count of damage when the last such pass ended.
    explained_damage: Cell<u64>,
    /// The bytes that a pass in the background may read now.
    credit_bytes: Cell<f64>,
    read_bytes: Cell<u64>,
    changed: Signal,
}

impl Scrub {
    pub fn new(
        (journal, contents): (Rc<Journal>, Rc<RefCell<Contents>>),
        (rows, parts): (Rc<Rows>, Rc<PartStore>),
        space: Rc<Space>,
        findings: Rc<Findings>,
        interval: Duration,
    ) -> Self {
        Self {
            journal,
            contents,
            rows,
            parts,
            space,
            findings,
            interval,
            is_asked: Cell::default(),
            is_hurried: Cell::default(),
            is_in_doubt: Cell::default(),
            explained_damage: Cell::default(),
            credit_bytes: Cell::default(),
            read_bytes: Cell::default(),
            changed: Signal::default(),
        }
    }

    pub fn ask(&self) {
        self.is_asked.set(true);
        self.read_bytes.set(0);
        self.changed.notify();
    }

    /// Has the disk in doubt until samples are read. It must be called before the scrub first runs.
    pub fn ask_for_samples(&self) {
        self.is_in_doubt.set(true);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.get()
    }

    pub fn progress(&self) -> ScrubProgress {
        ScrubProgress {
            running: self.is_asked.get() || self.is_hurried.get(),
            permille: (self.read_bytes.get() * 1000 / self.total_bytes()).min(999) as u16,
            damaged: self.findings.count.get() + self.findings.rotten_chunks.get(),
        }
    }

    pub fn tick(&self, elapsed: Duration) {
        if self.findings.count.get() >= self.explained_damage.get() + ALARMING_DAMAGE {
            self.is_in_doubt.set(true);
            if !self.progress().running {
                self.ask();
            }
        }

        // Credit that a busy disk could not use is not saved up.
        let earned = self.total_bytes() as f64 * elapsed.div_duration_f64(self.interval).min(1.0);
        self.credit_bytes.update(|credit| credit.min(0.0) + earned);
        self.changed.notify();
    }

    fn total_bytes(&self) -> u64 {
        let chunks = self.journal.chunks();
        self.space.used_slots() * SLOT_BYTES
            + (chunks.end - chunks.start) * self.journal.chunk_bytes()
    }

    pub async fn run(self: Rc<Self>, seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let samples = self.choose_samples(rng);
        if self.is_in_doubt() {
            self.read(&samples).await;
            match self.findings.count.get() {
                0 => self.is_in_doubt.set(false),
                _ => self.ask(),
            }
        }

        // A server that restarts often would otherwise never reach the last pieces. The journal
        // has just been read.
        let first = samples.iter().choose(rng);
        let from = first.map_or(Bound::Unbounded, |&(segment, _)| Bound::Included(segment));
        _ = self.scrub_parts(from).await;
        loop {
            self.is_hurried.set(self.is_asked.replace(false));
            self.read_bytes.set(0);
            let is_complete = self.scrub_journal().await.is_ok()
                && self.scrub_parts(Bound::Unbounded).await.is_ok();
            if is_complete && self.is_hurried.get() {
                self.explained_damage.set(self.findings.count.get());
                self.is_in_doubt.set(false);
            }
        }
    }

    fn choose_samples(&self, rng: &mut StdRng) -> Vec<(SegmentId, u8)> {
        let pieces = self
            .contents
            .borrow()
            .pieces()
            .sample(SAMPLES, rng)
            .into_iter();
        (pieces.filter_map(|(segment, piece)| Some((segment, piece.parts.iter().choose(rng)?))))
            .collect()
    }

    /// Waits until so many bytes may be read.
    async fn pace(&self, bytes: u64) -> Result<(), Superseded> {
        let may_go =
            || self.is_asked.get() || self.is_hurried.get() || self.credit_bytes.get() > 0.0;
        self.changed.until(may_go).await;
        if self.is_asked.get() {
            return Err(Superseded);
        }
        if !self.is_hurried.get() {
            self.credit_bytes.update(|credit| credit - bytes as f64);
        }
        self.read_bytes.update(|read| read + bytes);
        Ok(())
    }

    /// The cleaner mends what this finds, by copying all that is live up to there.
    async fn scrub_journal(&self) -> Result<(), Superseded> {
        let chunk_pages = self.journal.chunk_pages;
        for chunk in self.journal.chunks() {
            self.pace(self.journal.chunk_bytes()).await?;
            let pages =
                chunk * chunk_pages..self.journal.durable_pages().min((chunk + 1) * chunk_pages);
            if chunk < self.journal.chunks().start || pages.is_empty() {
                continue;
            }
            if !self.rows.read_pages(Lane::Bulk, pages).await.are_all_sound {
                self.findings.note_rot(chunk);
                while self.journal.chunks().start <= chunk {
                    self.journal.progress.next().await;
                }
            }
        }
        Ok(())
    }

    async fn scrub_parts(&self, mut from: Bound<SegmentId>) -> Result<(), Superseded> {
        loop {
            let wanted = if self.is_hurried.get() {
                BATCH_PARTS
            } else {
                1
            };
            let mut batch = Vec::new();
            for (segment, piece) in self.contents.borrow().pieces().from(from) {
                batch.extend(piece.parts.iter().map(|part| (segment, part)));
                from = Bound::Excluded(segment);
                if batch.len() >= wanted {
                    break;
                }
            }
            if batch.is_empty() {
                return Ok(());
            }

            self.pace(batch.len() as u64 * SLOT_BYTES).await?;
            self.read(&batch).await;
        }
    }

    /// A read says nothing of its part while no slot can be read, so it is repeated once one can.
    async fn read(&self, parts: &[(SegmentId, u8)]) {
        loop {
            let read = |&(segment, part)| self.parts.read(segment, part, None);
            join_all(parts.iter().map(read)).await;
            if !self.parts.is_unreadable() {
                return;
            }
            self.changed.until(|| !self.parts.is_unreadable()).await;
        }
    }

    /// Looks at each tick whether unreadable slots have come back.
    pub async fn watch_slots(self: Rc<Self>) {
        loop {
            self.changed.next().await;
            if self.parts.is_unreadable() {
                self.parts.probe().await;
            }
        }
    }
}
