//! The messages about a shared log.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Grant, Position, Signed};
use stonework_seal::EntrySeal;

use crate::{EntryHeader, EntryName};

/// The sectors that a shared entry writes or trims.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Sectors {
    /// The first one.
    pub start: u64,
    /// The one after the last.
    pub end: u64,
    /// Whether they become zeros. The payload is then empty, and otherwise has their bytes.
    pub is_trim: bool,
}

impl Sectors {
    /// The most sectors in an entry that is no trim. Whoever reads one of them fetches them all.
    pub const MAX_WRITTEN: u64 = 128;

    /// The sectors as a range.
    pub fn range(self) -> Range<u64> {
        self.start..self.end
    }

    /// Whether they include all of these.
    pub fn cover(self, sectors: &Range<u64>) -> bool {
        self.start <= sectors.start && sectors.end <= self.end
    }
}

/// A member's claim that it holds an entry, and what that covers. Entries take effect in this order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Named {
    /// The entry, with its writer's number.
    pub name: EntryName,
    /// What its header says.
    pub sectors: Sectors,
}

/// The proof that a writer has made an entry, without which a reader could invent one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Author {
    /// The writer's grant.
    pub grant: Signed<Grant>,
    /// Its signature on the entry's name.
    pub signature: [u8; 64],
}

/// What one member keeps of a shared entry, apart from the fragments, which travel as the payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replica {
    /// The entry's header.
    pub header: EntryHeader,
    /// The entry's seal.
    pub seal: EntrySeal,
    /// The entry's writer.
    pub author: Author,
    /// The ascending positions of the fragments: the member's own, or any k if its hash is junk.
    pub positions: Vec<Position>,
}

/// One member's word to another, which a client carries, that it has stored an entry.
pub type Tag = [u8; 16];

/// Names one process's use of one log, among those of its key. The process draws it at random.
pub type WriterId = u64;

/// A writer's word that it may store this entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The writer.
    pub writer: WriterId,
    /// Counts the writer's writes from 0. A higher name for the same write replaces a lower one.
    pub serial: u64,
    /// The entry.
    pub named: Named,
}

/// The writes of one writer that q members have stored. A later value includes every earlier one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finished {
    /// The writer.
    pub writer: WriterId,
    /// The writes with lower serials have finished.
    pub below: u64,
    /// These ascending ones have not.
    pub except: Vec<u64>,
}

impl Finished {
    /// The longest list of exceptions.
    pub const MAX_EXCEPTIONS: usize = 256;

    /// Whether the write with this serial is among them.
    pub fn contains(&self, serial: u64) -> bool {
        serial < self.below && self.except.binary_search(&serial).is_err()
    }
}

/// What a member knows of the blocks that some sectors touch, up to `end`. Each list ascends, and has at most
/// [`Ask::MAX_RUNS`] items. A block has the volume's block size here.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Highest {
    /// The first sector of which it says nothing.
    pub end: u64,
    /// The entries that are the highest of some sector.
    pub named: Vec<Named>,
    /// The announced names that are the highest of some sector, but for those among `named`.
    pub announced: Vec<Named>,
    /// The first sector of each block in which two writes overlap and differ in extent, or in which a write has an
    /// edge inside the sectors that were asked for.
    pub rough: Vec<u64>,
    /// The sectors of the blocks that have an open announcement.
    pub open: Vec<Range<u64>>,
    /// Some of `named`, which spares the reader a round. The payload has their fragments, laid end to end.
    pub enclosed: Vec<Replica>,
}

/// What a client with a grant asks of a shared log that is open.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants' comments name the fields")]
pub enum Ask {
    /// Is the log still open? Answered by `Done`.
    Confirm,
    /// Store an entry. A reader's write-back may use room that new writes leave free. Answered by
    /// `Tags`, once it is durable.
    Store {
        replica: Box<Replica>,
        is_write_back: bool,
    },
    /// Answered by `Highest`, which encloses replicas only if `wants_data`.
    Highest {
        sectors: Range<u64>,
        wants_data: bool,
    },
    /// Answered by `Replica` or `Denied`.
    Fetch(Named),
    /// For each entry, the tags that the members at these positions have made for this one; and the
    /// sender's writes whose announcements are no longer open. Answered by `Done`.
    Collect {
        tags: Vec<(EntryName, Vec<(Position, Tag)>)>,
        finished: Finished,
    },
    /// From a writer: remember this name. Answered by `Number`.
    Announce(Announcement),
}

impl Ask {
    /// A reply to `Highest` covers at least so many sectors, or all that were asked for.
    pub const MAX_RUNS: usize = 2048;

    /// The most entries in one `Collect`.
    pub const MAX_COLLECTED: usize = 256;

    /// What a reply to `Highest` for so many sectors encloses at most. It is enough for the largest entry
    /// at each end, and for entries of one block in between.
    pub fn max_enclosed_bytes(sectors: u64) -> usize {
        (48 << 10) + sectors.min(Self::MAX_RUNS as u64) as usize * 320
    }
}
