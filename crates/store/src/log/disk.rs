//! The segment files: appending to them, and taking what the queue has finished.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use foldhash::HashMap;

use super::checkpoint::Commit;
use super::format::{Kind, Place, SegmentId};
use super::io::{Buffer, Done, File, Files, Queue, SECTOR_BYTES, Task, Transfer, is_out_of_space};
use super::ledger::Ledger;
use super::manifests::Manifests;
use super::reads::Reads;
use super::space::Space;
use super::stream::{Stage, Stream, WRITE_BYTES};
use crate::{Fault, Usage};

/// Opening a file for a read costs about as much CPU as the read, so a quarter of the process's limit may stay open.
const FEW_FILES: usize = 256;
const MOST_FILES: usize = 1 << 17;
const JOURNAL_WRITES_IN_FLIGHT: usize = 4;
/// Background writes are few and small, since a frame may have to queue behind them in the device.
const BACKGROUND_WRITES_IN_FLIGHT: usize = 2;
const BACKGROUND_WRITE_BYTES: usize = WRITE_BYTES / 4;
/// Up to this much, they wait for a gap between the reads and the syncs that requests wait for.
const YIELDING_BACKLOG_BYTES: usize = 1 << 20;
const BACKGROUND_BACKLOG_BYTES: usize = 4 << 20;

pub(super) struct Disk {
    pub files: Arc<dyn Files>,
    pub queue: Box<dyn Queue>,
    pub ledger: Ledger,
    pub manifests: Manifests,
    pub space: Space,
    pub reads: Reads,
    pub traffic: Usage,
    /// Added to the index since the store was opened.
    pub index_bytes: u64,
    /// Once set, nothing more is written.
    pub fault: Option<Fault>,
    pub committed: Option<(Box<Commit>, io::Result<()>)>,
    pub scratch: Buffer,
    streams: [Stream; 3],
    open: HashMap<SegmentId, Arc<dyn File>>,
}

impl Disk {
    pub fn new(files: Arc<dyn Files>, queue: Box<dyn Queue>, space: Space) -> Self {
        Self {
            files,
            queue,
            ledger: Ledger::default(),
            manifests: Manifests::default(),
            space,
            reads: Reads::default(),
            traffic: Usage::default(),
            index_bytes: 0,
            fault: None,
            committed: None,
            scratch: Buffer::default(),
            streams: Default::default(),
            open: HashMap::default(),
        }
    }

    pub fn stream(&self, kind: Kind) -> &Stream {
        &self.streams[kind as usize]
    }

    pub fn stream_mut(&mut self, kind: Kind) -> &mut Stream {
        &mut self.streams[kind as usize]
    }

    pub fn is_backed_up(&self, kind: Kind) -> bool {
        self.stream(kind).backlog_bytes > BACKGROUND_BACKLOG_BYTES
    }

    /// A want of space passes, and whatever met it is done again in full. Any other error is the end.
    pub fn handle_error(&mut self, error: &io::Error) {
        if is_out_of_space(error) {
            self.handle_no_space();
        } else {
            self.fault.get_or_insert_with(|| Fault(error.to_string()));
        }
    }

    /// A missing file is damage, but a want of descriptors or of permission is not, and so is a fault.
    pub fn file(&mut self, segment: SegmentId, create: bool) -> Option<Arc<dyn File>> {
        if let Some(file) = self.open.get(&segment) {
            return Some(file.clone());
        }
        if self.open.len() >= FEW_FILES && self.open.len() >= most_open_files() {
            let unlucky = self.open.keys().nth(rand::random_range(0..FEW_FILES)).copied();
            unlucky.into_iter().for_each(|segment| self.close_file(segment));
        }
        let mut opened = self.files.open(&segment.file_name(), create);
        if opened.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound) {
            self.open.clear();
            opened = self.files.open(&segment.file_name(), create);
        }
        match opened {
            Ok(file) => return Some(self.open.entry(segment).or_insert(file).clone()),
            Err(error) if error.kind() == ErrorKind::NotFound && !create => {}
            Err(error) => self.handle_error(&error),
        }
        None
    }

    pub fn close_file(&mut self, segment: SegmentId) {
        self.open.remove(&segment);
    }

    pub fn close_files(&mut self) {
        let open = std::mem::take(&mut self.open);
        if open.len() > FEW_FILES {
            self.queue.push(Task::Chore(Box::new(move || {
                drop(open);
                Done::Closed
            })));
        }
    }

    /// Adds a page or a moved piece to its stream.
    pub fn append(&mut self, kind: Kind, bytes: &[u8], checksum: u32) -> Place {
        if self.stream(kind).room_bytes() == 0 {
            self.begin_segment(kind);
        }
        self.index_bytes += if kind == Kind::Index { bytes.len() as u64 } else { 0 };
        let place = self.stream_mut(kind).gather(bytes, checksum);
        // Padding is garbage from the start, so a write waits for a piece that ends near the end of a sector.
        let gathered = self.stream(kind).gathering.len();
        let padding = gathered.next_multiple_of(SECTOR_BYTES) - gathered;
        if gathered >= WRITE_BYTES || (gathered >= BACKGROUND_WRITE_BYTES && padding < SECTOR_BYTES / 16) {
            self.cut(kind);
        }
        place
    }

    /// Queues what is gathered. Says what the stream's `durable_below` is once all of it so far is durable.
    pub fn cut(&mut self, kind: Kind) -> u64 {
        if let Some(end) = self.stream_mut(kind).cut() {
            self.ledger.note_written(end.segment, end.offset);
        }
        self.stream(kind).next_number()
    }

    /// Hands the queue every write that may go.
    pub fn start(&mut self) {
        let is_backgrounds_turn = self.is_backgrounds_turn();
        for kind in Kind::ALL {
            let window = match kind {
                Kind::Journal => JOURNAL_WRITES_IN_FLIGHT,
                _ if !is_backgrounds_turn && self.stream(kind).backlog_bytes < YIELDING_BACKLOG_BYTES => 0,
                _ if self.space.has_small_frames() && self.has_room_to_spare() => 1,
                _ => BACKGROUND_WRITES_IN_FLIGHT,
            };
            for index in 0..self.stream(kind).writes.len().min(window) {
                self.start_write(kind, index);
            }
        }
        if is_backgrounds_turn {
            self.start_background_reads();
        }
        self.queue.start();
    }

    fn start_write(&mut self, stream: Kind, index: usize) {
        let write = &self.stream(stream).writes[index];
        if write.stage != Stage::Waiting || self.fault.is_some() || !self.space.is_made(write.position.segment) {
            return;
        }
        let (position, buffer) = (write.position, write.buffer.clone());
        let Some(file) = self.file(position.segment, true) else { return };
        let number = self.stream(stream).durable_below + index as u64;
        self.stream_mut(stream).set_stage(number, Stage::Flying);
        self.traffic.written_bytes += buffer.len() as u64;
        self.traffic.syncs += u64::from(stream == Kind::Journal);
        self.queue.push(Task::Transfer(file, position.offset.into(), Transfer::Write { stream, number, buffer }));
    }

    /// Takes what the queue has finished.
    pub fn reap(&mut self) {
        while let Some(done) = self.queue.pop() {
            match done {
                Done::Read { fetch, span, buffer } => self.handle_read(fetch, span, buffer),
                Done::Written { stream, number, result } => {
                    let stage = if result.is_ok() { Stage::Durable } else { Stage::Refused };
                    self.stream_mut(stream).set_stage(number, stage);
                    result.unwrap_or_else(|error| self.handle_error(&error));
                }
                Done::Made(segment, result) => self.handle_made(segment, result),
                Done::Closed => {}
                Done::Tidied => self.handle_tidied(),
                Done::Committed(commit, result) => self.committed = Some((commit, result)),
            }
        }
    }

    /// Blocks until something has ended, or for a moment.
    pub fn wait(&mut self) {
        self.start();
        self.queue.wait();
        self.reap();
    }
}

fn most_open_files() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    limit.map_or(MOST_FILES, |limit| MOST_FILES.min(limit as usize / 4))
}
