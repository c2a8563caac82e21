//! Opening a store: loads the catalog, replays the journal from the catalog's tail, and puts back the
//! pages that a write in place may have garbled.
//!
//! **Problem.** A frame that is missing or damaged may be the torn end of the journal, which was
//! never acknowledged. Or it may have rotted, with acknowledged frames after it.
//!
//! **Rule.** The frame's successor tells which. If there is one, the frame was durable, and the
//! successor repeats its entries, so only its pieces are lost. A gap of several frames is survived
//! in one of two ways:
//!
//! - Before the checkpoint's head, the catalog has the table. The blocks that were dirty are lost,
//!   and their counters show that.
//! - After the head, the store goes back to the moment before the gap.
//!
//! Frames that were lost can come back after others have taken their numbers, as with an old copy of
//! the file. Their marks give them away, and they count as a gap.
//!
//! **Invariant.** A read error is never taken for a gap, and the store does not open instead. New
//! frames would otherwise overwrite acknowledged ones that the disk may be able to read later.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use foldhash::HashSet;
use stonework_protocol::storage::Damage;

use crate::allocator::{self, Allocator};
use crate::capacity::BALLAST;
use crate::catalog::{self, Catalog};
use crate::double_write::{self, DoubleWrite, SavedPages};
use crate::format::frame::{Entry, FrameLink, Header, Region, parse_entries};
use crate::format::{FrameNumber, PieceKey, Span, checkpoint};
use crate::io::{Buffer, Disk, Durability, File, PAGE_BYTES, is_out_of_space, read_salvaging};
use crate::journal::{self, Journal, Replayed};
use crate::memory::{Memory, Piece};
use crate::options::Tuning;
use crate::scrub;
use crate::stamps::Stamps;
use crate::state::{State, apply};
use crate::table::Table;

const READ_BYTES: usize = 4 << 20;

/// An empty file that earlier builds may have left. It means nothing any more.
pub(crate) const GAP: &str = "gap";

pub(crate) struct Recovered {
    pub state: State,
    pub catalog: Catalog,
    /// Whether slots may have been lost that only a scrub will find.
    pub needs_scrub: bool,
}

pub(crate) fn recover(mut disk: Disk, tuning: &Tuning) -> io::Result<Recovered> {
    let (mut catalog, mut table) = match Catalog::load(&mut disk, tuning.catalog_slice_bytes)? {
        Some(loaded) => loaded,
        None => (create(&disk, tuning)?, Table::default()),
    };

    // A process that was killed may have left writes that are visible but not durable. They are
    // synced before the replay, since the store is about to rely on them.
    let names = disk.files.list()?;
    let has_file = |wanted| names.iter().any(|name| name == wanted);
    let has_journal = has_file(journal::FILE_NAME);
    if !has_journal {
        scrub::mark(&*disk.files, scrub::DAMAGED)?;
    }
    let file = disk.files.open(journal::FILE_NAME, Durability::OnWrite)?;
    file.sync()?;
    let double_write = DoubleWrite::open(&disk, catalog.last().nonce)?;
    disk.files.sync()?;

    let scan = JournalScan::read(&mut disk, &*file, catalog.last())?;
    let saved_pages = double_write.read(&mut disk, catalog.last().tail);
    let mut replay = Replay::new(&scan, catalog.last(), saved_pages);
    replay.run(&mut table)?;

    let Replay {
        memory,
        missing_pieces,
        has_gap,
        replayed,
        mut saved_pages,
        ..
    } = replay;
    table.released.clear();
    table.handle_start(memory.dirty_cells());

    let (allocator, is_cut_short) = Allocator::open(&disk, table.allocations())?;
    let stamps = Stamps::open(catalog.last().nonce, &allocator, &mut table)?;
    if stamps.has_old_files() {
        catalog.renew();
    }
    let has_lost_slots = has_gap || is_cut_short || stamps.has_old_files();
    if has_lost_slots {
        scrub::mark(&*disk.files, scrub::DAMAGED)?;
    }
    let mut state = State::new(
        disk,
        Journal::new(file, replayed)?,
        table,
        memory,
        allocator,
        stamps,
        double_write,
    );
    if has_gap {
        saved_pages.distrust();
    }
    saved_pages.restore(&state)?;

    // A missing piece matters only if its version is still the committed one.
    for PieceKey { block, version } in missing_pieces {
        let entry = state
            .memory
            .entry(block)
            .filter(|entry| entry.record.version == version);
        if entry.is_some_and(|entry| matches!(entry.piece, Piece::Missing)) {
            state.damage.push_back(Damage::Piece(block, version));
        }
    }

    let needs_scrub = has_lost_slots || !has_journal || has_file(scrub::DAMAGED);
    if needs_scrub || !state.damage.is_empty() {
        tracing::warn!(
            "the store's files are damaged; what they have lost will be rebuilt from other servers"
        );
    }
    Ok(Recovered {
        state,
        catalog,
        needs_scrub,
    })
}

/// Makes an empty store. Any files of an earlier store are removed, since they cannot be understood
/// without their catalog.
fn create(disk: &Disk, tuning: &Tuning) -> io::Result<Catalog> {
    let own = [
        catalog::FILE_PREFIX,
        allocator::FILE_PREFIX,
        journal::FILE_NAME,
        double_write::FILE_NAME,
        BALLAST,
        scrub::DAMAGED,
        GAP,
    ];
    for name in disk
        .files
        .list()?
        .iter()
        .filter(|name| own.iter().any(|own| name.starts_with(own)))
    {
        tracing::warn!("removing {name}, since no catalog says what it holds");
        disk.files.remove(name)?;
    }

    match disk
        .files
        .open(journal::FILE_NAME, Durability::OnWrite)?
        .allocate(0, tuning.min_ring_bytes)
    {
        Err(error) if !is_out_of_space(&error) => return Err(error),
        _ => disk.files.sync()?,
    }
    Catalog::create(&*disk.files, tuning.catalog_slice_bytes)
}

/// The journal's file, and the frames in it.
struct JournalScan {
    bytes: Buffer,
    /// The offsets of the pages that the disk has failed to read.
    unreadable: BTreeSet<u64>,
    /// The headers of the frames from the catalog's tail on. Among several with the same number,
    /// the one of the latest boot counts.
    headers: BTreeMap<FrameNumber, Header>,
    latest_boot: u32,
}

/// A frame whose entries have been found, in the frame itself or in its successor.
struct Frame<'a> {
    link: FrameLink,
    /// As much of the frame as the file has.
    bytes: &'a [u8],
    encoded_entries: &'a [u8],
    entries: Vec<Entry>,
}

impl Frame<'_> {
    /// Whether this frame was written after the one with that link, and not in another history.
    fn follows(&self, previous: FrameLink) -> bool {
        self.link.mark == previous.mark.then(Span::of(self.encoded_entries, 0))
    }
}

impl JournalScan {
    /// Reads the whole file, and looks for a header at the start of each page.
    fn read(disk: &mut Disk, file: &dyn File, checkpoint: &checkpoint::Header) -> io::Result<Self> {
        let mut bytes = Buffer::zeroed((file.length()? as usize).next_multiple_of(PAGE_BYTES));
        let mut unreadable = BTreeSet::new();
        for (chunk, offset) in bytes.chunks_mut(READ_BYTES).zip((0..).step_by(READ_BYTES)) {
            let result = read_salvaging(file, chunk, offset, |page| _ = unreadable.insert(page));
            result.unwrap_or_else(|error| disk.handle_read_error(&error));
        }

        let mut headers = BTreeMap::new();
        let mut latest_boot = checkpoint.link.boot;
        for (page, offset) in bytes.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            let is_ours = |header: &Header| {
                header.nonce == checkpoint.nonce && header.link.region.offset == offset
            };
            let Some(header) = Header::parse(page).filter(is_ours) else {
                continue;
            };
            latest_boot = latest_boot.max(header.link.boot);
            if header.number >= checkpoint.tail {
                let known: &mut Header = headers.entry(header.number).or_insert(header);
                if known.link.boot < header.link.boot {
                    *known = header;
                }
            }
        }
        Ok(Self {
            bytes,
            unreadable,
            headers,
            latest_boot,
        })
    }

    fn region(&self, region: Region) -> &[u8] {
        let rest = self.bytes.get(region.offset as usize..).unwrap_or_default();
        &rest[..rest.len().min(region.length as usize)]
    }

    fn is_unreadable(&self, region: Region) -> bool {
        self.unreadable
            .range(region.offset..region.end())
            .next()
            .is_some()
    }

    /// The frame `number`, if it can be replayed. `boot` is that of the frame before it.
    ///
    /// A crash or a refused write can leave a frame behind whose number is later used again. Boot
    /// numbers never fall along the true chain of frames, and each header names its predecessor's
    /// boot, so such leftovers are told apart. `is_checkpointed` says that the catalog shows that
    /// the frame was durable.
    fn frame(&self, number: FrameNumber, boot: u32, is_checkpointed: bool) -> Option<Frame<'_>> {
        let own = self
            .headers
            .get(&number)
            .filter(|own| own.link.boot >= boot);
        let min_boot = own.map_or(boot, |own| own.link.boot);
        let successor = self
            .headers
            .get(&(number + 1))
            .filter(|next| next.previous_boot >= min_boot);
        let own =
            own.filter(|own| successor.is_none_or(|next| next.previous_boot == own.link.boot));

        // The entries come from the frame itself, or else from the copy in its successor.
        let from_own =
            own.and_then(|own| Some((own.link, own.entries.read(self.region(own.link.region))?)));
        let (link, encoded_entries) = from_own.or_else(|| {
            let next = successor.filter(|next| next.previous_entries.length > 0)?;
            let link = FrameLink {
                boot: next.previous_boot,
                region: next.previous_region,
                mark: next.previous_mark,
                ..next.link
            };
            Some((
                link,
                next.previous_entries.read(self.region(next.link.region))?,
            ))
        })?;
        let bytes = self.region(link.region);
        let entries = parse_entries(encoded_entries)?;

        // A damaged piece in a frame that was durable is rot, and costs only that piece. In the
        // last frame it is taken for a torn write, so none of that frame counts.
        let is_intact =
            |entry: &Entry| !matches!(entry, Entry::Piece(_, span) if span.read(bytes).is_none());
        let was_durable = is_checkpointed || successor.is_some();
        (was_durable || entries.iter().all(is_intact)).then_some(Frame {
            link,
            bytes,
            encoded_entries,
            entries,
        })
    }
}

struct Replay<'a> {
    scan: &'a JournalScan,
    checkpoint: &'a checkpoint::Header,
    memory: Memory,
    /// The committed versions whose pieces should have come before their records, and did not.
    missing_pieces: HashSet<PieceKey>,
    has_gap: bool,
    replayed: Replayed,
    saved_pages: SavedPages,
}

impl<'a> Replay<'a> {
    fn new(
        scan: &'a JournalScan,
        checkpoint: &'a checkpoint::Header,
        saved_pages: SavedPages,
    ) -> Self {
        let replayed = Replayed {
            nonce: checkpoint.nonce,
            boot: scan.latest_boot + 1,
            tail: checkpoint.tail,
            regions: Vec::new(),
            link: FrameLink::default(),
            entries: Vec::new(),
        };
        Self {
            scan,
            checkpoint,
            memory: Memory::default(),
            missing_pieces: HashSet::default(),
            has_gap: false,
            replayed,
            saved_pages,
        }
    }

    /// Replays the frames that the checkpoint includes into memory alone, and the later frames into
    /// the table too.
    fn run(&mut self, table: &mut Table) -> io::Result<()> {
        let scan = self.scan;
        let &checkpoint::Header {
            tail, head, link, ..
        } = self.checkpoint;
        for number in tail..head {
            match scan.frame(number, self.replayed.link.boot, true) {
                Some(frame) => {
                    if number > tail && !frame.follows(self.replayed.link) {
                        self.handle_gap_before_head();
                    }
                    self.replay(number, frame, None);
                }
                None => {
                    self.handle_gap_before_head();
                    self.replayed.regions.push(Region::default());
                }
            }
        }
        if tail < head && self.replayed.link.mark != link.mark {
            self.handle_gap_before_head();
        }

        self.replayed.link = link;
        let mut number = head;
        while let Some(frame) = scan.frame(number, self.replayed.link.boot, false) {
            if !frame.follows(self.replayed.link) {
                self.has_gap = true;
                break;
            }
            self.replay(number, frame, Some(table));
            number += 1;
        }

        let link = self.replayed.link;

        // A later frame shows that the replay has stopped at a gap, and not at the end.
        self.has_gap |= scan
            .headers
            .range(number + 1..)
            .any(|(_, later)| later.link.boot >= link.boot);

        // An unreadable page is harmless only if it lies in no frame that was replayed or rejected,
        // and nowhere that the next frame could begin.
        let rejected = scan.headers.get(&number).map(|header| header.link.region);
        let frames = self.replayed.regions.iter().copied();
        let next_offsets = frames.clone().map(Region::end).chain([link.ring_head, 0]);
        let mut needed = frames
            .chain(rejected)
            .chain(next_offsets.map(|offset| Region { offset, length: 1 }));
        if !scan.unreadable.is_empty()
            && (self.has_gap || needed.any(|region| scan.is_unreadable(region)))
        {
            return Err(io::Error::other(
                "the disk failed a read of the journal, which may hold acknowledged writes",
            ));
        }
        Ok(())
    }

    /// Any record so far may have been replaced in the gap, so none can be trusted.
    fn handle_gap_before_head(&mut self) {
        self.memory = Memory::default();
        self.has_gap = true;
        self.replayed.entries.clear();
    }

    fn replay(&mut self, number: FrameNumber, frame: Frame, mut table: Option<&mut Table>) {
        for entry in &frame.entries {
            let piece = if let Entry::Piece(_, span) = entry {
                span.read(frame.bytes).map(Box::from)
            } else {
                None
            };
            apply(entry, piece, number, &mut self.memory, table.as_deref_mut());

            match *entry {
                Entry::Record { key, is_held, .. } => {
                    self.saved_pages.handle_record(&key, number);
                    let lacks_piece = self
                        .memory
                        .entry(key.block)
                        .is_some_and(|record| matches!(record.piece, Piece::Missing));
                    if is_held && lacks_piece {
                        self.missing_pieces.insert(key);
                    } else {
                        self.missing_pieces.remove(&key);
                    }
                }

                // These records are dropped, and not cached. Their pieces may have come before the
                // tail, so only their slots can say whether they have any.
                Entry::WrittenBack { key, blocks, .. } => self.memory.forget(key, blocks),
                _ => {}
            }
        }
        self.saved_pages.handle_frame(number, frame.link.mark);
        self.replayed.regions.push(frame.link.region);
        self.replayed.link = frame.link;
        self.replayed.entries.clear();
        self.replayed.entries.extend(frame.encoded_entries);
    }
}
