//! The journal's end, at which records gather and are written with group commit.
//!
//! A *frame* is one write with `O_DSYNC`, of all the pages that have gathered. Several may be in
//! flight and end in any order, but a page counts as durable only with all before it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use futures::channel::oneshot;
use stonework_task::Signal;

use super::chunks::Chunks;
use super::{Header, PAYLOAD_BYTES, Position, Record, Replay, start_of};
use crate::io::{Buffer, Disk, File, Lane, PAGE_BYTES, Place, ReadMark, is_out_of_space};
use crate::unless_failed;

/// With more in flight each would be smaller, and every one costs the device a flush.
const MAX_FRAMES: usize = 4;
/// The chunks that are kept ready ahead of the writes.
const SPARE_CHUNKS: usize = 3;

/// The moment at which something was freed. Its space may be reused once the journal is durable up to
/// then, so that no crash brings it back, and the reads that had begun by then have ended.
#[derive(Clone, Copy)]
pub(crate) struct Fence {
    position: Position,
    reads: ReadMark,
}

/// Pages of one chunk that have yet to be sent to the disk.
struct Frame {
    pages: Buffer,
    headers: Vec<Header>,
}

struct State {
    chunks: Chunks,
    /// The header of the page that the next record goes to, as far as it is known.
    open: Header,
    /// The number of records about rows that have begun.
    row_records: u64,
    /// If `open` has a payload, it is the last page of the last frame, and not yet among its headers.
    unsent: VecDeque<Frame>,
    /// The page with which each frame in flight ends, and whether its write has ended.
    in_flight: VecDeque<(u64, bool)>,
    /// The pages below this are durable.
    durable: u64,
    /// The end of the last record.
    end: Position,
    /// The highest [`Header::durable`] that has been sent to the disk.
    witnessed: u64,
    waiters: VecDeque<(Position, oneshot::Sender<()>)>,
    /// The chunks below this are obsolete.
    tail: u64,
    /// New tails. One may be written in headers once the copies before its first fence are durable,
    /// and the chunks below it may be reused once such a header is.
    unannounced: VecDeque<(Fence, u64)>,
    announced: VecDeque<(Fence, u64)>,
    /// The number of places that are being filled with zeros.
    preparing: usize,
    /// Whether the file system has refused more space since the last tick.
    is_refused: bool,
    /// The chunks that the file should stay within.
    limit_chunks: u64,
    scratch: Vec<u8>,
    /// The buffers of frames that have been written. A new one would be copied each time that it doubled.
    spare_buffers: Vec<Buffer>,
}

pub(crate) struct Journal {
    disk: Rc<Disk>,
    pub file: Arc<dyn File>,
    pub chunk_pages: u64,
    /// This run's first page.
    first_page: u64,
    state: RefCell<State>,
    /// Notified when a frame has ended.
    pub progress: Signal,
}

impl Journal {
    /// Goes on where a replay has ended, with an empty page that begins the new run.
    pub fn new(disk: Rc<Disk>, file: Arc<dyn File>, chunk_pages: u64, replay: Replay) -> Self {
        let Replay { chunks, next, .. } = replay;
        let mut state = State {
            chunks,
            open: next,
            row_records: next.row_records,
            unsent: VecDeque::new(),
            in_flight: VecDeque::new(),
            durable: next.number,
            end: start_of(next.number),
            witnessed: 0,
            waiters: VecDeque::new(),
            tail: next.tail,
            unannounced: VecDeque::new(),
            announced: VecDeque::new(),
            preparing: 0,
            is_refused: false,
            limit_chunks: 0,
            scratch: Vec::new(),
            spare_buffers: Vec::new(),
        };
        state.add_page(chunk_pages);
        Self {
            disk,
            file,
            chunk_pages,
            first_page: next.number,
            state: RefCell::new(state),
            progress: Signal::default(),
        }
    }

    pub fn chunk_bytes(&self) -> u64 {
        self.chunk_pages * PAGE_BYTES as u64
    }

    /// Adds a record, whose value is these bytes laid end to end. Returns where it begins.
    pub fn append(&self, record: &Record, value: &[&[u8]]) -> Position {
        let state = &mut *self.state.borrow_mut();
        let mut head = std::mem::take(&mut state.scratch);
        head.clear();
        record.encode(&mut head);

        let at = start_of(state.open.number) + u64::from(state.open.length);
        let name = match record { Record::Put(..) => "put", Record::Moved(..) => "moved", Record::Piece(..) => "piece", _ => "other" };
        crate::probe::count(name, head.len() + value.iter().map(|it| it.len()).sum::<usize>());
        state.row_records += u64::from(record.is_about_rows());
        let mut left = head.len() + value.iter().map(|bytes| bytes.len()).sum::<usize>();
        for mut bytes in [&head[..]].into_iter().chain(value.iter().copied()) {
            while !bytes.is_empty() {
                let count = state.fill_page(bytes, self.chunk_pages);
                (bytes, left) = (&bytes[count..], left - count);
                if left == 0 && *record == Record::Commit {
                    state.open.batches += 1;
                    state.open.has_lost_rows = false;
                }
                state.end = start_of(state.open.number) + u64::from(state.open.length);
                if usize::from(state.open.length) == PAYLOAD_BYTES {
                    state.close_page();
                    state.open.continued = left.min(PAYLOAD_BYTES) as u16;
                }
            }
        }
        state.scratch = head;
        at
    }

    /// The end of the last record.
    pub fn end(&self) -> Position {
        self.state.borrow().end
    }

    pub fn is_durable(&self, position: Position) -> bool {
        position <= start_of(self.state.borrow().durable)
    }

    /// Ends once the stream is durable up to here.
    pub fn until_durable(&self, position: Position) -> impl Future<Output = ()> + use<> {
        let receiver = (!self.is_durable(position)).then(|| {
            let (sender, receiver) = oneshot::channel();
            let waiters = &mut self.state.borrow_mut().waiters;
            let index = waiters.partition_point(|(other, _)| *other <= position);
            waiters.insert(index, (position, sender));
            receiver
        });
        async {
            if let Some(receiver) = receiver {
                unless_failed(receiver).await;
            }
        }
    }

    pub fn fence(&self) -> Fence {
        Fence {
            position: self.end(),
            reads: self.disk.mark_reads(),
        }
    }

    pub fn has_passed(&self, fence: Fence) -> bool {
        self.is_durable(fence.position) && self.disk.have_ended(fence.reads)
    }

    /// Has an empty page written, if no page on the disk says that the last record is durable.
    /// Without such a witness, rot in the last frame would look like a torn write.
    pub fn witness(&self) {
        let state = &mut *self.state.borrow_mut();
        let is_idle = state.unsent.is_empty() && state.in_flight.is_empty();
        if is_idle && start_of(state.witnessed) < state.end {
            state.add_page(self.chunk_pages);
        }
    }

    /// Leaves the rest of the last chunk unused, so that the cleaner can take it.
    pub fn end_chunk(&self) {
        let state = &mut *self.state.borrow_mut();
        if state.open.length > 0 {
            state.close_page();
        }
        while !state.open.number.is_multiple_of(self.chunk_pages) {
            state.add_page(self.chunk_pages);
        }
    }

    /// Whether all that has gathered is durable.
    pub fn is_idle(&self) -> bool {
        let state = self.state.borrow();
        state.unsent.is_empty() && state.in_flight.is_empty()
    }

    /// The bytes that have gathered or are in flight.
    pub fn backlog_bytes(&self) -> u64 {
        let state = self.state.borrow();
        (state.open.number - state.durable) * PAGE_BYTES as u64
    }

    /// The chunks that are not obsolete, the one that is being filled included.
    pub fn chunks(&self) -> Range<u64> {
        let state = self.state.borrow();
        state.tail..state.open.number / self.chunk_pages + 1
    }

    /// Sets the chunks that the file should stay within. Records are never refused, so it may not.
    pub fn set_limit(&self, chunks: u64) {
        self.state.borrow_mut().limit_chunks = chunks;
    }

    /// The limit, or what the file has if the file system has lately refused more.
    pub fn room_chunks(&self) -> u64 {
        let state = self.state.borrow();
        let owned = if state.is_refused {
            state.chunks.written()
        } else {
            u64::MAX
        };
        owned.min(state.limit_chunks)
    }

    /// Whether a frame waits for space that the file system has refused.
    pub fn is_stuck(&self) -> bool {
        let state = self.state.borrow();
        state.is_refused && state.is_starved(self.chunk_pages)
    }

    /// The number of pages that are durable.
    pub fn durable_pages(&self) -> u64 {
        self.state.borrow().durable
    }

    /// Notes that every live record below this chunk has been copied.
    pub fn advance_tail(&self, chunk: u64) {
        let fence = self.fence();
        self.state
            .borrow_mut()
            .unannounced
            .push_back((fence, chunk));
    }

    /// Where a page lies, unless the disk has lost its chunk.
    pub fn place_of(&self, page: u64) -> Option<Place> {
        let place = self
            .state
            .borrow()
            .chunks
            .place_of(page / self.chunk_pages)?;
        let offset = place * self.chunk_bytes() + page % self.chunk_pages * PAGE_BYTES as u64;
        Some((self.file.clone(), offset))
    }

    /// The header of what was read at a page's place, if that is the page.
    pub fn check(&self, number: u64, page: &[u8]) -> Option<Header> {
        let run = self.state.borrow().open.run;
        Header::parse(page).filter(|header| {
            header.number == number && (number < self.first_page || header.run == run)
        })
    }

    /// Acts on the frames and the reads that have ended.
    pub fn settle(&self) {
        let mut state = self.state.borrow_mut();
        let durable = start_of(state.durable);
        while let Some((_, waiter)) = state
            .waiters
            .pop_front_if(|(position, _)| *position <= durable)
        {
            _ = waiter.send(());
        }

        let has_passed = |(fence, _): &mut (Fence, u64)| {
            fence.position <= durable && self.disk.have_ended(fence.reads)
        };
        while let Some((fence, tail)) = state.unannounced.pop_front_if(has_passed) {
            if state.unsent.is_empty() {
                state.add_page(self.chunk_pages);
            }
            let position = start_of(state.first_unsent() + 1);
            state.tail = tail;
            state
                .announced
                .push_back((Fence { position, ..fence }, tail));
        }
        while let Some((_, tail)) = state.announced.pop_front_if(has_passed) {
            state.chunks.release_below(tail);
        }
    }

    /// Sends the next frame to the disk, if one may go. The caller runs the future.
    pub fn next_frame(self: &Rc<Self>) -> Option<impl Future<Output = ()> + use<>> {
        let mut state = self.state.borrow_mut();

        // A run's first page goes alone, so that every run which has left a page has left a start.
        let max_frames = if state.durable == self.first_page {
            1
        } else {
            crate::probe::knob("f", MAX_FRAMES)
        };
        if state.unsent.is_empty() || state.in_flight.len() >= max_frames {
            return None;
        }
        let first = state.first_unsent();
        state.chunks.assign(first / self.chunk_pages)?;
        if state.unsent.len() == 1 && state.open.length > 0 {
            state.close_page();
        }

        let Frame { mut pages, headers } = state.unsent.pop_front()?;
        let (durable, tail) = (state.durable, state.tail);
        for (header, page) in headers.iter().zip(pages.chunks_mut(PAGE_BYTES)) {
            Header {
                durable,
                tail,
                ..*header
            }
            .seal(page);
        }
        let end = first + headers.len() as u64;
        state.witnessed = durable;
        state.in_flight.push_back((end, false));
        drop(state);

        let place = self.place_of(first).expect("the chunk has a place");
        let write = self.disk.write(Lane::Journal, place, pages);
        let journal = self.clone();
        Some(async move {
            match write.await {
                Ok(pages) => journal.handle_written(end, pages),
                Err(error) => journal.disk.fail(format!("a write: {error}")).await,
            }
        })
    }

    fn handle_written(&self, end: u64, mut pages: Buffer) {
        let mut state = self.state.borrow_mut();
        if state.spare_buffers.len() < MAX_FRAMES {
            pages.clear();
            state.spare_buffers.push(pages);
        }
        let frame = state.in_flight.iter_mut().find(|frame| frame.0 == end);
        frame.expect("the frame was in flight").1 = true;
        while let Some((end, _)) = state.in_flight.pop_front_if(|(_, has_ended)| *has_ended) {
            state.durable = end;
        }
        self.progress.notify();
    }

    /// Begins to fill a place with zeros, if too few are ready. The caller runs the future.
    pub fn next_preparation(self: &Rc<Self>) -> Option<impl Future<Output = ()> + use<>> {
        let state = &mut *self.state.borrow_mut();
        let wanted = if state.chunks.written() < state.limit_chunks {
            SPARE_CHUNKS
        } else {
            state.is_starved(self.chunk_pages).into()
        };
        if state.is_refused || state.chunks.ready.len() + state.preparing >= wanted {
            return None;
        }
        state.preparing += 1;
        let place = state.chunks.take_vacant();

        let zeros = Buffer::zeroed(self.chunk_bytes() as usize);
        let offset = place * self.chunk_bytes();
        let write = self
            .disk
            .write(Lane::Prompt, (self.file.clone(), offset), zeros);
        let journal = self.clone();
        Some(async move {
            let is_ready = match write.await {
                Ok(_) => true,
                Err(error) if is_out_of_space(&error) => false,
                Err(error) => journal.disk.fail(format!("a write: {error}")).await,
            };
            let state = &mut *journal.state.borrow_mut();
            state.preparing -= 1;
            state.is_refused |= !is_ready;
            let chunks = &mut state.chunks;
            if is_ready {
                &mut chunks.ready
            } else {
                &mut chunks.vacant
            }
            .insert(place);
        })
    }

    /// Lets the journal ask the file system for space again.
    pub fn forget_refusal(&self) {
        self.state.borrow_mut().is_refused = false;
    }

    /// Gives the file system one free place beyond the first `kept`. Returns whether there was one.
    pub async fn shrink(&self, kept: u64) -> bool {
        let place = {
            let ready = &mut self.state.borrow_mut().chunks.ready;
            if ready.len() <= SPARE_CHUNKS || ready.last() < Some(&kept) {
                return false;
            }
            ready.pop_last().expect("some are ready")
        };
        self.punch(place).await;
        true
    }

    /// Gives the file system a place that was allocated ahead, unless it has been written since.
    pub async fn unreserve(&self, place: u64) {
        let is_vacant = self.state.borrow_mut().chunks.take_if_vacant(place);
        if is_vacant {
            self.punch(place).await;
        }
    }

    /// Makes a place vacant that the caller has taken.
    async fn punch(&self, place: u64) {
        let (file, bytes) = (self.file.clone(), self.chunk_bytes());

        // If this fails, the place merely keeps its space.
        _ = self
            .disk
            .run(move || file.punch(place * bytes, bytes))
            .await;
        self.state.borrow_mut().chunks.vacant.insert(place);
    }
}

impl State {
    fn first_unsent(&self) -> u64 {
        let first = self.unsent.front().and_then(|frame| frame.headers.first());
        first.unwrap_or(&self.open).number
    }

    /// Whether the next frame has no place to go to.
    fn is_starved(&self, chunk_pages: u64) -> bool {
        let has_place = self
            .chunks
            .place_of(self.first_unsent() / chunk_pages)
            .is_some();
        !self.unsent.is_empty() && !has_place && self.chunks.ready.is_empty()
    }

    /// Copies what fits into the open page, and returns how much that is.
    fn fill_page(&mut self, bytes: &[u8], chunk_pages: u64) -> usize {
        let filled = usize::from(self.open.length);
        if filled == 0 {
            self.begin_page(chunk_pages);
        }
        let pages = &mut self.unsent.back_mut().expect("a page is open").pages;
        let start = pages.len() - PAGE_BYTES;
        let count = bytes.len().min(PAYLOAD_BYTES - filled);
        Header::payload_mut(&mut pages[start..])[filled..][..count]
            .copy_from_slice(&bytes[..count]);
        self.open.length += count as u16;
        count
    }

    fn begin_page(&mut self, chunk_pages: u64) {
        if self.unsent.is_empty() || self.open.number.is_multiple_of(chunk_pages) {
            self.unsent.push_back(Frame {
                pages: self.spare_buffers.pop().unwrap_or_default(),
                headers: Vec::new(),
            });
        }
        let pages = &mut self.unsent.back_mut().expect("there is a frame").pages;
        pages.resize(pages.len() + PAGE_BYTES);
    }

    fn close_page(&mut self) {
        self.unsent
            .back_mut()
            .expect("a page is open")
            .headers
            .push(self.open);
        self.open = Header {
            number: self.open.number + 1,
            row_records: self.row_records,
            length: 0,
            continued: 0,
            ..self.open
        };
    }

    /// Adds an empty page, for the sake of its header.
    fn add_page(&mut self, chunk_pages: u64) {
        assert_eq!(self.open.length, 0);
        self.begin_page(chunk_pages);
        self.close_page();
    }
}
