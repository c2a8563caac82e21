//! What a member knows of a log's entry. The payload means nothing to it.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Digest, LogId};
use stonework_seal::EntrySeal;

use crate::Sectors;

/// How long an entry must stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EntryKind {
    /// It carries the guest's data, and may go once a pack has that.
    Data,
    /// It names a segment or a trim, and stays until a commit.
    Notice,
    /// It belongs to a shared log, and may go once higher entries cover these sectors.
    Shared(Sectors),
}

/// The part of an entry that is not coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryHeader {
    /// The log.
    pub log: LogId,
    /// The number that the holder took for the write or the pack, or a sharer's timestamp.
    pub number: u64,
    /// How long the entry must stay.
    pub kind: EntryKind,
}

/// Names an entry within its log. Only a lying holder gives two entries one number, but sharers do.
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
pub struct EntryName {
    /// The entry's number.
    pub number: u64,
    /// The hash of its header and its seal.
    pub digest: Digest,
}

impl EntryHeader {
    /// The longest payload.
    pub const MAX_PAYLOAD_BYTES: usize = 2 << 20;

    /// What an entry takes of the log's quota beside its fragment. It covers the header, the seal
    /// and the store's framing, and bounds the number of entries.
    pub const OVERHEAD_BYTES: u64 = 768;

    /// The name of the entry that has this header and this seal.
    pub fn name(&self, seal: &EntrySeal) -> EntryName {
        let header = borsh::to_vec(self).expect("writing to memory cannot fail");
        EntryName {
            number: self.number,
            digest: seal.digest(&header),
        }
    }
}
