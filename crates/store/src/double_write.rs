//! The double-write file, which keeps a write in place from harming its neighbours.
//!
//! **Problem.** A slot shares its pages with its neighbours, which the journal may no longer hold.
//! A disk that loses power in the middle of a sector can leave noise there. One power cut could then
//! take the same acknowledged block from several servers.
//!
//! **Rule.** Before a write in place begins, those of its pages that hold a neighbour are made
//! durable in a file of fixed length. They stay there until the write has been synced. A start puts
//! them back, and the journal has the rest of what they hold. If a start cannot read all of the file,
//! it goes on only if it finds no neighbour garbled.
//!
//! **Invariant.** A saved page is put back only if that changes no slot on which the store relies.
//! Its cell has not moved, and each written block with a byte in the page either is dirty, or is a
//! neighbour for which the journal has no later record. The journal can tell that only if it still has
//! the frame that the page follows, since the numbers of lost frames are used again.

use std::io;
use std::sync::Arc;

use foldhash::HashMap;

use crate::capacity::Capacity;
use crate::format::frame::FrameMark;
use crate::format::saved_page::{MAX_BATCH_PAGES, SavedPage, encode_batch, parse_batch};
use crate::format::{
    Allocation, CellKey, CellShape, FrameNumber, PieceKey, SecretHashes, set_bits,
};
use crate::io::{
    Buffer, Disk, Durability, File, Owner, PAGE_BYTES, Task, is_out_of_space, read_salvaging,
};
use crate::options::Tuning;
use crate::state::State;

pub(crate) const FILE_NAME: &str = "double-write";

/// The bounds on the file's length. The shortest holds the pages of any one write in place.
const MIN_FILE_BYTES: u64 = 128 << 10;
const MAX_FILE_BYTES: u64 = 4 << 20;

/// Batches follow each other from the start of the file. The next one goes to the start again when
/// no write relies on any of them.
pub(crate) struct DoubleWrite {
    file: Arc<dyn File>,
    file_bytes: u64,
    nonce: u64,
    /// Where the next batch goes.
    end: u64,
    /// The writes in place that rely on the batches before `end`.
    writes: usize,
}

impl DoubleWrite {
    /// Creates the file if it is missing. The caller must sync the directory.
    pub fn open(disk: &Disk, nonce: u64) -> io::Result<Self> {
        let file = disk.files.open(FILE_NAME, Durability::OnWrite)?;
        file.sync()?;
        let length = file.length()?;
        let file_bytes = length.clamp(MIN_FILE_BYTES, MAX_FILE_BYTES);
        if length < file_bytes {
            unless_out_of_space(file.allocate(0, file_bytes))?;
        }
        Ok(Self {
            file,
            file_bytes,
            nonce,
            end: 0,
            writes: 0,
        })
    }

    /// Opens the file afresh by its name, in case it was deleted or replaced.
    pub fn reopen(&mut self, disk: &Disk) -> io::Result<()> {
        assert_eq!(self.writes, 0, "no write relies on the old file");
        let was_missing = !disk.files.list()?.iter().any(|name| name == FILE_NAME);
        *self = Self::open(disk, self.nonce)?;
        if was_missing {
            disk.files.sync()?;
        }
        Ok(())
    }

    /// Gives the file its share of the capacity, unless it is near that or the file system is short
    /// of room.
    ///
    /// Each time the file is full, the write-back waits for a sync. With a file much shorter than
    /// the shortest journal, a busy store would never catch up, and so never repair anything.
    pub fn resize(&mut self, capacity: &Capacity, tuning: &Tuning) -> io::Result<()> {
        assert_eq!(self.writes, 0, "no write relies on the file");
        let share_bytes = (capacity.bytes() / 1024)
            .max((capacity.bytes() / 64).min(tuning.small_double_write_bytes))
            .clamp(MIN_FILE_BYTES, MAX_FILE_BYTES);
        let bytes = share_bytes / MIN_FILE_BYTES * MIN_FILE_BYTES;
        if self.file_bytes > 2 * bytes {
            unless_out_of_space(self.file.truncate(bytes))?;
            self.file_bytes = self.file.length()?.clamp(bytes, self.file_bytes);
        } else if bytes > self.file_bytes && capacity.available_bytes() > 16 * bytes {
            unless_out_of_space(self.file.allocate(0, bytes))?;
            self.file_bytes = self.file.length()?.clamp(self.file_bytes, bytes);
        }
        Ok(())
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// The most pages that can be saved now. Each batch takes one more for its header.
    pub fn room_pages(&self) -> usize {
        let free_pages = (self.file_bytes - self.end) as usize / PAGE_BYTES;
        free_pages - free_pages.div_ceil(MAX_BATCH_PAGES + 1)
    }

    /// Starts to write the pages of some writes in place, in as many batches as they need but with
    /// one sync. Each of those writes must be [released](DoubleWrite::release) later.
    pub fn save(&mut self, disk: &mut Disk, pages: &[(SavedPage, &[u8])], writes: usize) {
        assert!(pages.len() <= self.room_pages(), "the pages fit the file");
        let mut buffer = Buffer::default();
        for batch in pages.chunks(MAX_BATCH_PAGES) {
            buffer.extend(&encode_batch(self.nonce, batch));
        }
        let offset = self.end;
        self.end += buffer.len() as u64;
        self.writes += writes;

        let file = self.file.clone();
        disk.submit(Task::write(Owner::DoubleWrite, file, offset, buffer));
    }

    /// Notes that a write in place has been synced, or will never begin.
    pub fn release(&mut self) {
        self.writes -= 1;
        if self.writes == 0 {
            self.end = 0;
        }
    }

    /// Reads the pages that a start may have to put back. A write in place pins a frame that was
    /// durable when it began, so those from before the journal's `tail` have been synced.
    pub fn read(&self, disk: &mut Disk, tail: FrameNumber) -> SavedPages {
        let mut bytes = Buffer::zeroed(self.file_bytes as usize / PAGE_BYTES * PAGE_BYTES);
        let result = read_salvaging(&*self.file, &mut bytes, 0, |_| {});
        let mut found = SavedPages {
            is_incomplete: result.is_err(),
            ..SavedPages::default()
        };
        result.unwrap_or_else(|error| disk.handle_read_error(&error));

        for offset in (0..bytes.len()).step_by(PAGE_BYTES) {
            let pages = parse_batch(self.nonce, &bytes[offset..]).unwrap_or_default();
            for (saved, page) in pages.into_iter().filter(|(saved, _)| saved.frame >= tail) {
                let mut buffer = Buffer::with_capacity(PAGE_BYTES);
                buffer.extend(page);
                found
                    .cells
                    .entry(saved.key)
                    .or_default()
                    .push((saved, buffer));
                found.used_bytes = offset + PAGE_BYTES;
            }
        }
        found
    }
}

/// What a start has found in the double-write file.
#[derive(Default)]
pub(crate) struct SavedPages {
    cells: HashMap<CellKey, Vec<(SavedPage, Buffer)>>,
    /// The frames that the replay has found, each by the number of its successor.
    predecessors: HashMap<FrameNumber, FrameMark>,
    /// The part of the file that holds the headers of these pages.
    used_bytes: usize,
    /// A part of the file could not be read, and may hold a page that is needed.
    is_incomplete: bool,
}

impl SavedPages {
    /// Notes a record that the replay has found in `frame`. The pages that were saved before it do
    /// not have that version of its block.
    pub fn handle_record(&mut self, record: &PieceKey, frame: FrameNumber) {
        let (key, slot) = CellKey::of(record.block);
        for (saved, _) in self.cells.get_mut(&key).into_iter().flatten() {
            if frame >= saved.frame {
                saved.neighbours &= !(1 << slot);
            }
        }
    }

    /// Notes a frame that the replay has found.
    pub fn handle_frame(&mut self, number: FrameNumber, mark: FrameMark) {
        self.predecessors.insert(number + 1, mark);
    }

    /// Gives all pages up. After a gap in the journal, nothing shows which of them are outdated.
    pub fn distrust(&mut self) {
        self.cells.clear();
        self.is_incomplete = false;
    }

    /// Puts the pages back, and then erases them. Until they are synced the file stays as it is, so
    /// a power cut in here only makes the next start do the same. Nothing relies on the erasing.
    ///
    /// The sync also covers the writes that a killed process has left unsynced.
    pub fn restore(self, state: &State) -> io::Result<()> {
        let mut writes: Vec<_> = (self.cells.values().flatten())
            .filter(|(saved, _)| self.predecessors.get(&saved.frame) == Some(&saved.follows))
            .filter_map(|(saved, page)| Some((Place::of(saved, state)?, page)))
            .collect();
        writes.sort_by_key(|(place, _)| (place.allocation, place.start));

        for in_one_file in
            writes.chunk_by(|(one, _), (other, _)| one.allocation.pages == other.allocation.pages)
        {
            let file = state.allocator.file(in_one_file[0].0.allocation);
            for (place, page) in in_one_file {
                match file.write(page, place.offset()) {
                    Err(error) if is_out_of_space(&error) && !place.is_garbled(&*file, page)? => {}
                    result => result?,
                }
            }
            file.sync()?;
        }

        if self.is_incomplete
            && state
                .memory
                .dirty_cells()
                .any(|it| may_be_garbled(state, it))
        {
            return Err(io::Error::other(format!(
                "the disk failed a read of a page that may mend acknowledged writes\nhint: if this \
                 recurs, remove the file `{FILE_NAME}`, and other servers will rebuild those blocks"
            )));
        }

        if self.used_bytes > 0 {
            let zeros = Buffer::zeroed(self.used_bytes);
            unless_out_of_space(state.double_write.file.write(&zeros, 0))?;
        }
        Ok(())
    }
}

/// Whether a write in place of the cell's `dirty` slots may have garbled a neighbour, which then fails
/// its checksum or cannot be read.
fn may_be_garbled(state: &State, (key, dirty): (CellKey, u32)) -> bool {
    let Some(identity) = state.table.identity(key) else {
        return false;
    };
    let location = identity.cell.location;
    let (Some(allocation), Some(shape)) = (location.allocation(), location.shape()) else {
        return false;
    };
    if dirty & shape.blocks == 0 {
        return false;
    }

    let (_, overlapping) = shape.slots_in(&shape.pages_of(dirty & shape.blocks));
    let file = state.allocator.file(allocation);
    set_bits(overlapping & identity.cell.counters.written() & !dirty).any(|slot| {
        let (pages, range) = (shape.pages_of(1 << slot), shape.range(slot));
        let mut found = Buffer::zeroed(pages.len());
        let offset = allocation.offset() + pages.start as u64;
        let is_read = read_salvaging(&*file, &mut found, offset, |_| {}).is_ok();
        let bytes = &found[range.start - pages.start..range.end - pages.start];
        !is_read || (identity.decode(slot, bytes, &mut SecretHashes::default())).is_none()
    })
}

/// Where a saved page belongs.
struct Place {
    allocation: Allocation,
    shape: CellShape,
    /// The page's offset in the allocation.
    start: usize,
    /// The slots with a byte in the page that the journal cannot restore.
    relied_on: u32,
}

impl Place {
    /// Returns `None` if the page is outdated.
    fn of(saved: &SavedPage, state: &State) -> Option<Self> {
        let identity = state.table.identity(saved.key)?;
        let cell = identity.cell;
        let allocation = cell.location.allocation()?;
        let shape = cell.location.shape()?;
        let start = usize::from(saved.page) * PAGE_BYTES;

        let (_, overlapping) = shape.slots_in(&(start..start + PAGE_BYTES));
        let dirty = state.memory.cell(saved.key).map_or(0, |it| it.dirty);
        let relied_on = overlapping & cell.counters.written() & !dirty;
        let has_not_moved = (cell.placement, cell.location) == (saved.placement, saved.location);
        let is_good =
            has_not_moved && start < allocation.bytes() && relied_on & !saved.neighbours == 0;
        is_good.then_some(Self {
            allocation,
            shape,
            start,
            relied_on,
        })
    }

    fn offset(&self) -> u64 {
        self.allocation.offset() + self.start as u64
    }

    /// Whether `saved` has the only good copy of some slot's bytes. A start must then not go on
    /// without it, even on a full file system. A hole was a deleted volume's.
    fn is_garbled(&self, file: &dyn File, saved: &[u8]) -> io::Result<bool> {
        let mut found = Buffer::zeroed(PAGE_BYTES);
        file.read(&mut found, self.offset())?;
        let differs = |slot| {
            let range = self.shape.range(slot);
            let range =
                range.start.saturating_sub(self.start)..PAGE_BYTES.min(range.end - self.start);
            found[range.clone()] != saved[range]
        };
        Ok(set_bits(self.relied_on).any(differs) && !file.is_hole(self.offset())?)
    }
}

/// A full file system must not keep the store from starting.
fn unless_out_of_space(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| {
        if is_out_of_space(&error) {
            Ok(())
        } else {
            Err(error)
        }
    })
}
