//! Write-back: copies what only the journal holds to its lasting place on disk.
//!
//! **Problem.** The journal cannot reuse a frame while the frame has the only copy of a record or a
//! piece. Without write-back the journal would fill, and so would the memory that mirrors it.
//!
//! **Rule.** The oldest data goes first. A [`CellJob`] writes one cell's dirty records to their
//! slots. A pending piece has no slot, so if it stays uncommitted for long, a spill job writes it
//! to an allocation of its own. Each job writes, and then waits for one sync that serves many jobs.
//! A write in place first waits until [the double-write file](crate::double_write) has its
//! neighbours, and one batch there serves many jobs too.
//! This module schedules the jobs; `Store` tells it what is [due](DueWork).
//!
//! **Invariant.** The journal is told of a write only after that write has been synced.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use slab::Slab;

use crate::cell_job::{CellJob, CellWrite, MAX_FAILED_READS};
use crate::format::frame::Entry;
use crate::format::saved_page::{MAX_BATCH_PAGES, SavedPage};
use crate::format::stamp::Stamp;
use crate::format::{
    Allocation, CellKey, Contents, FrameNumber, PieceKey, SecretHashes, Span, Spilled,
};
use crate::io::{Buffer, Done, MAX_BLOCKING_WRITES, Owner, PAGE_BYTES, Task};
use crate::stamps::Stamping;
use crate::state::State;

/// The most jobs at a time, including those that only wait for a sync.
const MAX_JOBS: usize = 2048;
/// The most cells that one turn of the loop looks at. A trimmed cell is written back without a
/// transfer, so the limit on transfers does not bound that number.
const MAX_STEPS_PER_TURN: usize = 256;
/// An urgent write-back must go on as soon as the disk is ready, so one of this many transfers
/// wakes the loop when it ends.
const TRANSFERS_PER_WAKE_UP: u32 = 8;
/// A sync starts when this many jobs or bytes wait for one. It also starts at each tick, and when
/// an urgent write-back has no transfer left in flight.
const SYNC_JOBS: usize = 256;
const SYNC_BYTES: usize = 4 << 20;

/// No job starts while this many pages wait for the double-write file. One sync serves them all, so
/// fewer would let the journal outrun the write-back.
const MAX_UNSAVED_PAGES: usize = 512;

/// A cell that moves is held in memory whole. So [`WriteBack::retry`], which does not wait for room
/// for its transfers, starts no job while the cells that move take this much.
const MAX_RETRIED_BYTES: u64 = 32 << 20;

/// From this length on, a write is encoded by another thread. Encoding it would hold up the loop
/// for longer than waking that thread does.
const MIN_BLOCKING_WRITE_BYTES: usize = 256 << 10;

/// Spilled pieces share an allocation, up to this length.
const SPILLED_ALLOCATION_BYTES: usize = 64 << 10;
/// The limits on what one round of write-back spills.
const SPILL_ROUND_BYTES: usize = 4 << 20;
const SPILL_ROUND_PIECES: usize = 16 << 10;

/// What one round of write-back is to do.
pub(crate) struct DueWork {
    /// Cells that pin a frame before this one are written back.
    pub cells_before: FrameNumber,
    /// Noncurrent pieces in a frame before this one are spilled.
    pub noncurrent_before: FrameNumber,
    /// The most transfers in flight.
    pub depth: usize,
    /// Whether somebody waits for the work, or soon will. Then the work goes on as soon as the disk
    /// is ready, and not only at the next round.
    pub is_urgent: bool,
}

/// The write of some pending pieces, all of one volume, to an allocation that they share.
struct SpillJob {
    allocation: Allocation,
    /// Each piece, the frame that held it when the job began, and its span in the allocation.
    pieces: Vec<(PieceKey, FrameNumber, Span)>,
}

impl SpillJob {
    /// Ends the job. If its write is durable, the journal is told of the pieces that are still
    /// pending. A piece that has been committed, removed or stored again meanwhile is left alone.
    fn finish(mut self, state: &mut State, is_durable: bool) {
        self.pieces.retain(|(key, frame, _)| {
            is_durable
                && state
                    .memory
                    .noncurrent(key)
                    .is_some_and(|piece| piece.frame == *frame)
        });
        for &(key, _, span) in &self.pieces {
            log_spilled(state, key, Some(self.allocation), span);
        }
        if self.pieces.is_empty() {
            state.allocator.release_worthless(self.allocation, 0);
        }
    }
}

/// A cell's job whose write in place waits for the double-write file.
struct HeldWrite {
    number: usize,
    /// The bytes that the write will replace.
    old: Buffer,
    /// The pages that hold neighbours, each with its offset in `old`.
    pages: Vec<(SavedPage, usize)>,
}

enum Job {
    Cell(CellJob),
    Spill(SpillJob),
}

impl Job {
    /// The allocation that the job has written to.
    fn target(&self) -> Option<Allocation> {
        match self {
            Self::Cell(job) => job.target(),
            Self::Spill(job) => Some(job.allocation),
        }
    }

    /// The file to which the job has written a cell. A spilled piece needs no stamp, since the table
    /// has its checksum.
    fn file_with_cell(&self) -> Option<u16> {
        match self {
            Self::Cell(job) => Some(job.target()?.pages),
            Self::Spill(_) => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct WriteBack {
    jobs: Slab<Job>,
    transfers_in_flight: usize,
    /// The transfers in flight that another thread encodes and writes: each job's number, and the
    /// length of its write.
    blocking_writes: Vec<(usize, usize)>,
    /// Counts the transfers that have been started.
    transfers: u32,
    is_urgent: bool,
    /// The writes in place that wait for a batch, those whose batch is in flight, and those that may
    /// begin.
    unsaved: VecDeque<HeldWrite>,
    saving: Vec<HeldWrite>,
    saved: VecDeque<HeldWrite>,
    /// The number of pages in `unsaved`.
    unsaved_pages: usize,
    /// The jobs that rely on pages in the double-write file, and those of them whose writes the file
    /// system has refused.
    protected: BTreeSet<usize>,
    refused: BTreeSet<usize>,
    /// The jobs whose writes have ended, and that wait for a sync.
    written: Vec<usize>,
    written_bytes: usize,
    /// The jobs whose sync is in flight.
    syncing: Vec<usize>,
    /// The stamps that go with that sync.
    stamping: Vec<Arc<Stamping>>,
    /// The cells that met a read error or a lack of space, each with its number of failed reads.
    /// They stay busy until [`WriteBack::retry`].
    postponed: Vec<(CellKey, u8)>,
    is_spill_refused: bool,
    spill_jobs: usize,
    /// The size of the allocations that moving cells have yet to leave.
    leaving_bytes: u64,
}

impl WriteBack {
    /// Whether no job is under way.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.stamping.is_empty()
    }

    /// Whether a read or a write is in flight, whose end may not wake the loop, or waits for a round.
    pub fn has_transfers(&self) -> bool {
        self.transfers_in_flight > 0 || !self.unsaved.is_empty() || !self.saved.is_empty()
    }

    #[cfg(test)]
    pub fn leaving_bytes(&self) -> u64 {
        self.leaving_bytes
    }

    /// Whether some work waits for [`WriteBack::retry`].
    pub fn is_held_up(&self) -> bool {
        !self.postponed.is_empty() || self.is_spill_refused
    }

    /// Starts the jobs that are due. Returns true if it stopped early to keep the turn short, and
    /// should be called again at once.
    pub fn advance(&mut self, state: &mut State, due: &DueWork) -> bool {
        self.is_urgent = due.is_urgent;

        // Jobs that have begun go on even if no new ones may.
        while self.has_room_for_transfer(due.depth.max(1))
            && let Some(HeldWrite { number, old, .. }) = self.saved.pop_front()
        {
            self.write_cell(state, number, Some(old));
        }

        let durable = state.journal.durable_frames();
        let mut steps = 0;
        while steps < MAX_STEPS_PER_TURN
            && self.has_room_for_transfer(due.depth)
            && self.unsaved_pages < MAX_UNSAVED_PAGES
            && self.jobs.len() + self.postponed.len() < MAX_JOBS
            && let Some((pin, key)) = state.memory.oldest_waiting()
            && pin < due.cells_before
        {
            if !self.has_room_for_move(state) {
                self.hasten_release(state);
                break;
            }

            steps += 1;
            let resident = state.memory.cell(key).expect("a waiting cell is in memory");
            match resident.oldest() {
                // The oldest record is not yet durable in the journal, so its slot must wait.
                Some((oldest, slot))
                    if oldest == pin && resident.durably_dirty(durable) >> slot & 1 == 0 =>
                {
                    break;
                }
                Some((oldest, _)) if oldest == pin => self.start_cell(state, key, 0),
                // The record that pinned this frame has been overwritten, so the cell goes back in
                // the queue under a later frame. A hot block is thus written back once for many
                // writes.
                _ => state.memory.set_busy(key, false),
            }
        }

        let has_old_pieces = state
            .memory
            .oldest_noncurrent_pin()
            .is_some_and(|pin| pin < due.noncurrent_before);
        if has_old_pieces && self.spill_jobs == 0 && !self.is_spill_refused && due.depth > 0 {
            self.start_spill(state, due.noncurrent_before);
        }

        if self.is_urgent || self.transfers_in_flight == 0 || self.unsaved_pages >= MAX_BATCH_PAGES
        {
            self.start_batch(state);
        }

        // Only a sync makes room in the double-write file. Nothing is gained by one while a batch is
        // in flight, since the writes of that batch need another.
        let lacks_room = (self.unsaved.front())
            .is_some_and(|write| write.pages.len() > state.double_write.room_pages());
        let is_last = (self.is_urgent || lacks_room)
            && self.transfers_in_flight == 0
            && self.saving.is_empty();
        if is_last || self.written.len() >= SYNC_JOBS || self.written_bytes >= SYNC_BYTES {
            self.start_sync(state);
        }
        steps == MAX_STEPS_PER_TURN
    }

    fn has_room_for_transfer(&self, depth: usize) -> bool {
        self.transfers_in_flight < depth && self.blocking_writes.len() < MAX_BLOCKING_WRITES
    }

    /// A cell that moves takes two allocations until the journal has durably recorded the move. On
    /// a full disk only the reserve has room for that.
    fn has_room_for_move(&self, state: &State) -> bool {
        let moving_bytes = self.leaving_bytes + state.allocator.released_bytes();
        moving_bytes <= state.space.max_moving_bytes(state.allocator.used_bytes())
    }

    /// Released allocations become free when the frame that releases them is durable. If nothing
    /// else is on its way, that frame is the open one, which no request may be waiting for. So it
    /// is frozen here, and goes out with the next flush.
    fn hasten_release(&self, state: &mut State) {
        if self.leaving_bytes == 0 && state.journal.durable_frames() == state.journal.open_frame() {
            state.journal.freeze();
        }
    }

    /// Starts the postponed work again, as far as memory and the disk have room for its moves.
    ///
    /// The other cells go back in the queue. But the queue does not count failed reads, so a cell
    /// that has had any waits for the next call.
    pub fn retry(&mut self, state: &mut State) {
        self.is_spill_refused = false;
        for (key, failed_reads) in std::mem::take(&mut self.postponed) {
            let durable = state.journal.durable_frames();
            let is_ready = state
                .memory
                .cell(key)
                .is_some_and(|resident| resident.durably_dirty(durable) != 0);
            let has_room = self.leaving_bytes < MAX_RETRIED_BYTES && self.has_room_for_move(state);
            if is_ready && has_room {
                self.start_cell(state, key, failed_reads);
            } else if is_ready && failed_reads > 0 {
                self.postponed.push((key, failed_reads));
            } else {
                state.memory.set_busy(key, false);
            }
        }
    }

    /// Starts a job for a cell that has a dirty record that is durable in the journal.
    fn start_cell(&mut self, state: &mut State, key: CellKey, failed_reads: u8) {
        let (job, to_read) = CellJob::start(state, key, failed_reads);
        self.leaving_bytes += job.leaving_bytes();
        let number = self.jobs.insert(Job::Cell(job));

        match to_read {
            Some((allocation, pages)) => {
                let file = state.allocator.file(allocation);
                let offset = allocation.offset() + pages.start as u64;
                let task = Task::read(Owner::WriteBack(number), file, offset, pages.len());
                self.submit(state, task);
            }
            None => self.hold_or_write(state, number, None),
        }
    }

    /// Goes on with a cell's job that has read what it needed, if anything. A write that would
    /// endanger a neighbour is held until its pages have been saved.
    fn hold_or_write(&mut self, state: &mut State, number: usize, old: Option<Buffer>) {
        let Job::Cell(job) = &self.jobs[number] else {
            unreachable!("only a cell's job reads")
        };
        let pages = job.pages_to_save();
        if pages.is_empty() {
            return self.write_cell(state, number, old);
        }

        let old = old.unwrap_or_else(|| job.pages_from_cache(state));
        self.unsaved_pages += pages.len();
        self.unsaved.push_back(HeldWrite { number, old, pages });
    }

    /// Saves the pages of as many held writes as there is room for, unless a batch is in flight.
    fn start_batch(&mut self, state: &mut State) {
        if !self.saving.is_empty() {
            return;
        }
        let mut room_pages = state.double_write.room_pages();
        while let Some(write) = self.unsaved.pop_front_if(|it| it.pages.len() <= room_pages) {
            room_pages -= write.pages.len();
            self.unsaved_pages -= write.pages.len();
            self.protected.insert(write.number);
            self.saving.push(write);
        }

        let mut pages = Vec::new();
        for write in &self.saving {
            let with_bytes = |&(saved, offset)| (saved, &write.old[offset..offset + PAGE_BYTES]);
            pages.extend(write.pages.iter().map(with_bytes));
        }
        if !pages.is_empty() {
            (state.double_write).save(&mut state.disk, &pages, self.saving.len());
        }
    }

    /// Handles the end of a batch's write.
    pub fn handle_saved(&mut self, state: &mut State, result: io::Result<()>) {
        let writes = std::mem::take(&mut self.saving);
        let Err(error) = result else {
            return self.saved.extend(writes);
        };
        state.disk.handle_write_error(&error);
        for write in writes {
            self.postpone(state, write.number, 0);
        }
    }

    /// Starts the write of a cell's job. `old` has the bytes that the job has read, if it needed
    /// any.
    fn write_cell(&mut self, state: &mut State, number: usize, old: Option<Buffer>) {
        let Job::Cell(job) = &mut self.jobs[number] else {
            unreachable!("only a cell's job reads")
        };
        if !job.is_current(state) {
            return self.finish(state, number, false);
        }

        match job.prepare_write(state, old) {
            Ok(Some(write)) => self.write_slots(state, number, write),
            Ok(None) => self.finish(state, number, true),
            Err(error) => {
                state.disk.handle_write_error(&error);
                self.postpone(state, number, 0);
            }
        }
    }

    /// Encodes and writes the records that the job has chosen: here if they are short, and
    /// otherwise on another thread.
    fn write_slots(&mut self, state: &mut State, number: usize, write: CellWrite) {
        let allocation = self.jobs[number]
            .target()
            .expect("only a cell with slots is written");
        let start = write.pages.start;
        let bytes = write.pages.len();
        assert!(
            write.pages.end <= allocation.bytes(),
            "a write stays inside its cell"
        );

        let resident = state.memory.cell_mut(write.identity.key);
        if bytes < MIN_BLOCKING_WRITE_BYTES || self.blocking_writes.len() == MAX_BLOCKING_WRITES {
            let slots = resident
                .entries(resident.writing)
                .map(|(slot, entry)| (slot, entry.contents()));
            let buffer = write.encode(slots, &mut state.secret_hashes);
            return self.write(state, number, allocation, start, buffer);
        }

        self.blocking_writes.push((number, bytes));
        state.disk.traffic.written_bytes += bytes as u64;

        let shared = resident.share(resident.writing);
        let file = state.allocator.file(allocation);
        let task = Task::blocking(Owner::WriteBack(number), move || {
            let slots = shared.iter().map(|(slot, record, piece)| {
                let piece = piece.as_ref().map(|piece| &piece[..]);
                (*slot, Contents { record, piece })
            });
            let buffer = write.encode(slots, &mut SecretHashes::default());
            file.write(&buffer, allocation.offset() + start as u64)
        });
        self.submit(state, task);
    }

    fn write(
        &mut self,
        state: &mut State,
        number: usize,
        allocation: Allocation,
        start: usize,
        buffer: Buffer,
    ) {
        let file = state.allocator.file(allocation);
        let offset = allocation.offset() + start as u64;
        self.submit(
            state,
            Task::write(Owner::WriteBack(number), file, offset, buffer),
        );
    }

    fn submit(&mut self, state: &mut State, task: Task) {
        self.transfers_in_flight += 1;
        self.transfers = self.transfers.wrapping_add(1);
        if self.is_urgent && self.transfers.is_multiple_of(TRANSFERS_PER_WAKE_UP) {
            state.disk.submit(task);
        } else {
            state.disk.submit_background(task);
        }
    }

    /// Handles the end of the read or the write of job `number`.
    pub fn handle_transfer(&mut self, state: &mut State, number: usize, done: Done) {
        self.transfers_in_flight -= 1;

        // The buffer of a blocking write does not come back from its thread.
        let bytes = match self
            .blocking_writes
            .iter()
            .position(|&(job, _)| job == number)
        {
            Some(index) => self.blocking_writes.swap_remove(index).1,
            None => done.buffer.len(),
        };

        match (&self.jobs[number], done.result) {
            (Job::Cell(job), result) if job.is_reading() => {
                let failed_reads = job.failed_reads();
                if let Err(error) = result {
                    state.disk.handle_read_error(&error);
                    if failed_reads < MAX_FAILED_READS {
                        return self.postpone(state, number, failed_reads + 1);
                    }
                }
                self.hold_or_write(state, number, Some(done.buffer));
            }
            (_, Ok(())) => {
                self.written.push(number);
                self.written_bytes += bytes;
            }
            // A part of the write may be on its way to the disk, so its pages stay saved until a sync.
            (_, Err(error)) if self.protected.contains(&number) => {
                state.disk.handle_write_error(&error);
                self.refused.insert(number);
                self.written.push(number);
            }
            (_, Err(error)) => {
                state.disk.handle_write_error(&error);
                self.postpone(state, number, 0);
            }
        }
    }

    /// Gives a job up, and leaves its work to [`WriteBack::retry`].
    fn postpone(&mut self, state: &mut State, number: usize, failed_reads: u8) {
        let key = if let Job::Cell(job) = &self.jobs[number] {
            Some(job.key())
        } else {
            None
        };
        self.finish(state, number, false);

        match key {
            Some(key) => {
                state.memory.set_busy(key, true);
                self.postponed.push((key, failed_reads));
            }
            None => self.is_spill_refused = true,
        }
    }

    /// Starts a sync of what has been written, unless one is in flight.
    pub fn start_sync(&mut self, state: &mut State) {
        // A few held writes must not wait for ever behind a stream of other jobs.
        self.start_batch(state);
        if !self.syncing.is_empty() || !self.stamping.is_empty() {
            return;
        }
        self.syncing = std::mem::take(&mut self.written);
        self.written_bytes = 0;

        let jobs = self.syncing.iter().map(|&number| &self.jobs[number]);
        let with_cells = jobs.clone().filter_map(Job::file_with_cell);
        self.stamping = (state.stamps).take_next(with_cells, &state.allocator, &state.table);
        if self.syncing.is_empty() && self.stamping.is_empty() {
            return;
        }
        let stamping = self.stamping.clone();
        state.disk.traffic.written_bytes += (stamping.len() * PAGE_BYTES) as u64;

        // Allocations of one size share a file, which needs only one sync.
        let written = jobs.filter_map(|job| Some(job.target()?.pages));
        let stamped = stamping.iter().map(|one| one.stamp.pages);
        let changed: BTreeSet<_> = written.chain(stamped).collect();
        let files: Vec<_> = (state.allocator.files())
            .filter(|(pages, _)| changed.contains(pages))
            .map(|(_, file)| file.clone())
            .collect();
        let directory = state
            .allocator
            .take_new_file()
            .then(|| state.disk.files.clone());

        state.disk.submit(Task::blocking(Owner::Sync, move || {
            stamping.iter().try_for_each(|one| one.write())?;
            files.iter().try_for_each(|file| file.sync())?;
            directory.map_or(Ok(()), |directory| directory.sync())
        }));
    }

    pub fn handle_synced(&mut self, state: &mut State, result: io::Result<()>) {
        // A failed sync is never tried again. A second one could succeed, although the kernel has
        // dropped the writes that the first could not make.
        if let Err(error) = result {
            return state.disk.fail(&error);
        }

        // A cell counts as written only with its file's stamp.
        let mut unstamped = BTreeSet::new();
        for stamping in std::mem::take(&mut self.stamping) {
            let Stamp { pages, number, .. } = stamping.stamp;
            if stamping.is_refused() {
                state.disk.was_refused = true;
                unstamped.insert(pages);
            } else {
                state.stamps.handle_synced(stamping.stamp);
                state.log(&Entry::Stamp { pages, number }, None);
            }
        }
        for number in std::mem::take(&mut self.syncing) {
            let file = self.jobs[number].file_with_cell();
            if self.refused.remove(&number) || file.is_some_and(|it| unstamped.contains(&it)) {
                self.postpone(state, number, 0);
            } else {
                self.finish(state, number, true);
            }
        }
    }

    /// Removes a job, which then tells the journal of its write or gives back what it has taken.
    fn finish(&mut self, state: &mut State, number: usize, is_durable: bool) {
        if self.protected.remove(&number) {
            state.double_write.release();
        }
        match self.jobs.remove(number) {
            Job::Cell(job) => {
                self.leaving_bytes -= job.leaving_bytes();
                job.finish(state, is_durable);
            }
            Job::Spill(job) => {
                self.spill_jobs -= 1;
                job.finish(state, is_durable);
            }
        }
        debug_assert!(!self.jobs.is_empty() || (self.leaving_bytes == 0 && self.spill_jobs == 0));
    }

    /// Spills the oldest of the noncurrent pieces that are in frames before `before`. They are
    /// written in the order of their keys, which is the order in which requests will want them.
    fn start_spill(&mut self, state: &mut State, before: FrameNumber) {
        let old = state
            .memory
            .all_noncurrent()
            .filter(|(_, noncurrent)| noncurrent.frame < before);
        let mut keys: Vec<_> = old
            .map(|(key, noncurrent)| (*key, noncurrent.frame))
            .collect();
        if keys.len() > SPILL_ROUND_PIECES {
            keys.select_nth_unstable_by_key(SPILL_ROUND_PIECES, |&(_, frame)| frame);
            keys.truncate(SPILL_ROUND_PIECES);
        }
        keys.sort_unstable();

        let mut buffer = Buffer::default();
        let mut pieces = Vec::new();
        let mut round_bytes = 0;
        let mut last_volume = None;
        for (key, frame) in keys {
            let length = state
                .memory
                .noncurrent(&key)
                .map_or(0, |noncurrent| noncurrent.bytes.len());
            if length == 0 {
                log_spilled(state, key, None, Span::of(&[], 0));
                continue;
            }

            // An allocation is charged to one volume, so volumes never share one.
            let volume = key.block.extent.volume;
            let is_another_volume = last_volume.is_some_and(|last| last != volume);
            last_volume = Some(volume);
            if buffer.len() + length > SPILLED_ALLOCATION_BYTES || is_another_volume {
                round_bytes += buffer.len();
                self.write_spilled(
                    state,
                    std::mem::take(&mut buffer),
                    std::mem::take(&mut pieces),
                );
            }
            if round_bytes >= SPILL_ROUND_BYTES {
                return;
            }

            let bytes = &state
                .memory
                .noncurrent(&key)
                .expect("a piece with a length is there")
                .bytes;
            pieces.push((key, frame, Span::of(bytes, buffer.len())));
            buffer.extend(bytes);
        }
        self.write_spilled(state, buffer, pieces);
    }

    /// Starts a job that writes `pieces`, whose bytes are in `buffer`, to a new allocation.
    fn write_spilled(
        &mut self,
        state: &mut State,
        mut buffer: Buffer,
        pieces: Vec<(PieceKey, FrameNumber, Span)>,
    ) {
        if pieces.is_empty() {
            return;
        }

        buffer.pad_to_page();
        match state
            .allocator
            .allocate(&state.disk, (buffer.len() / PAGE_BYTES) as u16)
        {
            Ok(allocation) => {
                self.spill_jobs += 1;
                let number = self
                    .jobs
                    .insert(Job::Spill(SpillJob { allocation, pieces }));
                self.write(state, number, allocation, 0, buffer);
            }
            Err(error) => {
                self.is_spill_refused = true;
                state.disk.handle_write_error(&error);
            }
        }
    }
}

fn log_spilled(state: &mut State, key: PieceKey, allocation: Option<Allocation>, span: Span) {
    state.log(&Entry::Spilled(key, Spilled { allocation, span }), None);
    state.review_reservation(CellKey::of(key.block).0);
}
