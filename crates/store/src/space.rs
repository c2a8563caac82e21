//! How much of its file system the store takes, and when.
//!
//! **Problem.** Other programs can fill the file system at any moment, and space that the manager has
//! promised to a volume must be there. But a store that took all it may at its start would fill a
//! machine that it shares.
//!
//! **Rule.** The store allocates what has been promised, or somewhat more than it uses if that is
//! more. It gives back what has been beyond that for a while. One task does all this, so an
//! allocation never meets the punching of a hole.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stonework_map::SLOT_BYTES;
use stonework_task::Signal;

use crate::cleaner::{Cleaner, END_CHUNKS, RESERVE_CHUNKS};
use crate::io::{Disk, File, Files, is_out_of_space};
use crate::journal::{Fence, Journal};
use crate::options::Tuning;
use crate::slots::{Allocator, Slot, SlotFiles};

const MIN_JOURNAL_CHUNKS: u64 = 24;
/// Beside the table of pieces. It holds 400 full logs.
const MAX_JOURNAL_BYTES: u64 = 52 << 30;
/// What the journal takes is lacking as room for garbage, and so makes the holders' cleaners copy more.
/// It gets a 24th of a small disk, and otherwise this much and a 64th.
const BASE_JOURNAL_BYTES: u64 = 24 << 20;
/// What the table of pieces is taken to need for each slot. That is enough if every segment has one part.
const TABLE_BYTES_PER_SLOT: u64 = 96;
/// The file system is asked for no more than this at once, since it holds up the file's transfers.
const MAX_STEP_SLOTS: u64 = 16384;
/// How often the file system is measured.
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);
/// Space goes back once it has been spare for this long, since its next first write would be slower.
const SPARE_FOR: Duration = Duration::from_secs(10);

/// How a capacity is divided.
#[derive(Clone, Copy, Default)]
pub(crate) struct Layout {
    pub capacity_bytes: u64,
    pub journal_chunks: u64,
    pub slots: u64,
    pub row_bytes: u64,
}

impl Layout {
    pub fn new(capacity_bytes: u64, chunk_bytes: u64) -> Self {
        let table_bytes = capacity_bytes / SLOT_BYTES * TABLE_BYTES_PER_SLOT;
        let share_bytes = (capacity_bytes / 24).min(BASE_JOURNAL_BYTES + capacity_bytes / 64);
        let journal_bytes = share_bytes.min(MAX_JOURNAL_BYTES) + with_garbage(table_bytes);
        let journal_chunks = (journal_bytes / chunk_bytes).max(MIN_JOURNAL_CHUNKS);
        let lap_bytes = (journal_chunks - RESERVE_CHUNKS - END_CHUNKS) * chunk_bytes;
        Self {
            capacity_bytes,
            journal_chunks,
            slots: capacity_bytes.saturating_sub(journal_chunks * chunk_bytes) / SLOT_BYTES,
            row_bytes: (lap_bytes / 3 * 2).saturating_sub(table_bytes),
        }
    }
}

/// The journal that so many live bytes need, if a third of it is garbage.
fn with_garbage(live_bytes: u64) -> u64 {
    live_bytes.saturating_add(live_bytes / 2)
}

/// What the files take, and what the file system has beyond that.
#[derive(Clone, Copy)]
struct Measurement {
    journal_bytes: u64,
    slots_bytes: u64,
    available_bytes: u64,
}

impl Measurement {
    fn take(files: &dyn Files, journal: &dyn File, slots: &SlotFiles) -> io::Result<Self> {
        Ok(Self {
            journal_bytes: journal.occupied_bytes()?,
            slots_bytes: slots.occupied_bytes()?,
            available_bytes: files.available_bytes()?,
        })
    }
}

pub(crate) struct Space {
    disk: Rc<Disk>,
    files: Arc<dyn Files>,
    slot_files: SlotFiles,
    journal: Rc<Journal>,
    cleaner: Rc<Cleaner>,
    limit_bytes: u64,
    /// The length of the slots' files at the start, which may be from the time of a higher limit.
    inherited_slots: u64,
    spare_slots: u64,
    allocator: RefCell<Allocator>,
    /// The slots that have been freed, and may not be reused yet. They count as used.
    quarantine: RefCell<VecDeque<(Fence, Slot)>>,
    layout: Cell<Layout>,
    /// The slots and the bytes of rows that have been promised.
    promised: Cell<(u64, u64)>,
    /// The slots that writes are waiting for.
    demand: Cell<u64>,
    /// The chunks at the start of the journal's file that have been allocated.
    reserved_chunks: Cell<u64>,
    /// The chunks that the journal may take.
    journal_chunks: Cell<u64>,
    /// What the slots' files take beyond the used and the ready slots, as far as a search has not found it.
    unexplained_slots: Cell<u64>,
    now: Cell<Duration>,
    is_wanted: Cell<bool>,
    wanted: Signal,
    /// Counts the rounds of the task that have begun, and those that have ended.
    rounds: Cell<(u64, u64)>,
    /// Notified when a round has ended, or slots have left the quarantine.
    changed: Signal,
}

impl Space {
    pub fn new(
        (disk, files, slot_files): (Rc<Disk>, Arc<dyn Files>, SlotFiles),
        (journal, cleaner): (Rc<Journal>, Rc<Cleaner>),
        allocator: Allocator,
        limit_bytes: Option<u64>,
        tuning: Tuning,
    ) -> io::Result<Self> {
        let measurement = Measurement::take(&*files, &*journal.file, &slot_files)?;
        let space = Self {
            inherited_slots: slot_files.extent()?,
            disk,
            files,
            slot_files,
            journal,
            cleaner,
            limit_bytes: limit_bytes.unwrap_or(u64::MAX),
            spare_slots: tuning.spare_slots,
            allocator: allocator.into(),
            quarantine: RefCell::default(),
            layout: Cell::default(),
            promised: Cell::default(),
            demand: Cell::default(),
            reserved_chunks: Cell::default(),
            journal_chunks: Cell::default(),
            unexplained_slots: Cell::default(),
            now: Cell::default(),
            is_wanted: true.into(),
            wanted: Signal::default(),
            rounds: Cell::default(),
            changed: Signal::default(),
        };
        space.set_layout(measurement);
        Ok(space)
    }

    pub fn layout(&self) -> Layout {
        self.layout.get()
    }

    pub fn used_slots(&self) -> u64 {
        self.allocator.borrow().used() - self.quarantine.borrow().len() as u64
    }

    pub fn is_overflowing(&self, parts: u64) -> bool {
        let slots = self.layout().slots.max(self.owned_slots());
        self.promised.get().0 > slots && self.used_slots() + parts + slots / 8 > slots
    }

    /// Up to `count` slots that have been written, from all over the disk.
    pub fn sample(&self, count: u64) -> Vec<Slot> {
        self.allocator.borrow().sample(count)
    }

    pub fn promise(&self, slots: u64, row_bytes: u64) {
        if self.promised.replace((slots, row_bytes)) != (slots, row_bytes) {
            self.want_round();
        }
    }

    pub fn tick(&self, now: Duration) {
        if now >= self.now.get() + MEASURE_INTERVAL {
            self.now.set(now);
            self.want_round();
        }
    }

    /// Takes so many slots, or none if the disk is full.
    pub async fn take(&self, count: usize) -> Option<Vec<Slot>> {
        let take = || self.allocator.borrow_mut().take(count);
        let mut slots = take();
        if self.allocator.borrow().ready() < self.spare_slots / 2 && self.shortfall() > 0 {
            self.want_round();
        }

        self.demand.update(|demand| demand + count as u64);
        while slots.is_none() {
            let (begun, _) = self.rounds.get();
            let before = self.owned_slots();
            self.want_round();
            self.changed.until(|| self.rounds.get().1 > begun).await;
            slots = take();
            while slots.is_none() && !self.quarantine.borrow().is_empty() {
                self.changed.next().await;
                slots = take();
            }
            if self.owned_slots() == before {
                break;
            }
        }
        self.demand.update(|demand| demand - count as u64);
        slots
    }

    /// Frees slots, after the record that says so has been appended.
    pub fn release(&self, slots: impl Iterator<Item = Slot>) {
        let fence = self.journal.fence();
        self.quarantine
            .borrow_mut()
            .extend(slots.map(|slot| (fence, slot)));
    }

    /// Lets out of the quarantine what may be reused.
    pub fn settle(&self) {
        let mut quarantine = self.quarantine.borrow_mut();
        while let Some((_, slot)) =
            quarantine.pop_front_if(|(fence, _)| self.journal.has_passed(*fence))
        {
            self.allocator.borrow_mut().release(slot);
            self.changed.notify();
        }
    }

    /// Ends after about a second of ticks.
    pub async fn pause(&self) {
        let begun = self.now.get();
        self.changed.until(|| self.now.get() > begun).await;
    }

    fn want_round(&self) {
        self.is_wanted.set(true);
        self.wanted.notify();
    }

    fn owned_slots(&self) -> u64 {
        let allocator = self.allocator.borrow();
        allocator.used() + allocator.ready()
    }

    /// The slots that should have space. The spare ones let segments find runs.
    fn target_slots(&self) -> u64 {
        let needed = self.allocator.borrow().used() + self.demand.get();
        let wished = (needed + needed / 8 + self.spare_slots).max(self.promised.get().0);
        wished.min(self.max_slots())
    }

    /// Holders count on what was promised for the writes that they have acknowledged. So a promise
    /// outlasts a fall in the share of the file system, and also a lowering of the limit.
    fn max_slots(&self) -> u64 {
        let configured = Layout::new(self.limit_bytes, self.journal.chunk_bytes()).slots;
        let promised = (self.promised.get().0).min(configured.max(self.inherited_slots));
        self.layout()
            .slots
            .max(promised)
            .min(self.slot_files.max_slots())
    }

    fn shortfall(&self) -> u64 {
        self.target_slots().saturating_sub(self.owned_slots())
    }

    fn promised_chunks(&self) -> u64 {
        with_garbage(self.promised.get().1) / self.journal.chunk_bytes()
            + RESERVE_CHUNKS
            + END_CHUNKS
    }

    fn target_chunks(&self) -> u64 {
        (self.promised_chunks()).clamp(MIN_JOURNAL_CHUNKS, self.journal_chunks.get())
    }

    /// The capacity falls when another program fills the file system. The journal then keeps what it has of
    /// the promised space, without which it could not even record the end of a log.
    fn set_layout(&self, measurement: Measurement) {
        let reachable =
            measurement.journal_bytes + measurement.slots_bytes + measurement.available_bytes;
        let chunk_bytes = self.journal.chunk_bytes();
        let mut layout = Layout::new(reachable.min(self.limit_bytes), chunk_bytes);
        let kept_chunks = (self.promised_chunks()).min(measurement.journal_bytes / chunk_bytes);
        let chunks = layout.journal_chunks.max(kept_chunks);
        let beside_journal = reachable.saturating_sub(chunks * chunk_bytes) / SLOT_BYTES;
        layout.slots = (layout.slots.min(beside_journal)).min(self.slot_files.max_slots());
        self.layout.set(layout);
        self.journal_chunks.set(chunks);
        self.journal.set_limit(chunks);
    }

    pub async fn run(self: Rc<Self>) {
        let mut measured_at = None;
        let mut spare_since = None;
        loop {
            self.wanted.until(|| self.is_wanted.replace(false)).await;
            self.rounds.update(|(begun, ended)| (begun + 1, ended));

            // A write that is waiting is refused only on a fresh measurement.
            let now = self.now.get();
            if measured_at.replace(now) != Some(now) || self.demand.get() > 0 {
                let measurement = self.measure().await;
                self.journal.forget_refusal();
                if self.surplus_slots(measurement) == 0 {
                    spare_since = None;
                } else if now >= *spare_since.get_or_insert(now) + SPARE_FOR {
                    self.shrink_slots().await;
                    spare_since = None;
                }
                // A store that has just started has yet to be told what is promised.
                if now >= SPARE_FOR {
                    self.shrink_journal().await;
                }
            }
            self.grow_journal().await;
            self.grow_slots().await;

            self.rounds.update(|(begun, _)| (begun, begun));
            self.changed.notify();
        }
    }

    async fn measure(&self) -> Measurement {
        let (files, journal, slots) = (
            self.files.clone(),
            self.journal.file.clone(),
            self.slot_files.clone(),
        );
        match self
            .disk
            .run(move || Measurement::take(&*files, &*journal, &slots))
            .await
        {
            Ok(measurement) => {
                self.set_layout(measurement);
                measurement
            }
            Err(error) => {
                self.disk
                    .fail(format!("to give a file's size: {error}"))
                    .await
            }
        }
    }

    /// Whether an allocation has succeeded. A lack of space is no fault.
    async fn allocate(&self, work: impl FnOnce() -> io::Result<()> + Send + 'static) -> bool {
        match self.disk.run(work).await {
            Ok(()) => true,
            Err(error) if is_out_of_space(&error) => false,
            Err(error) => self.disk.fail(format!("to allocate space: {error}")).await,
        }
    }

    async fn grow_journal(&self) {
        let (from, to) = (self.reserved_chunks.get(), self.target_chunks());
        let (file, chunk_bytes) = (self.journal.file.clone(), self.journal.chunk_bytes());
        if from < to
            && self
                .allocate(move || file.allocate(from * chunk_bytes, (to - from) * chunk_bytes))
                .await
        {
            self.reserved_chunks.set(to);
        }
    }

    async fn shrink_journal(&self) {
        while self.demand.get() == 0 && self.reserved_chunks.get() > self.target_chunks() {
            self.reserved_chunks.update(|chunks| chunks - 1);
            self.journal.unreserve(self.reserved_chunks.get()).await;
        }
        let kept = self.target_chunks().max(2 * self.cleaner.lap_chunks());
        while self.demand.get() == 0 && self.journal.shrink(kept).await {
            self.reserved_chunks.update(|chunks| chunks.min(kept));
        }
    }

    async fn grow_slots(&self) {
        let mut count = self.shortfall().min(MAX_STEP_SLOTS);
        if count == 0 {
            return;
        }
        while count > 0 {
            let runs = self
                .allocator
                .borrow_mut()
                .bare_runs(count, 0..self.slot_files.max_slots());
            let (files, asked) = (self.slot_files.clone(), runs.clone());
            let allocate =
                move || files.for_runs(&asked, |file, offset, bytes| file.allocate(offset, bytes));
            if self.allocate(allocate).await {
                self.allocator.borrow_mut().make_ready(&runs);
                if count == MAX_STEP_SLOTS {
                    self.want_round();
                }
                return;
            }
            count /= 2;
        }
        self.find_slots_with_space().await;
    }

    /// Bare slots may have space from before the start, or from an allocation that failed halfway. Asking
    /// for the lowest does not find those, and a full XFS refuses even a range that the file has.
    async fn find_slots_with_space(&self) {
        let occupied = self.measure().await.slots_bytes / SLOT_BYTES;
        let unexplained = || occupied.saturating_sub(self.owned_slots());
        if unexplained() > self.unexplained_slots.get() {
            let extent = self.file_extent().await;
            for start in (0..extent).step_by(MAX_STEP_SLOTS as usize) {
                let within = start..extent.min(start + MAX_STEP_SLOTS);
                let runs = self.allocator.borrow_mut().bare_runs(u64::MAX, within);
                let files = self.slot_files.clone();
                let found = self.disk.run(move || Ok(files.with_space(&runs))).await;
                let runs = found.into_iter().flatten().map(|slot| slot..slot + 1);
                (self.allocator.borrow_mut()).make_ready(&Vec::from_iter(runs));
            }
        }
        self.unexplained_slots.set(unexplained());
    }

    async fn file_extent(&self) -> u64 {
        let files = self.slot_files.clone();
        self.disk.run(move || files.extent()).await.unwrap_or(0)
    }

    /// The slots that take space and need not, if they are worth giving back.
    fn surplus_slots(&self, measurement: Measurement) -> u64 {
        let kept = self.target_slots().max(self.allocator.borrow().used());
        let surplus = (measurement.slots_bytes / SLOT_BYTES).saturating_sub(kept);
        if surplus > kept / 16 + self.spare_slots / 2 {
            surplus
        } else {
            0
        }
    }

    /// After a start nobody knows which free slots have space, so this goes by measurements.
    async fn shrink_slots(&self) {
        let extent = self.file_extent().await;
        let mut end = extent.max(self.allocator.borrow().extent());
        while self.demand.get() == 0 {
            let count = self
                .surplus_slots(self.measure().await)
                .min(MAX_STEP_SLOTS / 4);
            let runs = self.allocator.borrow_mut().strip(end, count);
            let Some(lowest) = runs.first() else {
                return;
            };
            end = Allocator::region_start(lowest.start).into();

            // If this fails, the slots merely keep their space.
            let files = self.slot_files.clone();
            let punch =
                move || files.for_runs(&runs, |file, offset, bytes| file.punch(offset, bytes));
            _ = self.disk.run(punch).await;
        }
    }
}
