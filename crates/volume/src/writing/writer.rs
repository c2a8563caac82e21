//! The changes that a holder has begun, from their numbers to their acknowledgements.
//!
//! A small write or a trim is appended at once. A large write or a pack first stores its segments, and
//! then appends their notice. The writer does what it is told, and [`Throttle`](crate::holder::throttle::Throttle)
//! decides when there is room for it.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::task::Poll;

use futures::future::{AbortHandle, Abortable, LocalBoxFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stonework_index::Changes;
use stonework_log::Appender;
use stonework_map::{BLOCK_BYTES, Code, Generation, Log, Mark};
use stonework_mutant::mutant;
use stonework_segment::{Segments, part_blocks};
use stonework_task::Time;
use stonework_wire::Priority;

use crate::holder::backlog::{Batch, Next};
use crate::holder::log_book::{Kind, LogBook};
use crate::holder::recheck::Notices;
use crate::writing::append::{PlainEntry, append};
use crate::writing::buffer::Buffer;
use crate::writing::entry::{Body, History, Payload, Placed};
use crate::writing::extents::{Extent, Extents};
use crate::writing::pack::Layout;
use crate::writing::ticket::Ticket;

/// What has been begun for one commit to cover.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// When the first change began.
    pub since: Option<Time>,
    pub written_blocks: u64,
    pub trimmed_blocks: u64,
    /// At least the runs of the commit, or of a close that finds any of these changes.
    pub runs: u64,
    pub segments: u64,
    pub parts: u64,
}

/// All that is uncommitted, in numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The blocks that a pack would take now.
    pub unpacked_blocks: u64,
    /// The blocks of the data entries since the last pack, overwritten ones included.
    pub logged_blocks: u64,
    /// The same for the packs that are not acknowledged, and those packs' parts.
    pub packing_blocks: u64,
    pub packing_parts: u64,
    /// The data entries and trims that are not acknowledged.
    pub small_entries: usize,
    /// The blocks of the writes that are not acknowledged, and were too small for a part of their own.
    pub gatherable_blocks: u64,
    /// What lies above the commit in flight, and what that commit covers.
    pub active: Tally,
    pub frozen: Tally,
}

impl Load {
    /// The load once this has begun too, at most.
    pub fn with(mut self, next: Next, part_blocks: u64) -> Self {
        // In the order of their numbers, each run adds itself and splits at most one other.
        match next {
            Next::Data { blocks, runs } => {
                self.unpacked_blocks += blocks;
                self.logged_blocks += blocks;
                self.small_entries += 1;
                self.active.written_blocks += blocks;
                self.active.runs += 2 * runs;
            }
            Next::Trim { runs } => {
                self.small_entries += 1;
                self.active.runs += 2 * runs;
            }
            Next::Write { blocks, runs } => {
                self.active.written_blocks += blocks;
                let parts = blocks.div_ceil(part_blocks);
                self.active.runs += 2 * runs - 1 + parts;
                self.active.segments += parts;
                self.active.parts += parts;
            }
        }
        self
    }

    /// The parts that a pack would store now. Each may be a segment of its own, and so split a run.
    pub fn unpacked_parts(&self, part_blocks: u64) -> u64 {
        self.unpacked_blocks.div_ceil(part_blocks)
    }

    /// At least the runs of the next commit.
    pub fn active_runs(&self, part_blocks: u64) -> u64 {
        self.active.runs + self.unpacked_parts(part_blocks)
    }
}

/// A change that is not acknowledged.
struct Change {
    kind: Kind,
    history: History,
    /// What the guest wrote, which is nothing for a pack.
    extents: Vec<Extent>,
    /// `None` while its segments are being stored.
    body: Option<Body>,
    /// A pack's share of [`Load::packing_blocks`] and [`Load::packing_parts`].
    packing: (u64, u64),
    /// Its share of [`Load::gatherable_blocks`].
    gatherable_blocks: u64,
    tickets: Vec<Ticket>,
    step: Option<AbortHandle>,
}

impl Change {
    fn new(kind: Kind, history: History) -> Self {
        Self {
            kind,
            history,
            extents: Vec::new(),
            body: None,
            packing: (0, 0),
            gatherable_blocks: 0,
            tickets: Vec::new(),
            step: None,
        }
    }

    fn segments(&self) -> &[Placed] {
        self.body.as_ref().map_or(&[], Body::segments)
    }

    /// Where the blocks are once the change with this number is durable.
    fn outcome(&self, number: u64) -> impl Iterator<Item = Extent> {
        let is_in_the_entry = matches!(self.kind, Kind::Data | Kind::Trim);
        let own = self.extents.iter().filter(move |_| is_in_the_entry);
        let stored = self.segments().iter();
        (own.cloned()).chain(stored.flat_map(move |placed| placed.extents(number)))
    }
}

enum Event {
    Stored(Vec<Placed>),
    Appended,
}

/// One generation's writes.
pub struct Writer {
    segments: Segments,
    generation: Generation,
    code: Code,
    pub appender: Appender,
    buffer: Buffer,
    book: LogBook,
    notices: Notices,
    load: Load,
    changes: BTreeMap<u64, Change>,
    steps: FuturesUnordered<Abortable<LocalBoxFuture<'static, (u64, Event)>>>,
    /// The number of the last commit that the manager may have signed.
    petitioned: u64,
}

impl Writer {
    /// For the holder that the session's record names.
    pub fn new(segments: &Segments) -> Self {
        let volume = segments.session().volume();
        assert!(!volume.log.is_fenced && volume.mark.generation == volume.generation);
        Self {
            segments: segments.clone(),
            generation: volume.generation,
            code: volume.code,
            appender: Appender::new(segments.session(), &volume.log),
            buffer: Buffer::default(),
            book: LogBook::new(volume.mark.number),
            notices: Notices::default(),
            load: Load::default(),
            changes: BTreeMap::new(),
            steps: FuturesUnordered::new(),
            petitioned: 0,
        }
    }

    pub fn buffer(&self) -> &Buffer {
        &self.buffer
    }

    pub fn book(&self) -> &LogBook {
        &self.book
    }

    pub fn log(&self) -> &Log {
        self.appender.log()
    }

    pub fn load(&self) -> Load {
        self.load
    }

    /// The most that the entry takes of the log's quota.
    pub fn charge(&self, next: Next) -> u64 {
        match next {
            Next::Data { blocks, runs } => self.charge_for(runs, 0, blocks),
            Next::Trim { runs } => self.charge_for(runs, 0, 0),
            Next::Write { blocks, runs } => {
                self.charge_for(runs - 1 + self.parts(blocks), self.parts(blocks), 0)
            }
        }
    }

    /// The most that the notice of a pack of so many blocks takes of the log's quota.
    pub fn pack_charge(&self, blocks: u64) -> u64 {
        self.charge_for(blocks, self.parts(blocks), 0)
    }

    fn charge_for(&self, runs: u64, segments: u64, data_blocks: u64) -> u64 {
        let head_bytes = Payload::max_head_bytes(self.code, runs, segments);
        stonework_log::charge(
            self.code.log(),
            head_bytes + data_blocks as usize * BLOCK_BYTES,
        )
    }

    fn parts(&self, blocks: u64) -> u64 {
        blocks.div_ceil(part_blocks(self.code) as u64)
    }

    /// Begins what has been taken from the backlog.
    pub fn begin(&mut self, next: Next, batch: Batch) {
        let runs = || batch.extents.iter().map(|one| one.blocks.clone()).collect();
        let (number, change) = match next {
            Next::Data { .. } => self.log_entry(Kind::Data, self.charge(next), Body::Data(runs())),
            Next::Trim { .. } => self.log_entry(Kind::Trim, self.charge(next), Body::Trim(runs())),
            Next::Write { .. } => self.store(Kind::Write, batch.extents.clone(), Priority::Guest),
        };
        let (kind, blocks) = (change.kind, batch.extents.blocks());
        let extents = batch.extents.into_iter();
        let extents: Vec<_> = extents.map(|one| Extent { number, ..one }).collect();
        for extent in &extents {
            match kind {
                Kind::Data => self.buffer.begin_data(extent),
                _ => self.buffer.begin_notice(extent),
            }
        }

        if kind != Kind::Write {
            self.load = self.load.with(next, part_blocks(self.code) as u64);
        }
        self.load.unpacked_blocks = self.buffer.unpacked().blocks();
        let active = &mut self.load.active;
        (active.since).get_or_insert(self.segments.session().context().now());
        match kind {
            Kind::Trim => active.trimmed_blocks = active.trimmed_blocks.saturating_add(blocks),
            Kind::Write => {
                active.written_blocks += blocks;
                active.runs += 2 * extents.len() as u64 - 1;
            }
            Kind::Data | Kind::Pack => {}
        }

        let tickets = batch.tickets;
        let is_gatherable = kind == Kind::Data || kind == Kind::Write && tickets.len() > 1;
        let gatherable_blocks = if is_gatherable { blocks } else { 0 };
        self.load.gatherable_blocks += gatherable_blocks;
        self.changes.insert(
            number,
            Change {
                extents,
                gatherable_blocks,
                tickets,
                ..change
            },
        );
        if kind != Kind::Write {
            self.append(number);
        }
    }

    /// Begins a pack, for which room has been kept in the log and in the quota.
    pub fn pack(&mut self) {
        let extents = self.buffer.take_unpacked();
        let packing = (
            mem::take(&mut self.load.logged_blocks),
            self.parts(extents.blocks()),
        );
        self.load.packing_blocks += packing.0;
        self.load.packing_parts += packing.1;
        self.load.unpacked_blocks = 0;

        let (number, change) = self.store(Kind::Pack, extents, Priority::Background);
        self.changes.insert(number, Change { packing, ..change });
    }

    /// Takes the number of an entry that needs no segment.
    fn log_entry(&mut self, kind: Kind, charge: u64, body: Body) -> (u64, Change) {
        let (number, history) = self.book.begin(kind, charge);
        let body = Some(body);
        (
            number,
            Change {
                body,
                ..Change::new(kind, history)
            },
        )
    }

    /// Takes the number of a notice, and begins to store its segments.
    fn store(&mut self, kind: Kind, extents: Extents, priority: Priority) -> (u64, Change) {
        self.load.active.parts += self.parts(extents.blocks());
        let layout = Layout::new(&self.segments, extents);
        self.load.active.segments += layout.segments();
        self.load.active.runs += layout.segments();

        let charge = self.charge_for(layout.runs(), layout.segments(), 0);
        let (number, history) = self.book.begin(kind, charge);
        let generation = self.generation;
        let stored = layout.store(&self.segments, Mark { generation, number }, priority);
        let step = Some(self.await_step(number, stored.map(Event::Stored)));
        (
            number,
            Change {
                step,
                ..Change::new(kind, history)
            },
        )
    }

    fn append(&mut self, number: u64) {
        let change = &self.changes[&number];
        let body = change.body.as_ref().expect("its segments are stored");
        let history = History {
            acknowledged_below: self.book.acknowledged_below(),
            ..change.history
        };
        let head = Payload::head(history, body);
        let runs = (change.extents.iter()).filter(|_| change.kind == Kind::Data);
        let runs = runs
            .map(|it| (it.blocks.start, it.data().clone()))
            .collect();

        let is_late = change.kind == Kind::Pack && mutant!(late_pack_number);
        mutant!(late_write_number => let is_late = change.kind == Kind::Write);
        let entry = PlainEntry {
            number: if is_late {
                self.book.take_number()
            } else {
                number
            },
            kind: body.kind(),
            head,
            runs,
            drop_through: self.book.drop_through(),
        };
        self.notices.note(&entry, body.segments());
        let appended = append(self.segments.session(), &self.appender, entry);
        let step = self.await_step(number, appended.map(|()| Event::Appended));
        self.changes.get_mut(&number).expect("it has begun").step = Some(step);
    }

    fn await_step(
        &mut self,
        number: u64,
        step: impl Future<Output = Event> + 'static,
    ) -> AbortHandle {
        let step = step.map(move |event| (number, event)).boxed_local();
        let (step, handle) = futures::future::abortable(step);
        self.steps.push(step);
        handle
    }

    /// Takes the changes as far as their answers allow, and is ready if any has come further. It must
    /// be called again after anything has begun.
    pub fn poll(&mut self, task: &mut std::task::Context) -> Poll<()> {
        let mut progress = Poll::Pending;
        while let Poll::Ready(Some(event)) = self.steps.poll_next_unpin(task) {
            match event {
                Ok((number, Event::Stored(segments))) => {
                    let change = self.changes.get_mut(&number).expect("it is not aborted");
                    change.body = Some(match change.kind {
                        Kind::Pack => Body::Pack(segments),
                        _ => Body::Write(segments),
                    });
                    self.append(number);
                }
                Ok((number, Event::Appended)) => {
                    self.acknowledge(number);
                    self.finish_dropped();
                }
                Err(_aborted) => {}
            }
            progress = Poll::Ready(());
        }
        progress
    }

    fn acknowledge(&mut self, number: u64) {
        let change = &self.changes[&number];
        let segments = change.segments().iter().map(|placed| &placed.segment);
        (self.buffer).acknowledge(number, change.outcome(number), segments);
        self.finish(number);
    }

    /// A data entry that the members may drop is in an acknowledged pack, or is overwritten by an
    /// acknowledged change. It needs no quorum of its own.
    fn finish_dropped(&mut self) {
        while let Some((&number, change)) = self.changes.first_key_value()
            && number < self.book.drop_through()
            && change.kind == Kind::Data
        {
            self.acknowledge(number);
        }
    }

    fn finish(&mut self, number: u64) {
        let change = self.changes.remove(&number).expect("it has begun");
        self.book.acknowledge(number);
        self.load.small_entries -= usize::from(matches!(change.kind, Kind::Data | Kind::Trim));
        self.load.gatherable_blocks -= change.gatherable_blocks;
        self.load.packing_blocks -= change.packing.0;
        self.load.packing_parts -= change.packing.1;
        change.step.inspect(AbortHandle::abort);
        change.tickets.into_iter().for_each(Ticket::finish);
    }

    /// See [`Notices::recheck`].
    pub fn recheck(&self, through: u64) -> Option<impl Future<Output = bool> + use<>> {
        (self.notices).recheck(self.segments.session(), &self.appender, through)
    }

    /// Takes the number of a commit, which follows a pack of all that has been logged.
    pub fn freeze(&mut self) -> u64 {
        assert_eq!(self.load.logged_blocks, 0);
        let number = self.book.take_number();
        self.buffer.freeze(number);
        self.load.frozen = mem::take(&mut self.load.active);
        number
    }

    /// Whether every segment below this number has its certificate. A commit needs no more than that,
    /// so it can leave a log that acknowledges nothing.
    pub fn is_stored_below(&self, number: u64) -> bool {
        (self.changes.range(..number)).all(|(_, change)| change.body.is_some())
    }

    /// All the changes below the commit with this number, acknowledged or not.
    pub fn changes_below(&self, commit: u64) -> Changes {
        assert!(self.is_stored_below(commit));
        let mut layer = self.buffer.frozen();
        for (&number, change) in self.changes.range(..commit) {
            layer.extents.extend(change.outcome(number));
            (change.segments().iter()).for_each(|placed| layer.add_segment(&placed.segment));
        }
        layer.into_changes()
    }

    /// From now on, the commit with this number may be signed without the holder's knowledge.
    pub fn note_petition(&mut self, commit: u64) {
        self.petitioned = commit;
    }

    /// Whether a commit may show a write to these blocks that is not acknowledged. A read must then
    /// wait: the write may not be durable, and yet a snapshot may have shown it.
    pub fn is_in_doubt(&self, blocks: &Range<u64>) -> bool {
        let covered = self.changes.range(..self.petitioned);
        let mut extents = covered.flat_map(|(_, change)| &change.extents);
        extents.any(|extent| extent.overlaps(blocks)) && !mutant!(reads_behind_commit)
    }

    /// The commit with this number has landed, which acknowledges all that it covers. `log` is its
    /// record's.
    pub fn retire(&mut self, commit: u64, log: &Log) {
        while let Some((&number, _)) = self.changes.range(..commit).next() {
            self.finish(number);
        }
        self.buffer.retire();
        self.book.retire(commit);
        self.notices.retire(commit);
        self.load.frozen = Tally::default();
        self.appender.follow(log);
    }

    /// Gives up, and returns each block's newest change that is not acknowledged, with all the tickets.
    ///
    /// A change may have been read through a later one's merge. So its ticket no longer covers the blocks
    /// that have a later acknowledged change, where a refusal would have it made again.
    pub fn abandon(&mut self) -> (Extents, Vec<Ticket>) {
        self.steps.clear();
        let mut tickets = Vec::new();
        for (number, change) in mem::take(&mut self.changes) {
            for mut ticket in change.tickets {
                let (found, _) = self.buffer.acknowledged(ticket.blocks(), usize::MAX);
                let is_later =
                    |it: &Extent| it.number > number && !mutant!(refuses_replaced_blocks);
                for later in found.into_iter().filter(is_later) {
                    tickets.push(ticket.split_to(later.blocks.start));
                    ticket.split_to(later.blocks.end).finish();
                }
                tickets.push(ticket);
            }
        }
        (self.buffer.unacknowledged().clone(), tickets)
    }
}
