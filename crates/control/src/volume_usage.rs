//! What volumes use: space and I/O. The names of the fields are those that `--json` prints.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stonework_map::Code;

/// A volume's space as of its last commit, without the code's parity.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct VolumeUsage {
    /// The blocks that the guest has written and not trimmed. The host counts them, so a lying one can
    /// give any number up to `stored_bytes`.
    pub used_bytes: u64,
    /// Those blocks, their index, and the garbage between them. The servers vouch for this number.
    pub stored_bytes: u64,
    /// What is stored only for the volume's snapshots. The servers vouch for this number too.
    pub snapshot_bytes: u64,
    /// The volume's quota, which is the most that its host can store.
    pub reserved_bytes: u64,
}

impl std::iter::Sum for VolumeUsage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |sum, more| Self {
            used_bytes: sum.used_bytes.saturating_add(more.used_bytes),
            stored_bytes: sum.stored_bytes.saturating_add(more.stored_bytes),
            snapshot_bytes: sum.snapshot_bytes.saturating_add(more.snapshot_bytes),
            reserved_bytes: sum.reserved_bytes.saturating_add(more.reserved_bytes),
        })
    }
}

/// The requests of a volume's guests that have succeeded in some time, by their gateways' word.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct VolumeIo {
    /// The number of reads.
    pub reads: u64,
    /// The number of writes.
    pub writes: u64,
    /// The data in the reads.
    pub read_bytes: u64,
    /// The data in the writes.
    pub written_bytes: u64,
}

impl VolumeIo {
    /// Applies an operation to each number and its counterpart.
    pub fn combine(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            reads: operation(self.reads, other.reads),
            writes: operation(self.writes, other.writes),
            read_bytes: operation(self.read_bytes, other.read_bytes),
            written_bytes: operation(self.written_bytes, other.written_bytes),
        }
    }
}

/// What one volume uses.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct VolumeLoad {
    /// The volume's name.
    pub name: String,
    /// The volume's size, written or not.
    pub size_bytes: u64,
    /// The volume's space.
    pub usage: VolumeUsage,
    /// What the volume's guests do at present.
    pub io_per_second: VolumeIo,
}

/// How much more guests can write, if they write only to volumes of one code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Available {
    /// The code.
    pub code: Code,
    /// The data in new blocks.
    pub bytes: u64,
}
