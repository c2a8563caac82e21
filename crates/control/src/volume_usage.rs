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
    /// The sum of the reads' latencies, without their waits for the volume's rate limits.
    #[serde(default)]
    pub read_micros: u64,
    /// The same for the writes.
    #[serde(default)]
    pub write_micros: u64,
    /// The sum of those waits.
    #[serde(default)]
    pub limit_wait_micros: u64,
}

impl VolumeIo {
    /// Applies an operation to each number and its counterpart.
    pub fn combine(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            reads: operation(self.reads, other.reads),
            writes: operation(self.writes, other.writes),
            read_bytes: operation(self.read_bytes, other.read_bytes),
            written_bytes: operation(self.written_bytes, other.written_bytes),
            read_micros: operation(self.read_micros, other.read_micros),
            write_micros: operation(self.write_micros, other.write_micros),
            limit_wait_micros: operation(self.limit_wait_micros, other.limit_wait_micros),
        }
    }

    /// The mean latency of a read and of a write, and a request's mean wait for the limits, where there are any.
    pub fn mean_micros(self) -> [Option<u64>; 3] {
        [
            self.read_micros.checked_div(self.reads),
            self.write_micros.checked_div(self.writes),
            (self.limit_wait_micros).checked_div(self.reads.saturating_add(self.writes)),
        ]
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
