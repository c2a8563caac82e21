//! When a holder begins a write, a pack or a commit.
//!
//! A change needs room in the log, in memory and in the quota. If any is short, the change waits and
//! never fails, and the holder begins whatever frees that room.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use stonework_map::BLOCK_BYTES;
use stonework_task::Time;
use stonework_wire::Priority;

use crate::Counters;
use crate::committing::commit::{MAX_RUNS, MAX_SEGMENTS};
use crate::holder::backlog::{Backlog, Next};
use crate::holder::budget::{Account, Holding};
use crate::holder::shared::Shared;
use crate::space::appetite::Recent;
use crate::space::{Effort, Space};
use crate::writing::gathering::{Gathering, pays};
use crate::writing::writer::{Load, Writer};

/// A volume keeps at most this many full buffers in memory, so that slow packs slow the guest.
const MAX_BUFFERS: u64 = 4;

/// About how long a pack takes that waits behind cleanings.
const SLOW_PACK: Duration = Duration::from_millis(50);

/// Data entries leave this fraction of the log to the notices of the writes that go round them.
const NOTICES_FRACTION: u64 = 32;

/// What the first change of the backlog waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shortage {
    Log,
    Memory,
    Space,
    /// No commit could cover more.
    Commit,
    /// The guest has outrun the cleaner.
    Pace,
}

impl Shortage {
    /// The number of waits for this, and their microseconds.
    fn counters(self, all: &mut Counters) -> (&mut u64, &mut u64) {
        match self {
            Self::Log => (&mut all.log_waits, &mut all.log_wait_us),
            Self::Memory => (&mut all.memory_waits, &mut all.memory_wait_us),
            Self::Space | Self::Commit => (&mut all.space_waits, &mut all.space_wait_us),
            Self::Pace => (&mut all.pace_waits, &mut all.pace_wait_us),
        }
    }
}

/// One generation's decisions about what to begin.
pub struct Throttle {
    shared: Rc<Shared>,
    account: Account,
    shortage: Option<Shortage>,
    /// The wait for that has been counted up to here.
    counted_at: Time,
    /// Whether only a commit can free the log or the memory that is short.
    needs_commit: bool,
    last_write: Time,
    logged: Recent,
    gathering: Gathering,
}

impl Throttle {
    pub fn new(shared: &Rc<Shared>) -> Self {
        Self {
            shared: shared.clone(),
            account: shared.resources.budget.join(shared.work.clone()),
            shortage: None,
            counted_at: Time::ZERO,
            needs_commit: false,
            last_write: Time::ZERO,
            logged: Recent::within(SLOW_PACK),
            gathering: Gathering::default(),
        }
    }

    /// Begins the changes and packs that are due, and says when it next has to, if nothing else happens.
    pub fn advance(&mut self, writer: &mut Writer, space: &mut Space) -> Option<Time> {
        let shared = self.shared.clone();
        let (tuning, now) = (shared.tuning(), shared.now());
        self.account(writer);

        let (shortage, paced_until) = self.admit(&mut shared.backlog.borrow_mut(), writer, space);
if shortage != self.shortage { let load = writer.load(); stonework_index::probe(shared.session().volume().id, format_args!("wait s={shortage:?} data={} notices={} packing={} unpacked={} act={}", writer.book().data_bytes() >> 10, writer.book().notice_bytes() >> 10, load.packing_blocks, load.unpacked_blocks, load.active.parts)); } //P
        self.count_wait(shortage);
        space.keep_up_with(&writer.load());
        if space.take_exhaustion(&writer.load()) && shortage == Some(Shortage::Space) {
            shared.backlog.borrow_mut().refuse_all();
            self.forget_shortage();
        }
        self.relieve(writer, space);

        let idle_at = self.last_write + tuning.pack_when_idle;
        if now >= idle_at {
            self.pack(writer);
        }
        self.account(writer);

        let idle_at = (writer.load().logged_blocks > 0).then_some(idle_at);
        paced_until.into_iter().chain(idle_at).min()
    }

    /// Begins changes until the backlog is empty, something is short, or the guest is ahead of its pace.
    fn admit(
        &mut self,
        backlog: &mut Backlog,
        writer: &mut Writer,
        space: &mut Space,
    ) -> (Option<Shortage>, Option<Time>) {
        let (tuning, now) = (*self.shared.tuning(), self.shared.now());
        loop {
            let (load, pack_blocks) = (writer.load(), space.pack_blocks());
            let is_log_filling = writer.book().data_bytes() > writer.log().quota_bytes / 2;
            if load.unpacked_blocks >= pack_blocks
                || load.logged_blocks >= 2 * tuning.pack_blocks
                || is_log_filling && load.packing_blocks == 0
            {
                self.pack(writer);
            }

            (self.gathering).note_load(now, backlog.patient_blocks(), load.gatherable_blocks);
            let Some(mut next) = self.choose(backlog, writer, space, pack_blocks) else {
                return (None, None);
            };
            let is_small = !matches!(next, Next::Write { .. });
            if is_small && load.small_entries >= tuning.entries_in_flight {
                return (None, None);
            }
            let due = space.next_write_due(&load);
            if now < due {
                return (Some(Shortage::Pace), Some(due));
            }

            while let Some(shortage) = self.shortage_for(next, writer, space) {
                match backlog.halve(next) {
                    Some(less) => next = less,
                    None => return (Some(shortage), None),
                }
            }
            if let Some(due) = self.gathering.wait_until(now, space.part_blocks()) {
                return (None, Some(due));
            }
            self.begin(next, backlog, writer, space);
        }
    }

    /// What should take the next number. Writes that find the log or the memory full go round them, as soon as
    /// they fill a part together. They never wait for room for that part, since the log can take a block at a time.
    fn choose(
        &self,
        backlog: &Backlog,
        writer: &Writer,
        space: &Space,
        pack_blocks: u64,
    ) -> Option<Next> {
        let entry_blocks = self.shared.tuning().entry_blocks;
static ENTRY: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| stonework_index::knob("ENTRY", 256)); let entry_blocks = entry_blocks.min(*ENTRY); //P
        let next = backlog.peek(entry_blocks, writer.buffer().unpacked(), pack_blocks)?;
        if !matches!(next, Next::Data { .. }) {
            return Some(next);
        }
        let shortage = self.shortage_for(next, writer, space);
        let is_full = matches!(shortage, Some(Shortage::Log | Shortage::Memory));
        let offers = backlog.gather(is_full);
        let mut offers = offers.into_iter().rev();
        let offer = offers.find(|&it| self.shortage_for(it, writer, space).is_none());
        let offer = offer.filter(|&it| shortage.is_some() || pays(it, space.part_blocks()));
static MOST: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| stonework_index::knob("MOST", 99)); let offer = offer.map(|it| match it { Next::Write { blocks, .. } if blocks > *MOST * 64 => backlog.gather(is_full).get(*MOST as usize - 1).copied().unwrap_or(it), _ => it }); //P
        offer.or(Some(next))
    }

    fn shortage_for(&self, next: Next, writer: &Writer, space: &Space) -> Option<Shortage> {
        let (present, book) = (writer.load(), writer.book());
        let load = present.with(next, space.part_blocks());

        // The notice of the next pack must always fit, since it is what frees the log.
        let log_bytes = book.data_bytes() + book.notice_bytes() + writer.charge(next);
        let is_further_data = matches!(next, Next::Data { .. }) && book.data_bytes() > 0;
        let quota_bytes = writer.log().quota_bytes;
        let kept_bytes = u64::from(is_further_data) * quota_bytes / NOTICES_FRACTION;
        if log_bytes + writer.pack_charge(load.unpacked_blocks) + kept_bytes > quota_bytes {
            return Some(Shortage::Log);
        }

        let more_bytes = (load.logged_blocks - present.logged_blocks) as usize * BLOCK_BYTES;
        let unit_bytes = self.shared.session().volume().block_bytes as usize;
        let max_blocks = MAX_BUFFERS * self.shared.tuning().pack_blocks;
        if load.logged_blocks + load.packing_blocks > max_blocks
            || !self.account.may_take(more_bytes, unit_bytes)
        {
            return Some(Shortage::Memory);
        }

        let segments =
            load.frozen.segments + load.active.segments + load.unpacked_parts(space.part_blocks());
        if segments > MAX_SEGMENTS
            || load.frozen.runs + load.active_runs(space.part_blocks()) > MAX_RUNS
        {
            return Some(Shortage::Commit);
        }
        (!space.allows(&present, &load)).then_some(Shortage::Space)
    }

    fn begin(&mut self, next: Next, backlog: &mut Backlog, writer: &mut Writer, space: &mut Space) {
        let batch = backlog.take(next);
        space
            .quota
            .note_change(batch.new_blocks, matches!(next, Next::Trim { .. }));
        if let Next::Data { blocks, .. } | Next::Write { blocks, .. } = next {
            space.note_write(blocks);
        }
        if let Next::Data { blocks, .. } = next {
            self.logged.note(self.shared.now(), blocks);
        }
        let writes = batch.tickets.len() as u64;
        writer.begin(next, batch);
        self.last_write = self.shared.now();
        self.account(writer);

        self.shared.count(|counters| {
            counters.entries += 1;
            counters.merged_writes += writes.saturating_sub(1);
            match next {
                Next::Data { blocks, .. } => counters.logged_blocks += blocks,
                Next::Write { blocks, .. } => counters.direct_blocks += blocks,
                Next::Trim { .. } => {}
            }
        });
    }

    /// Packs the buffer, if anything has been logged since the last pack.
    pub fn pack(&self, writer: &mut Writer) {
        let load = writer.load();
        if load.logged_blocks > 0 {
            writer.pack(self.priority_of_pack(writer));
            self.shared.count(|counters| {
                counters.entries += 1;
                counters.packs += 1;
                counters.packed_blocks += load.unpacked_blocks;
            });
        }
    }

    /// A guest that would fill its log before a pack in the background is stored is as good as waiting for it.
    fn priority_of_pack(&self, writer: &Writer) -> Priority {
        let burst_bytes = self.logged.blocks_at(self.shared.now()) as u64 * BLOCK_BYTES as u64;
let burst_bytes = burst_bytes * stonework_index::knob("URGENT", 0); //P
        match burst_bytes > writer.log().quota_bytes {
            true => Priority::Guest,
            false => Priority::Background,
        }
    }

    /// Begins what frees the room that is short, here or for the thread's other volumes.
    fn relieve(&mut self, writer: &mut Writer, space: &mut Space) {
        let load = writer.load();
        if self.account.take_pressure() {
            let (extent_bytes, _) = writer.buffer().extent_bytes();
            self.needs_commit |= extent_bytes > load.logged_blocks as usize * BLOCK_BYTES;
            self.pack(writer);
        }
        match self.shortage {
            Some(Shortage::Space) => space.note_starvation(),
            Some(Shortage::Pace) => space.note_wait(),
            _ => {}
        }
        if load.packing_blocks > 0 {
            return;
        }

        match self.shortage {
            Some(Shortage::Log | Shortage::Memory) => {
                self.needs_commit |= load.logged_blocks == 0 && load.active.since.is_some();
                self.pack(writer);
            }
            // A block in memory has room reserved twice, and a packed one takes it once.
            Some(Shortage::Space) if load.unpacked_blocks >= space.part_blocks() => {
                self.pack(writer)
            }
            _ => {}
        }
    }

    /// Tells the thread's budget what the volume holds.
    pub fn account(&self, writer: &Writer) {
        let load = writer.load();
        let (active_bytes, frozen_bytes) = writer.buffer().extent_bytes();
        let logged_bytes = load.logged_blocks as usize * BLOCK_BYTES;
        let packing_bytes = load.packing_blocks as usize * BLOCK_BYTES;
        self.account.hold(Holding {
            bytes: logged_bytes + packing_bytes + active_bytes + frozen_bytes,
            loose_bytes: logged_bytes + if self.needs_commit { 0 } else { active_bytes },
        });
    }

    fn count_wait(&mut self, shortage: Option<Shortage>) {
        let (now, earlier) = (
            self.shared.now(),
            mem::replace(&mut self.shortage, shortage),
        );
        let waited = now - mem::replace(&mut self.counted_at, now);
        if let Some(earlier) = earlier {
            (self.shared).count(|all| *earlier.counters(all).1 += waited.as_micros() as u64);
        }
        if let Some(new) = shortage.filter(|_| shortage != earlier) {
            self.shared.count(|all| *new.counters(all).0 += 1);
        }
    }

    /// When the holder should commit for its own sake, and what that commit should do about space.
    pub fn commit_due(&self, writer: &Writer, space: &Space) -> Option<(Time, Effort)> {
        let (tuning, load): (_, Load) = (self.shared.tuning(), writer.load());
        let is_large = load.active.written_blocks.max(load.active.runs) >= tuning.commit_blocks
            || load.active.segments >= MAX_SEGMENTS / 3
            || writer.book().notice_bytes() > writer.log().quota_bytes / 4;
        let has_readers = || self.shared.session().credentials().demands.has_readers;
        let ordinary = load.active.since.map(|since| {
            let is_due = is_large || self.needs_commit || self.shortage == Some(Shortage::Commit);
            let latest = since + tuning.commit_after;
            let due = if is_due {
                since
            } else if space.is_much_changed(&load) || has_readers() {
                latest.min(self.last_write + tuning.commit_when_idle)
            } else {
                latest
            };
            (due, Effort::Drop)
        });

        let is_starved = self.shortage == Some(Shortage::Space);
        let for_space = space.commit_due(&load, writer.buffer().changed_blocks(), is_starved);
        for_space
            .into_iter()
            .chain(ordinary)
            .min_by_key(|(due, _)| *due)
    }

    /// A commit takes its number.
    pub fn note_commit(&mut self) {
        self.needs_commit = false;
    }

    /// A commit has landed, so what was short must be found out again.
    pub fn forget_shortage(&mut self) {
        self.count_wait(None);
    }
}
