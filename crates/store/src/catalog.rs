//! The catalog: the table on disk, as a log of checkpoints in two copies.
//!
//! **Problem.** The journal can give up a frame only when the table on disk includes that frame's
//! changes. But the table is too large to save whole whenever the journal needs room.
//!
//! **Rule.** A checkpoint holds only what has changed since the one before. When the log has grown
//! long, a new *edition*, which is a new pair of files, begins. Each of its first checkpoints also
//! carries a slice of the whole table. Once they have carried all of it, the edition is *complete*,
//! and the older editions are removed.
//!
//! **Invariant.** A checkpoint is written only when the journal is durable up to the moment at
//! which the checkpoint was taken. So the table on disk never has a change that a crash takes from
//! the journal.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use stonework_map::{DiskId, ExtentId};

use crate::format::checkpoint::{Delta, HEADER_BYTES, Header, parse_deltas};
use crate::format::frame::FrameLink;
use crate::format::{ExtentKey, Span};
use crate::io::{Buffer, Disk, Durability, File, Files, Owner, PAGE_BYTES, Task, read_salvaging};
use crate::journal::Journal;
use crate::state::State;
use crate::table::{Cursor, SAVED_SPILLED_BYTES, Table};

pub(crate) const FILE_PREFIX: &str = "catalog-";
const COPIES: [&str; 2] = ["a", "b"];

/// An edition ends when it is this many times as long as the table, plus one slice.
const MAX_GROWTH: u64 = 2;
/// The most that the files take for each byte of the table: both copies of an edition at its end,
/// with the next edition beside it.
const MAX_FILE_FACTOR: u64 = COPIES.len() as u64 * (MAX_GROWTH + 2);
/// The most that the files take for one spilled piece, even that of a trim.
pub(crate) const SPILLED_ENTRY_BYTES: u64 = MAX_FILE_FACTOR * SAVED_SPILLED_BYTES;

const READ_AHEAD_BYTES: usize = 4 << 20;

fn file_name(edition: u64, copy: &str) -> String {
    format!("{FILE_PREFIX}{edition:010}-{copy}")
}

fn edition_of(name: &str) -> Option<u64> {
    let (edition, copy) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    edition
        .parse()
        .ok()
        .filter(|&edition| COPIES.contains(&copy) && name == file_name(edition, copy))
}

enum CheckpointStage {
    Idle,
    /// The checkpoint, with its encoded deltas, waits until the journal is durable up to its head.
    Taken(Header, Vec<u8>),
    Writing(Header, Arc<Buffer>),
    /// The file system had no space, and the checkpoint waits for [`Catalog::retry`].
    Refused(Header, Arc<Buffer>),
}

pub(crate) struct Catalog {
    /// The header of the last checkpoint that is durable.
    last: Header,
    edition: u64,
    edition_bytes: u64,
    /// The length of the editions that this one has yet to supersede, if there are any.
    older_bytes: Option<u64>,
    /// How far this edition has come in copying the table, unless it is complete.
    cursor: Option<Cursor>,
    wants_new_edition: bool,
    stage: CheckpointStage,
    /// The least that one checkpoint copies of the table, while the edition is not complete.
    slice_bytes: usize,
}

impl Catalog {
    /// Makes the catalog of an empty store.
    pub fn create(files: &dyn Files, slice_bytes: usize) -> io::Result<Self> {
        let header = Header {
            nonce: rand::random(),
            disk: DiskId(rand::random()),
            number: 1,
            is_complete: true,
            tail: 0,
            head: 0,
            link: FrameLink::default(),
            scrub_from: ExtentKey(ExtentId::default()),
            deltas: Span::default(),
        };
        let buffer = header.encode(&[]);
        write_copies(files, 1, 0, &buffer)?;
        Ok(Self::new(header, 1, buffer.len() as u64, slice_bytes))
    }

    fn new(last: Header, edition: u64, edition_bytes: u64, slice_bytes: usize) -> Self {
        Self {
            last,
            edition,
            edition_bytes,
            older_bytes: None,
            cursor: None,
            wants_new_edition: false,
            stage: CheckpointStage::Idle,
            slice_bytes,
        }
    }

    /// Reads the newest table that the files hold completely, or returns `None` if they hold none.
    /// Fails if a read error may hide a newer table.
    pub fn load(disk: &mut Disk, slice_bytes: usize) -> io::Result<Option<(Self, Table)>> {
        let mut editions = BTreeMap::<u64, Vec<String>>::new();
        for name in disk.files.list()? {
            if let Some(edition) = edition_of(&name) {
                editions.entry(edition).or_default().push(name);
            }
        }

        let mut loaded: Option<(Header, Table)> = None;
        let mut last_bytes = 0;
        let mut is_last_sound = false;
        for names in editions.values() {
            let mut reader = EditionReader::open(&*disk.files, names)?;
            let mut next = reader.next(disk)?;

            // An edition that is not complete builds on the one before. After damage it may not
            // follow from what has been loaded, and then it counts only if it is complete by
            // itself.
            let follows = |(last, _): &mut (Header, Table)| {
                next.as_ref().is_some_and(|(first, _)| {
                    first.nonce == last.nonce && first.number <= last.number + 1
                })
            };
            let base = loaded.take_if(follows).map(|(_, table)| table);
            let has_base = base.is_some();
            let mut table = base.unwrap_or_default();
            while let Some((_, deltas)) = next {
                table.load(deltas);
                next = reader.next(disk)?;
            }

            if let Some(last) = reader.last.filter(|last| has_base || last.is_complete) {
                loaded = Some((last, table));
            }
            last_bytes = reader.offset;

            // Old checkpoints may lie beyond a damaged one. If a new checkpoint took the damaged
            // one's place, they would seem to follow it. So such files are never appended to.
            let has_remainder = reader.copies.iter().any(|copy| copy.length > reader.offset);
            is_last_sound = reader.are_copies_alike
                && !has_remainder
                && reader.last.is_some_and(|last| last.is_complete);
        }

        let (Some((last, table)), Some(&edition)) = (loaded, editions.keys().next_back()) else {
            return Ok(None);
        };
        let mut catalog = Self::new(last, edition, last_bytes, slice_bytes);
        catalog.wants_new_edition = !is_last_sound || editions.len() > 1;
        Ok(Some((catalog, table)))
    }

    /// The header of the last checkpoint that is durable.
    pub fn last(&self) -> &Header {
        &self.last
    }

    pub fn file_bytes(&self) -> u64 {
        COPIES.len() as u64 * (self.edition_bytes + self.older_bytes.unwrap_or(0))
    }

    /// The most that the files may take for this table.
    pub fn max_file_bytes(&self, table: &Table) -> u64 {
        MAX_FILE_FACTOR * table.saved_bytes() + COPIES.len() as u64 * 2 * self.slice_bytes as u64
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, CheckpointStage::Idle)
    }

    pub fn is_writing(&self) -> bool {
        matches!(self.stage, CheckpointStage::Writing(..))
    }

    /// Has the whole table written to a new edition, which repairs any damage to the old files.
    pub fn renew(&mut self) {
        self.wants_new_edition = true;
    }

    /// Whether a new edition is wanted or under way. Checkpoints are then taken even if the journal
    /// needs none.
    pub fn is_renewing(&self) -> bool {
        self.wants_new_edition || self.older_bytes.is_some()
    }

    /// Collects the table's changes into a checkpoint, which is written as soon as the journal is
    /// durable up to this moment.
    pub fn start_checkpoint(&mut self, state: &mut State, scrub_from: ExtentId) {
        let State {
            disk,
            table,
            journal,
            memory,
            ..
        } = state;
        assert!(self.is_idle(), "checkpoints are taken one at a time");

        let is_long =
            self.edition_bytes > MAX_GROWTH * table.saved_bytes() + self.slice_bytes as u64;
        if self.wants_new_edition || (is_long && self.cursor.is_none()) {
            self.wants_new_edition = false;
            *self.older_bytes.get_or_insert(0) += std::mem::take(&mut self.edition_bytes);
            self.edition += 1;
            self.cursor = Some(Cursor::START);
        }

        // The slice is at least as long as the changes, so that the copy keeps up with a busy
        // table.
        let mut deltas = Vec::new();
        table.save_changes(&mut deltas);
        let slice_bytes = self.slice_bytes.max(deltas.len());
        self.cursor = self
            .cursor
            .take()
            .and_then(|cursor| table.save_slice(cursor, slice_bytes, &mut deltas));

        journal.freeze();
        let head = journal.open_frame();
        let number = self.last.number + 1;
        let tail = memory.oldest_pin().unwrap_or(head);
        debug_assert!(
            (journal.tail()..=head).contains(&tail),
            "only frames in the journal are pinned"
        );

        let is_complete = self.cursor.is_none();
        let scrub_from = ExtentKey(scrub_from);
        let header = Header {
            number,
            is_complete,
            tail,
            head,
            scrub_from,
            ..self.last
        };
        self.stage = CheckpointStage::Taken(header, deltas);
        self.handle_durable(disk, journal);
    }

    /// Writes the checkpoint that waits for the journal, if its moment has come. This must be
    /// called for each frame that becomes durable, because the checkpoint takes the link of exactly
    /// the frame before its head.
    pub fn handle_durable(&mut self, disk: &mut Disk, journal: &Journal) {
        debug_assert!(
            match &self.stage {
                CheckpointStage::Taken(header, _) => header.head >= journal.durable_frames(),
                _ => true,
            },
            "a checkpoint has missed its frame"
        );

        if let CheckpointStage::Taken(header, deltas) = &self.stage
            && header.head == journal.durable_frames()
        {
            let header = Header {
                link: journal.link(),
                ..*header
            };
            let buffer = Arc::new(header.encode(deltas));
            self.write(disk, header, buffer);
        }
    }

    fn write(&mut self, disk: &mut Disk, header: Header, buffer: Arc<Buffer>) {
        let files = disk.files.clone();
        let edition = self.edition;
        let offset = self.edition_bytes;
        let supersedes = header.is_complete && self.older_bytes.is_some();
        disk.traffic.written_bytes += (COPIES.len() * buffer.len()) as u64;
        self.stage = CheckpointStage::Writing(header, buffer.clone());

        disk.submit(Task::blocking(Owner::Catalog, move || {
            write_copies(&*files, edition, offset, &buffer)?;
            let names = if supersedes {
                files.list()?
            } else {
                Vec::new()
            };
            let is_older = |name: &&String| edition_of(name).is_some_and(|other| other < edition);
            names
                .iter()
                .filter(is_older)
                .try_for_each(|name| files.remove(name))
        }));
    }

    /// Handles the end of a checkpoint's write. After a success the journal may reuse the frames
    /// before the checkpoint's tail.
    pub fn handle_written(
        &mut self,
        disk: &mut Disk,
        journal: &mut Journal,
        result: io::Result<()>,
    ) {
        let CheckpointStage::Writing(header, buffer) =
            std::mem::replace(&mut self.stage, CheckpointStage::Idle)
        else {
            unreachable!("only a checkpoint that is being written can end");
        };
        if let Err(error) = result {
            self.stage = CheckpointStage::Refused(header, buffer);
            return disk.handle_write_error(&error);
        }

        self.last = header;
        self.edition_bytes += buffer.len() as u64;
        if header.is_complete {
            self.older_bytes = None;
        }
        journal.release(header.tail);
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.stage, CheckpointStage::Refused(..))
    }

    pub fn retry(&mut self, disk: &mut Disk) {
        if let CheckpointStage::Refused(header, buffer) = &self.stage {
            self.write(disk, *header, buffer.clone());
        }
    }
}

/// Writes the copies one after the other, so that a power cut tears at most one. New files also
/// need their directory synced.
fn write_copies(files: &dyn Files, edition: u64, offset: u64, buffer: &[u8]) -> io::Result<()> {
    for copy in COPIES {
        files
            .open(&file_name(edition, copy), Durability::OnWrite)?
            .write(buffer, offset)?;
    }
    if offset == 0 { files.sync() } else { Ok(()) }
}

/// One copy of an edition, read from front to back.
struct CopyReader {
    file: Arc<dyn File>,
    length: u64,
    buffer: Buffer,
    buffer_offset: u64,
    /// The offsets of the pages that the disk has failed to read.
    unreadable: BTreeSet<u64>,
}

impl CopyReader {
    /// The bytes, unless the file ends before them.
    fn read(&mut self, disk: &mut Disk, offset: u64, bytes: usize) -> Option<&[u8]> {
        let end = offset + bytes as u64;
        if end > self.length {
            return None;
        }

        if end > self.buffer_offset + self.buffer.len() as u64 {
            let ahead = READ_AHEAD_BYTES.min((self.length - offset) as usize);
            self.buffer
                .resize(bytes.max(ahead).next_multiple_of(PAGE_BYTES));
            self.buffer_offset = offset;
            let result = read_salvaging(&*self.file, &mut self.buffer, offset, |page| {
                _ = self.unreadable.insert(page)
            });
            result.unwrap_or_else(|error| disk.handle_read_error(&error));
        }
        Some(&self.buffer[(offset - self.buffer_offset) as usize..][..bytes])
    }

    /// The checkpoint at `offset` and the bytes of its deltas, if it is intact and comes after
    /// `last`.
    fn checkpoint(
        &mut self,
        disk: &mut Disk,
        offset: u64,
        last: Option<Header>,
    ) -> Option<(Header, &[u8])> {
        let header = Header::parse(self.read(disk, offset, HEADER_BYTES)?)?;
        if last.is_some_and(|last| (header.nonce, header.number) != (last.nonce, last.number + 1)) {
            return None;
        }

        let bytes = self.read(disk, offset, header.total_bytes())?;
        Some((header, header.deltas.read(bytes)?))
    }
}

/// Takes each checkpoint of an edition from whichever copy has it intact.
struct EditionReader {
    copies: Vec<CopyReader>,
    offset: u64,
    last: Option<Header>,
    are_copies_alike: bool,
}

impl EditionReader {
    fn open(files: &dyn Files, names: &[String]) -> io::Result<Self> {
        let open = |name: &String| {
            let file = files.open(name, Durability::OnWrite)?;
            file.sync()?;
            let length = file.length()?;
            let unreadable = BTreeSet::new();
            Ok(CopyReader {
                file,
                length,
                buffer: Buffer::default(),
                buffer_offset: 0,
                unreadable,
            })
        };
        let copies = names.iter().map(open).collect::<io::Result<Vec<_>>>()?;
        Ok(Self {
            are_copies_alike: copies.len() == COPIES.len(),
            copies,
            offset: 0,
            last: None,
        })
    }

    /// The next checkpoint, or `None` if neither copy has one. Fails if a read error may hide it.
    fn next(&mut self, disk: &mut Disk) -> io::Result<Option<(Header, Vec<Delta>)>> {
        let found: Vec<_> = self
            .copies
            .iter_mut()
            .map(|copy| copy.checkpoint(disk, self.offset, self.last))
            .collect();
        self.are_copies_alike &= found.iter().all(|checkpoint| *checkpoint == found[0]);

        let parsed = found
            .into_iter()
            .flatten()
            .find_map(|(header, bytes)| Some((header, parse_deltas(bytes)?)));
        if let Some((header, _)) = parsed {
            self.offset += header.total_bytes() as u64;
            self.last = Some(header);
        } else if self
            .copies
            .iter()
            .any(|copy| copy.unreadable.range(self.offset..).next().is_some())
        {
            return Err(io::Error::other(
                "the disk failed a read of the catalog, and no copy makes up for it",
            ));
        }
        Ok(parsed)
    }
}
