//! Ids and counters. Each has a type of its own, so that one cannot be passed for another.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_base::number;

use crate::{Code, Position};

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
    /// The revision of the volume's record that last changed who may write. A generation goes to
    /// one process, once.
    Generation(u64)
}
number! {
    /// The revision of the volume's record that made the log.
    LogId(u64)
}
number! {
    /// Names one `attach` of one volume to one node. Never reused.
    AttachmentId(u64)
}
number! {
    /// Names a commit that is kept, for a snapshot or a clone.
    PinId(u64)
}
number! {
    /// Rises whenever a manager starts to lead.
    Term(u64)
}
number! {
    /// Drawn at random by a process, for one opening of a volume or for one run of a server.
    Incarnation(u128)
}
number! {
    /// Rises with each run of one server that the manager admits.
    Start(u64)
}

impl Start {
    const TERM_SHIFT: u32 = 16;

    /// Above the runs that were admitted in earlier terms, and below those of this one.
    pub fn beginning_of(term: Term) -> Self {
        Self(term.0 << Self::TERM_SHIFT)
    }

    /// The term that this number belongs to.
    pub fn term(self) -> Term {
        Term(self.0 >> Self::TERM_SHIFT)
    }
}

/// A point in a volume's history. Whatever a holder begins takes its generation's next number.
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
pub struct Mark {
    /// The holder's generation.
    pub generation: Generation,
    /// Counts from 1 in each generation.
    pub number: u64,
}

/// Names a segment. Those of one catalog sort together, the oldest first.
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
pub struct SegmentId {
    /// The volume whose holder wrote it.
    pub volume: VolumeId,
    /// The group that stores it.
    pub group: GroupId,
    /// That of the write, pack or commit which made it.
    pub mark: Mark,
    /// Tells apart the segments of one mark.
    pub counter: u32,
}

impl SegmentId {
    /// The bytes that the segment's seal covers, so that no seal serves for another segment.
    pub fn name(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to memory cannot fail")
    }

    /// The column that the member at `position` holds.
    pub fn column_at(&self, position: Position, code: Code) -> u8 {
        ((usize::from(position) + self.rotation(code)) % code.width()) as u8
    }

    /// The position of the member that holds `column`.
    pub fn position_of(&self, column: u8, code: Code) -> Position {
        ((usize::from(column) + code.width() - self.rotation(code)) % code.width()) as u8
    }

    /// Only data columns take reads, so each segment has them at other members. The multiplication
    /// spreads numbers that come in regular steps.
    fn rotation(&self, code: Code) -> usize {
        let mixed = (self.mark.number ^ self.volume.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
        (mixed as usize + self.counter as usize) % code.width()
    }
}
