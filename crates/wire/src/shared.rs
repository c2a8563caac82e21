//! The messages about a shared log.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Grant, Position, Signed};
use stonework_seal::EntrySeal;

use crate::{EntryHeader, EntryName};

/// The sectors that a shared entry writes or trims.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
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
}

/// A member's claim that it holds an entry, and what that covers. Entries take effect in this order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Named {
    /// The entry, whose number is its timestamp.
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

/// What a client with a grant asks of a shared log that is open.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants' comments name the fields")]
pub enum Ask {
    /// The highest timestamp of any entry. Answered by `Time`.
    Time,
    /// Store an entry. A reader's write-back may use room that new writes leave free. Answered by
    /// `Tags`, once it is durable.
    Store {
        replica: Box<Replica>,
        is_write_back: bool,
    },
    /// The highest entry of each of these sectors, of those below a bound. Answered by `Highest`,
    /// with the replicas of trims, and of the others too if `wants_data`.
    Highest {
        sectors: Range<u64>,
        below: Option<Named>,
        wants_data: bool,
    },
    /// Answered by `Replica` or `Denied`.
    Fetch(Named),
    /// For each entry, the tags that the members at these positions have made for this one. Answered
    /// by `Done`.
    Collect(Vec<(EntryName, Vec<(Position, Tag)>)>),
}

impl Ask {
    /// A reply to `Highest` stops short of the sectors' end only when it has named so many runs.
    pub const MAX_RUNS: usize = 2048;

    /// The most entries in one `Collect`.
    pub const MAX_COLLECTED: usize = 256;

    /// What a reply to `Highest` for so many sectors encloses at most. It is enough for the largest entry
    /// at each end, and for entries of one block in between.
    pub fn max_enclosed_bytes(sectors: u64) -> usize {
        (48 << 10) + sectors.min(Self::MAX_RUNS as u64) as usize * 320
    }
}
