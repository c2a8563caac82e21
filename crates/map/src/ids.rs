//! Ids and counters. Each has a type of its own, so that one cannot be passed for another.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_base::number;

number! {
    /// Drawn at random when a store is made, so that an emptied disk has a new one.
    DiskId(u64)
}
number! {
    /// Names a group. Never reused.
    GroupId(u32)
}
number! {
    /// Counts a group's changes of membership, from 1.
    Epoch(u32)
}
number! {
    /// Names a volume. Never reused.
    VolumeId(u64)
}
number! {
    /// Counts a volume's takeovers and revocations, from 1.
    Generation(u32)
}
number! {
    /// Names one `attach` of one volume to one node. Never reused: a change of mode is a new
    /// attachment, except that a standby becomes the holder.
    AttachmentId(u64)
}
number! {
    /// Names a grant, so that a request need not carry it. Never reused.
    GrantId(u64)
}

/// One stretch of [`EXTENT_BYTES`](crate::EXTENT_BYTES) of a volume, which one group holds.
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
pub struct ExtentId {
    /// The volume.
    pub volume: VolumeId,
    /// Counts from the start of the volume.
    pub index: u32,
}

impl ExtentId {
    /// The block at `index` in this extent.
    pub fn block(self, index: u16) -> BlockId {
        BlockId {
            extent: self,
            index,
        }
    }
}

/// Names one block, which is the unit that is coded and written atomically.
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
pub struct BlockId {
    /// The extent.
    pub extent: ExtentId,
    /// Counts from the start of the extent; below
    /// [`MAX_BLOCKS_IN_EXTENT`](crate::MAX_BLOCKS_IN_EXTENT).
    pub index: u16,
}
