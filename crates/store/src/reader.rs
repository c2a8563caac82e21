//! Read-ahead: fetches slots before they are used, so that the loop does not wait for the disk.
//!
//! **Problem.** While a read is in flight, a block can change and its cell can move. The bytes that
//! arrive are then outdated, or fail their checks although nothing is lost.
//!
//! **Rule.** The cells of a *fetch* stay in memory until the fetch ends. So a block that has
//! changed meanwhile is known, and its slot is ignored. A cell that has moved is read again.
//!
//! **Failed reads.** A read error may pass, and a scrub reads the whole disk, so a scrub that
//! believed each error could lose everything in a moment. A fetch that is only a check is therefore
//! *postponed* after a failed read, and tried again. A request cannot wait, and loses the slots that
//! it cannot read. Its spilled pieces, whose removal would be for good, are left to such a check.
//!
//! **Invariant.** The requester of each fetch is told exactly once that it has ended, whether or
//! not the reads succeeded.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashSet;
use slab::Slab;
use smallvec::SmallVec;
use stonework_map::{ExtentId, MAX_BLOCKS_IN_EXTENT};

use crate::format::{Allocation, CellIdentity, CellKey, PieceKey, Spilled};
use crate::io::{Buffer, Done, Owner, Task};
use crate::state::{CacheMode, State};

/// While this much is being read, further fetches wait for their turn.
const MAX_BYTES_IN_FLIGHT: usize = 32 << 20;
/// One read spans a gap of up to this length, since that costs less than a second read.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// How often a fetch reads if its cells keep moving. Whatever is still missing then is read when it
/// is used, which makes the loop wait.
const MAX_ROUNDS: u8 = 4;
/// Fetching an extent's records reads all of its slots, about a megabyte. Clients' reads must not
/// queue behind many such fetches.
const MAX_FETCHES_OF_RECORDS: usize = 2;
/// A postponed fetch is tried again after this many ticks, which make a second.
const TICKS_PER_RETRY: u32 = 4;
/// A page is lost once this many retries have failed while the disk could read another page.
const RETRIES_OF_A_BAD_PAGE: u32 = 5;
/// It is lost after this many in any case, since that other page may be bad too.
const MAX_RETRIES: u32 = 600;
const MAX_PIECES_PER_RECHECK: usize = 256;

/// Who waits for a fetch.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Requester {
    /// A request, which is known by its token.
    Request(u64),
    /// The member, which asks again until the extent's records are resident.
    Member(ExtentId),
    Scrub,
    /// Nobody waits. The fetch checks spilled pieces that a request could not read.
    Recheck,
}

/// The slots and spilled pieces that are about to be used.
pub(crate) struct ReadSet {
    /// Each cell, with a set of its slots.
    pub cells: SmallVec<[(CellKey, u32); 2]>,
    pub cache_mode: CacheMode,
    pub spilled: Vec<(PieceKey, Spilled)>,
}

impl ReadSet {
    pub fn blocks(extent: ExtentId, blocks: Range<u16>, cache_mode: CacheMode) -> Self {
        Self {
            cells: CellKey::covering(extent, blocks).collect(),
            cache_mode,
            spilled: Vec::new(),
        }
    }

    pub fn extent(extent: ExtentId, cache_mode: CacheMode) -> Self {
        Self::blocks(extent, 0..MAX_BLOCKS_IN_EXTENT as u16, cache_mode)
    }

    fn is_whole_extent(&self) -> bool {
        self.cells
            .iter()
            .map(|(_, slots)| slots.count_ones() as usize)
            .sum::<usize>()
            == MAX_BLOCKS_IN_EXTENT
    }

    /// The extent, if only records are wanted of it.
    fn extent_of_records(&self) -> Option<ExtentId> {
        self.cells
            .first()
            .filter(|_| self.cache_mode == CacheMode::Records)
            .map(|(key, _)| key.extent)
    }
}

/// One read of the disk.
struct Read {
    /// The first allocation that the read touches, which determines the file.
    allocation: Allocation,
    /// The bytes of that file.
    range: Range<u64>,
    /// The slots that the read brings. If there are none, it brings the spilled pieces of
    /// `allocation`.
    slots: SmallVec<[(CellIdentity, u32); 1]>,
}

struct SpilledRead {
    allocation: Allocation,
    bytes: Buffer,
    /// Whether a request's read has failed, so that missing bytes are not yet a loss.
    is_inconclusive: bool,
}

struct Fetch {
    requester: Requester,
    wanted: ReadSet,
    /// The reads of the current round.
    reads: Vec<Read>,
    reads_in_flight: usize,
    /// The allocations of spilled pieces that have been read. They are checked on delivery.
    spilled_buffers: Vec<SpilledRead>,
    /// Whether a cell has moved during a read of this round.
    is_stale: bool,
    rounds: u8,
    /// Whether a read of this round has failed, and must be tried again.
    must_retry: bool,
    retries: u32,
    /// How many retries in a row have begun while the disk could read.
    retries_on_readable_disk: u32,
}

impl Fetch {
    /// Whether the pages that a read has just failed to bring count as lost.
    fn gives_up(&self, state: &State) -> bool {
        self.retries >= MAX_RETRIES
            || self.retries_on_readable_disk >= RETRIES_OF_A_BAD_PAGE && state.journal.is_readable()
    }
}

/// The fetches of records that wait for their turn.
///
/// When a whole group restarts, every peer asks for the records of hundreds of extents. The member
/// can use its peers' responses only while its own records are resident, and it asks for only a few
/// extents at a time. In a single queue it would starve, so its fetches alternate with those of
/// requests.
#[derive(Default)]
struct RecordsQueue {
    of_member: VecDeque<(ExtentId, usize)>,
    of_requests: VecDeque<(ExtentId, usize)>,
    is_members_turn: bool,
}

impl RecordsQueue {
    fn push(&mut self, requester: Requester, extent: ExtentId, number: usize) {
        let queue = if matches!(requester, Requester::Member(_)) {
            &mut self.of_member
        } else {
            &mut self.of_requests
        };
        queue.push_back((extent, number));
    }

    fn pop(&mut self) -> Option<usize> {
        self.is_members_turn = !self.is_members_turn;
        let (first, second) = match self.is_members_turn {
            true => (&mut self.of_member, &mut self.of_requests),
            false => (&mut self.of_requests, &mut self.of_member),
        };
        first
            .pop_front()
            .or_else(|| second.pop_front())
            .map(|(_, number)| number)
    }

    /// Removes and returns all fetches that wait for this extent.
    fn take(&mut self, extent: ExtentId) -> Vec<usize> {
        let mut numbers = Vec::new();
        for queue in [&mut self.of_member, &mut self.of_requests] {
            numbers.extend(
                queue
                    .iter()
                    .filter(|(other, _)| *other == extent)
                    .map(|&(_, number)| number),
            );
            queue.retain(|(other, _)| *other != extent);
        }
        numbers
    }
}

#[derive(Default)]
pub(crate) struct Reader {
    fetches: Slab<Fetch>,
    /// The fetches that wait until fewer bytes are in flight.
    waiting: VecDeque<usize>,
    /// The fetches that have ended, and wait for [`Reader::deliver`].
    ended: Vec<usize>,
    bytes_in_flight: usize,
    /// The tokens of the delivered fetches of requests.
    tokens: VecDeque<u64>,
    /// Fetches that want only records wait apart from the others.
    waiting_for_records: RecordsQueue,
    /// How many of those have been started and not yet delivered.
    fetches_of_records: usize,
    /// The extents that are being fetched for the member.
    reading_ahead: HashSet<ExtentId>,
    max_retained_extents: usize,
    scrub_fetches: usize,
    /// The checks that wait for a retry, and the ticks for which the first has waited.
    postponed: Vec<usize>,
    postponed_ticks: u32,
    is_rechecking: bool,
}

/// Plans the reads for the part of `wanted` that is not in memory. Neighbouring cells share a read.
/// `fetched` has the allocations of spilled pieces that an earlier round has read.
fn plan(state: &mut State, wanted: &ReadSet, fetched: &[SpilledRead]) -> Vec<Read> {
    let mut reads = Vec::<Read>::new();
    for &(key, slots) in &wanted.cells {
        let Some(identity) = state.table.identity(key) else {
            continue;
        };
        let slots = state.unknown_slots(&identity, slots, wanted.cache_mode);
        if slots == 0 {
            continue;
        }
        let location = identity.cell.location;
        let Some((allocation, shape)) = location.allocation().zip(location.shape()) else {
            continue;
        };

        let pages = shape.pages_of(slots);
        let range =
            allocation.offset() + pages.start as u64..allocation.offset() + pages.end as u64;
        let is_near = |last: &&mut Read| {
            last.allocation.pages == allocation.pages
                && (last.range.end..=last.range.end + MAX_GAP_BYTES).contains(&range.start)
        };
        match reads.last_mut().filter(is_near) {
            Some(last) => {
                last.range.end = range.end;
                last.slots.push((identity, slots));
            }
            None => reads.push(Read {
                allocation,
                range,
                slots: [(identity, slots)].into(),
            }),
        }
    }

    let mut allocations: Vec<_> = wanted
        .spilled
        .iter()
        .filter_map(|(_, spilled)| spilled.allocation)
        .collect();
    allocations.sort_unstable();
    allocations.dedup();
    for allocation in allocations
        .into_iter()
        .filter(|allocation| fetched.iter().all(|read| read.allocation != *allocation))
    {
        reads.push(Read {
            allocation,
            range: allocation.offset()..allocation.offset() + allocation.bytes() as u64,
            slots: SmallVec::new(),
        });
    }
    reads
}

impl Reader {
    /// The records of the last `max_retained_extents` extents that were asked for stay in memory.
    pub fn new(max_retained_extents: usize) -> Self {
        Self {
            max_retained_extents,
            ..Self::default()
        }
    }

    /// Returns whether all of `wanted` is in memory. If it is not, it is fetched, and the requester
    /// is told when that has ended.
    pub fn fetch(&mut self, state: &mut State, wanted: ReadSet, requester: Requester) -> bool {
        let with_pieces = wanted.cache_mode == CacheMode::Pieces;
        let is_hit =
            |&(key, slots): &(CellKey, u32)| state.memory.use_cached(key, slots, with_pieces);
        if with_pieces && wanted.spilled.is_empty() && wanted.cells.iter().all(is_hit) {
            return true;
        }

        let reads = plan(state, &wanted, &[]);
        if reads.is_empty() {
            self.retain_records(state, &wanted);
            return true;
        }

        let extent = wanted.extent_of_records();
        self.scrub_fetches += usize::from(requester == Requester::Scrub);
        let spilled_buffers = Vec::new();
        let fetch = Fetch {
            requester,
            wanted,
            reads,
            reads_in_flight: 0,
            spilled_buffers,
            is_stale: false,
            rounds: 0,
            must_retry: false,
            retries: 0,
            retries_on_readable_disk: 0,
        };
        let number = self.fetches.insert(fetch);

        if let Some(extent) = extent {
            self.waiting_for_records.push(requester, extent, number);
            self.start_waiting(state);
        } else if self.bytes_in_flight < MAX_BYTES_IN_FLIGHT && self.waiting.is_empty() {
            self.start(state, number);
        } else {
            self.waiting.push_back(number);
        }
        false
    }

    /// Keeps the records of an extent in memory for a while, if only records were wanted of it.
    fn retain_records(&self, state: &mut State, wanted: &ReadSet) {
        if let Some(extent) = wanted.extent_of_records() {
            state
                .memory
                .retain_records(extent, self.max_retained_extents);
        }
    }

    /// Returns whether the extent's records are in memory, and fetches them if they are not.
    pub fn is_resident(&mut self, state: &mut State, extent: ExtentId) -> bool {
        if self.reading_ahead.contains(&extent) {
            return false;
        }
        let is_here = self.fetch(
            state,
            ReadSet::extent(extent, CacheMode::Records),
            Requester::Member(extent),
        );
        if !is_here {
            self.reading_ahead.insert(extent);
        }
        is_here
    }

    /// Starts as many of the waiting fetches as the limits allow.
    fn start_waiting(&mut self, state: &mut State) {
        while self.bytes_in_flight < MAX_BYTES_IN_FLIGHT
            && let Some(number) = self.waiting.pop_front()
        {
            self.start_afresh(state, number);
        }
        while self.fetches_of_records < MAX_FETCHES_OF_RECORDS
            && let Some(number) = self.waiting_for_records.pop()
        {
            self.fetches_of_records += 1;
            self.start_afresh(state, number);
        }
    }

    /// Starts a round of a fetch, with the reads that have been planned for it.
    fn start(&mut self, state: &mut State, number: usize) {
        let fetch = &mut self.fetches[number];
        fetch.reads_in_flight = fetch.reads.len();
        fetch.is_stale = false;
        fetch.must_retry = false;
        if fetch.rounds == 0 {
            fetch
                .wanted
                .cells
                .iter()
                .for_each(|&(key, _)| state.memory.add_reader(key));
        }
        fetch.rounds += 1;
        if fetch.reads.is_empty() {
            self.ended.push(number);
        }

        for (index, read) in fetch.reads.iter().enumerate() {
            let file = state.allocator.file(read.allocation);
            let bytes = (read.range.end - read.range.start) as usize;
            self.bytes_in_flight += bytes;
            state.disk.submit(Task::read(
                Owner::Fetch(number, index),
                file,
                read.range.start,
                bytes,
            ));
        }
    }

    /// Plans a fetch's reads again, since its cells may have changed, and starts them.
    fn start_afresh(&mut self, state: &mut State, number: usize) {
        let fetch = &mut self.fetches[number];
        fetch.reads = plan(state, &fetch.wanted, &fetch.spilled_buffers);
        self.start(state, number);
    }

    /// Handles the end of read `index` of fetch `number`. Pages that could not be read are zeros,
    /// so their slots fail their checks.
    pub fn handle_read(&mut self, state: &mut State, number: usize, index: usize, done: Done) {
        let has_failed = done.result.is_err();
        done.result
            .unwrap_or_else(|error| state.disk.handle_read_error(&error));
        self.bytes_in_flight -= done.buffer.len();

        let fetch = &mut self.fetches[number];
        let is_check = matches!(fetch.requester, Requester::Scrub | Requester::Recheck);
        let must_retry = has_failed && is_check && !fetch.gives_up(state);
        fetch.must_retry |= must_retry;

        let read = &fetch.reads[index];
        for (identity, slots) in read.slots.iter().filter(|_| !must_retry) {
            if state
                .table
                .identity(identity.key)
                .is_none_or(|now| !now.has_not_moved_since(identity))
            {
                fetch.is_stale = true;
                continue;
            }

            let touched = state
                .memory
                .cell(identity.key)
                .map_or(0, |resident| resident.touched);
            let cell_offset = identity
                .cell
                .location
                .allocation()
                .expect("only a cell with an allocation is read")
                .offset();
            let bytes = &done.buffer[cell_offset.saturating_sub(read.range.start) as usize..];
            let start = read.range.start.saturating_sub(cell_offset) as usize;
            state.handle_slots_read(
                identity,
                slots & !touched,
                bytes,
                start,
                fetch.wanted.cache_mode,
            );
        }
        if read.slots.is_empty() && !must_retry {
            fetch.spilled_buffers.push(SpilledRead {
                allocation: read.allocation,
                bytes: done.buffer,
                is_inconclusive: has_failed && !is_check,
            });
        }

        fetch.reads_in_flight -= 1;
        match fetch.reads_in_flight {
            0 if fetch.must_retry => self.postponed.push(number),
            0 if fetch.is_stale && fetch.rounds < MAX_ROUNDS => self.start_afresh(state, number),
            0 => self.ended.push(number),
            _ => {}
        }
        self.start_waiting(state);
    }

    /// Tells the requesters of the fetches that have ended. What those fetches brought stays in
    /// memory until the next eviction.
    pub fn deliver(&mut self, state: &mut State) {
        for number in std::mem::take(&mut self.ended) {
            let Fetch {
                requester,
                wanted,
                spilled_buffers,
                ..
            } = self.fetches.remove(number);
            wanted
                .cells
                .iter()
                .for_each(|&(key, _)| state.memory.remove_reader(key));
            self.retain_records(state, &wanted);
            self.fetches_of_records -= usize::from(wanted.extent_of_records().is_some());

            // Other fetches that wait for this extent's records can end at once. If they waited for
            // their turn, the records might be evicted and have to be read again.
            if let Some(extent) = wanted
                .extent_of_records()
                .filter(|_| wanted.is_whole_extent())
            {
                for other in self.waiting_for_records.take(extent) {
                    self.fetches_of_records += 1;
                    self.start_afresh(state, other);
                }
            }

            for (key, spilled) in wanted.spilled {
                if let Some(read) = spilled_buffers
                    .iter()
                    .find(|read| Some(read.allocation) == spilled.allocation)
                {
                    if read.is_inconclusive && spilled.span.read(&read.bytes).is_none() {
                        state.unreadable_spilled.insert(key);
                    } else {
                        state.handle_spilled_read(key, spilled, &read.bytes, wanted.cache_mode);
                    }
                }
            }
            match requester {
                Requester::Request(token) => self.tokens.push_back(token),
                Requester::Member(extent) => _ = self.reading_ahead.remove(&extent),
                Requester::Scrub => self.scrub_fetches -= 1,
                Requester::Recheck => self.is_rechecking = false,
            }
        }
        self.start_waiting(state);
    }

    /// Starts the check of spilled pieces that requests could not read, and the retries that are due.
    pub fn tick(&mut self, state: &mut State) {
        if !self.is_rechecking {
            self.recheck(state);
        }
        if self.postponed.is_empty() {
            return;
        }
        self.postponed_ticks += 1;
        if self.postponed_ticks < TICKS_PER_RETRY {
            return;
        }
        self.postponed_ticks = 0;

        let is_readable = state.journal.is_readable();
        for number in std::mem::take(&mut self.postponed) {
            let fetch = &mut self.fetches[number];
            fetch.retries += 1;
            fetch.retries_on_readable_disk = match is_readable {
                true => fetch.retries_on_readable_disk + 1,
                false => 0,
            };

            // A retry has its rounds afresh, but for the first, which has pinned the cells.
            fetch.rounds = 1;
            self.start_afresh(state, number);
        }
    }

    fn recheck(&mut self, state: &mut State) {
        let State {
            table,
            unreadable_spilled,
            ..
        } = state;
        unreadable_spilled.retain(|key| table.spilled(key).is_some());
        let spilled = unreadable_spilled
            .iter()
            .filter_map(|key| Some((*key, table.spilled(key)?)));
        let wanted = ReadSet {
            cells: SmallVec::new(),
            cache_mode: CacheMode::Nothing,
            spilled: spilled.take(MAX_PIECES_PER_RECHECK).collect(),
        };
        self.is_rechecking = !self.fetch(state, wanted, Requester::Recheck);
    }

    /// Whether a read has failed, and it is still open whether that has cost anything.
    pub fn is_retrying(&self, state: &State) -> bool {
        let has_failed = |(_, fetch): (_, &Fetch)| fetch.must_retry || fetch.retries > 0;
        !state.unreadable_spilled.is_empty() || self.fetches.iter().any(has_failed)
    }

    pub fn poll_token(&mut self) -> Option<u64> {
        self.tokens.pop_front()
    }

    /// Whether a fetch has ended, and its requester has yet to hear of that.
    pub fn has_results(&self) -> bool {
        !self.ended.is_empty() || !self.tokens.is_empty()
    }

    pub fn scrub_fetches(&self) -> usize {
        self.scrub_fetches
    }
}
