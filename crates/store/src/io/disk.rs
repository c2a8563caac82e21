//! The queue as futures, for all parts of the store.
//!
//! Work is submitted by the call, and goes on even if its future is dropped. A failed read may lose
//! some data. A failed write or sync is a *fault*, after which the contents of the disk are unknown.
//!
//! **Invariant.** After a fault nothing more is started and no future ends, so nothing is confirmed
//! and a later write cannot hide the loss of an earlier one.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::os::fd::RawFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;

use super::buffer::{Buffer, PAGE_BYTES, is_aligned};
use super::files::File;
use super::queue::Queue;
use super::task::{Direction, Done, Task, TaskId, Transfer};
use crate::error::Fault;
use crate::options::Traffic;

/// How often a read that has failed is repeated before its pages count as damaged.
pub(crate) const REREADS: usize = 3;

/// With so many, a device that fails any share of its reads at random has under one sound page in a million
/// taken for damaged.
const STEADY_READS: usize = 20;

/// The most that the device is given of the two bulk lanes at once. More would only queue in front of
/// the journal, whose sync also waits for all that the device has cached. It is more than the largest column, or
/// a stream would leave the device idle from each write's end until the next turn.
const MAX_BULK_BYTES: usize = 1152 << 10;

/// While guests read, it is given only this much, or else this fraction of what waits. One cleaning then
/// trickles past the reads, and yet a long queue drains at full speed.
const MIN_BULK_BYTES: usize = 256 << 10;
const BACKLOG_FRACTION: usize = 16;

/// The most that the device is given of [`Lane::Stream`] at once, while others use it. That costs streams up to a
/// fifth of their rate (journal 3820), so it ends this long after the last write of the journal, or quiet guest's read.
const MAX_STREAM_BYTES: usize = 256 << 10;
pub(crate) const STREAM_TIME: Duration = Duration::from_secs(1);

/// Guests count as reading for so many tasks after one of their reads.
const READING_TASKS: TaskId = 256;

/// A device is *hung* once one task has been its oldest for this long. The time behind earlier tasks does not
/// count, since a slow disk with a long queue is not hung.
const MAX_TASK_TIME: Duration = Duration::from_secs(20);

/// The rest of a longer tick was a pause of the process, and does not count against the device.
const MAX_TICK: Duration = Duration::from_secs(1);

/// How soon a transfer reaches the device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Ahead of all else.
    Journal,
    /// At once.
    Prompt,
    /// When the device has few other reads of this lane, or no other users. It is for a guest that has many reads in progress.
    Stream,
    /// When the device has little other bulk work.
    Bulk,
    /// The same, for what a guest waits for. The two lanes take turns, so a guest does not queue behind a whole
    /// cleaning, and a stream does not starve a rebuild.
    GuestBulk,
}

impl Lane {
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::Bulk | Self::GuestBulk)
    }
}

/// A file, and an offset in it.
pub(crate) type Place = (Arc<dyn File>, u64);

/// Stands for the reads that had begun at some moment.
#[derive(Clone, Copy)]
pub(crate) struct ReadMark(TaskId);

struct Waiter {
    done: oneshot::Sender<Done>,
    bulk_bytes: usize,
    stream_bytes: usize,
    is_held_back: bool,
    /// How long it has been the device's oldest task.
    waited: Duration,
}

struct State {
    queue: Box<dyn Queue>,
    next_id: TaskId,
    waiters: FxHashMap<TaskId, Waiter>,
    reads: BTreeSet<TaskId>,
    /// Of [`Lane::Bulk`] and of [`Lane::GuestBulk`].
    held_back: [VecDeque<Transfer>; 2],
    /// The index of the one whose turn it is.
    next_lane: usize,
    held_back_bytes: usize,
    reading_until: TaskId,
    bulk_bytes: usize,
    /// The reads of [`Lane::Stream`] that are held back, and the bytes of those that the device has.
    held_back_stream: VecDeque<Transfer>,
    stream_bytes: usize,
    /// For how long nobody has used the device whom streams would hold up.
    streams_alone: Duration,
    traffic: Traffic,
    is_hung: bool,
    fault: Option<Fault>,
}

pub(crate) struct Disk(RefCell<State>);

impl Disk {
    pub fn new(queue: Box<dyn Queue>) -> Self {
        Self(RefCell::new(State {
            queue,
            next_id: 0,
            waiters: FxHashMap::default(),
            reads: BTreeSet::new(),
            held_back: Default::default(),
            next_lane: 0,
            held_back_bytes: 0,
            reading_until: 0,
            bulk_bytes: 0,
            held_back_stream: VecDeque::new(),
            stream_bytes: 0,
            streams_alone: Duration::ZERO,
            traffic: Traffic::default(),
            is_hung: false,
            fault: None,
        }))
    }

    /// Pages that cannot be read come back as zeros, which fail every check. Also returns whether
    /// the device has failed to read any.
    pub fn read(
        &self,
        lane: Lane,
        place: Place,
        bytes: usize,
    ) -> impl Future<Output = (Buffer, bool)> + use<> {
        let done = self.transfer(
            lane,
            Direction::Read,
            place,
            Buffer::zeroed(bytes),
            Vec::new(),
        );
        async {
            let done = done.await;
            (done.buffer, done.result.is_err())
        }
    }

    /// Returns the buffer.
    pub fn write(
        &self,
        lane: Lane,
        place: Place,
        buffer: Buffer,
    ) -> impl Future<Output = io::Result<Buffer>> + use<> {
        let done = self.transfer(lane, Direction::Write, place, buffer, Vec::new());
        async {
            let done = done.await;
            done.result.map(|()| done.buffer)
        }
    }

    /// Writes the pieces end to end in one operation. They are copied only if one is not aligned.
    pub fn write_pieces(
        &self,
        lane: Lane,
        place: Place,
        pieces: Vec<Bytes>,
    ) -> impl Future<Output = io::Result<()>> + use<> {
        let (buffer, pieces) = match pieces.iter().all(|piece| is_aligned(piece)) {
            true => (Buffer::default(), pieces),
            false => (Buffer::concat(&pieces), Vec::new()),
        };
        let done = self.transfer(lane, Direction::Write, place, buffer, pieces);
        async { done.await.result }
    }

    /// Runs work that may block on another thread.
    pub fn run<T, F>(&self, work: F) -> impl Future<Output = io::Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> io::Result<T> + Send + 'static,
    {
        let state = &mut *self.0.borrow_mut();
        let (id, done) = state.add_waiter(Lane::Prompt, 0);
        let (sender, output) = mpsc::channel();
        let work = move || work().map(|output| _ = sender.send(output));
        if state.fault.is_none() {
            state.queue.push(Task::Blocking(id, Box::new(work)));
        }
        async move {
            done.await.result?;
            Ok(output.try_recv().expect("the work has succeeded"))
        }
    }

    fn transfer(
        &self,
        lane: Lane,
        direction: Direction,
        (file, offset): Place,
        buffer: Buffer,
        pieces: Vec<Bytes>,
    ) -> impl Future<Output = Done> + use<> {
        let state = &mut *self.0.borrow_mut();
        let transfer = Transfer {
            id: state.next_id,
            direction,
            is_urgent: lane == Lane::Journal,
            file,
            offset,
            buffer,
            pieces,
        };
        let bytes = transfer.bytes();
        assert!(bytes.is_multiple_of(PAGE_BYTES) && offset.is_multiple_of(PAGE_BYTES as u64));

        let (id, done) = state.add_waiter(lane, bytes);
        if direction == Direction::Read {
            if matches!(lane, Lane::Prompt | Lane::Stream) {
                state.reading_until = id + READING_TASKS;
            }
            state.reads.insert(id);
            state.traffic.reads += 1;
            state.traffic.read_bytes += bytes as u64;
        } else {
            state.traffic.writes += 1;
            state.traffic.written_bytes += bytes as u64;
        }

        if lane == Lane::Journal {
            state.streams_alone = Duration::ZERO;
        }
        if lane.is_bulk() {
            state.held_back_bytes += bytes;
            state.held_back[usize::from(lane == Lane::GuestBulk)].push_back(transfer);
        } else if lane == Lane::Stream {
            state.held_back_stream.push_back(transfer);
        } else if state.fault.is_none() {
            state.queue.push(Task::Transfer(transfer));
        }
        done
    }

    /// Whether one of these pages can be read, and then again and again.
    ///
    /// A device with a bad cable or controller fails some reads or all, and has lost nothing. So a read that fails
    /// means damage only if it does so [`REREADS`] times more, and this holds after each.
    pub async fn reads_steadily(&self, pages: Vec<Place>) -> bool {
        let fails = async |page: &Place| self.read(Lane::Prompt, page.clone(), PAGE_BYTES).await.1;
        for page in &pages {
            if fails(page).await {
                continue;
            }
            for _ in 0..STEADY_READS {
                if fails(page).await {
                    return false;
                }
            }
            return true;
        }
        false
    }

    /// A guest that does not stream is about to read.
    pub fn note_quiet_read(&self) {
        self.0.borrow_mut().streams_alone = Duration::ZERO;
    }

    pub fn mark_reads(&self) -> ReadMark {
        ReadMark(self.0.borrow().next_id)
    }

    /// Whether every read has ended that had begun at the mark.
    pub fn have_ended(&self, mark: ReadMark) -> bool {
        self.0
            .borrow()
            .reads
            .first()
            .is_none_or(|&oldest| oldest >= mark.0)
    }

    /// Starts what has been submitted, with one system call for all.
    pub fn start(&self) {
        let state = &mut *self.0.borrow_mut();
        while state.fault.is_none()
            && (state.stream_bytes < MAX_STREAM_BYTES || state.streams_alone > STREAM_TIME)
            && let Some(transfer) = state.held_back_stream.pop_front()
        {
            state.stream_bytes += transfer.bytes();
            state.release(transfer);
        }
        while state.fault.is_none()
            && state.bulk_bytes < state.bulk_limit_bytes()
            && let Some(transfer) = state.take_held_back()
        {
            state.bulk_bytes += transfer.bytes();
            state.release(transfer);
        }
        state.queue.start();
    }

    /// Ends the futures of the work that is done.
    pub fn collect(&self) {
        let state = &mut *self.0.borrow_mut();
        while let Some(done) = state.queue.pop() {
            let waiter = state.waiters.remove(&done.id).expect("each task ends once");
            state.bulk_bytes -= waiter.bulk_bytes;
            state.stream_bytes -= waiter.stream_bytes;
            if state.reads.remove(&done.id)
                && let Err(error) = &done.result
            {
                state.count_read_error(error);
            }
            if state.fault.is_none() {
                _ = waiter.done.send(done);
            }
        }
    }

    /// Lets time pass for the tasks that the device has. Those that are held back only wait their turn.
    pub fn tick(&self, elapsed: Duration) {
        let state = &mut *self.0.borrow_mut();
        state.streams_alone += elapsed.min(MAX_TICK);
        let begun = state.waiters.iter_mut().filter(|(_, it)| !it.is_held_back);
        state.is_hung = begun.min_by_key(|(id, _)| **id).is_some_and(|(_, oldest)| {
            oldest.waited += elapsed.min(MAX_TICK);
            oldest.waited > MAX_TASK_TIME
        });
    }

    /// As of the last tick.
    pub fn is_hung(&self) -> bool {
        self.0.borrow().is_hung
    }

    /// Sleeps until some work ends, or for a moment.
    pub fn wait(&self) {
        self.0.borrow_mut().queue.wait();
    }

    /// Notes a fault, and never ends. `what` completes "the disk failed".
    pub async fn fail<T>(&self, what: String) -> T {
        self.0.borrow_mut().fault.get_or_insert(Fault(what));
        std::future::pending().await
    }

    pub fn fault(&self) -> Option<Fault> {
        self.0.borrow().fault.clone()
    }

    pub fn traffic(&self) -> Traffic {
        self.0.borrow().traffic
    }

    pub fn descriptors(&self) -> Vec<RawFd> {
        self.0.borrow().queue.descriptors()
    }
}

impl State {
    fn take_held_back(&mut self) -> Option<Transfer> {
        let lane = self.next_lane ^ usize::from(self.held_back[self.next_lane].is_empty());
        let transfer = self.held_back[lane].pop_front()?;
        self.next_lane = lane ^ 1;
        self.held_back_bytes -= transfer.bytes();
        Some(transfer)
    }

    fn release(&mut self, transfer: Transfer) {
        let waiter = self.waiters.get_mut(&transfer.id);
        waiter.expect("it has yet to end").is_held_back = false;
        self.queue.push(Task::Transfer(transfer));
    }

    fn bulk_limit_bytes(&self) -> usize {
        match self.next_id < self.reading_until {
            true => (self.held_back_bytes / BACKLOG_FRACTION).clamp(MIN_BULK_BYTES, MAX_BULK_BYTES),
            false => MAX_BULK_BYTES,
        }
    }

    fn add_waiter(
        &mut self,
        lane: Lane,
        bytes: usize,
    ) -> (TaskId, impl Future<Output = Done> + use<>) {
        let id = self.next_id;
        self.next_id += 1;
        let (done, receiver) = oneshot::channel();
        self.waiters.insert(
            id,
            Waiter {
                done,
                bulk_bytes: if lane.is_bulk() { bytes } else { 0 },
                stream_bytes: if lane == Lane::Stream { bytes } else { 0 },
                is_held_back: lane.is_bulk() || lane == Lane::Stream,
                waited: Duration::ZERO,
            },
        );
        (id, crate::unless_failed(receiver))
    }

    fn count_read_error(&mut self, error: &io::Error) {
        self.traffic.read_errors += 1;

        // A dying disk fails millions of reads, and the log must stay readable.
        let count = self.traffic.read_errors;
        if count.is_power_of_two() {
            tracing::warn!(
                %error,
                count,
                "the disk failed a read: {error}\nhint: replace the disk if this recurs"
            );
        }
    }
}
