//! What a record says about the commits that are kept for snapshots and clones.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{PinId, View};

/// A commit whose parts stay live.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pin {
    /// The pin's id.
    pub id: PinId,
    /// The snapshot's name. It is empty if the snapshot is deleted, and something else needs the commit.
    pub name: String,
    /// When the snapshot was asked for, since 1970.
    pub taken_at_seconds: u64,
    /// The volume's size when the pin was made. It may have grown since the commit.
    pub size_bytes: u64,
    /// The commit.
    pub view: View,
    /// The last commit that rolled the volume back to this one, or 0.
    pub restored_at: u64,
    /// Set until every snapshot of the pin's set is known to be made. Nobody is told that it is taken before that.
    #[borsh(skip)]
    pub open_set: Option<OpenSet>,
}

/// The snapshots that one command takes of several volumes. Their ids follow each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OpenSet {
    /// The lowest id.
    pub first: PinId,
    /// How many there are.
    pub count: u8,
}

impl OpenSet {
    /// Whether this pin is one of them.
    pub fn contains(self, id: PinId) -> bool {
        (id.0.checked_sub(self.first.0)).is_some_and(|index| index < self.count.into())
    }
}

impl Pin {
    /// The most pins of one volume. Its record then fits a server's row, whatever a holder's roots are.
    pub const MAX: usize = 256;
}

/// What a volume's pins keep on one group.
///
/// Catalogs share most of their parts, and only those who have the catalogs know how many. So the members
/// count them whenever they vote. A pin that goes leaves the count too high until the next vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pinned {
    /// How many pins the count covers.
    pub pins: u32,
    /// The parts that are live in any of those.
    pub parts: u64,
    /// How many of these parts the last commit has live too.
    pub live_parts: u64,
}

impl Pinned {
    /// The parts that only pins keep.
    pub fn retained_parts(self) -> u64 {
        self.parts.saturating_sub(self.live_parts)
    }
}
