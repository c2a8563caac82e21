//! Terms, by which a server takes back what it said.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::Position;

use crate::Positions;

/// A server's term in one group. It only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// Rises at every start, since any start may be from an old disk.
    pub start: u32,
    /// Rises with every sweep.
    pub sweep: u32,
}

/// "Forget what I said before this term."
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The sender's oldest valid term.
    pub term: Term,
    /// A MAC over the start number that only the sender can make, so that it can believe the number when a peer
    /// hands it back.
    pub proof: [u8; 16],
}

/// With an answer: the start number that its sender believes of each member, its own among them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Starts(pub Vec<u32>);

impl Starts {
    /// Stands for a member that the sender has not heard from since its own start, and so believes nothing of.
    pub const UNKNOWN: u32 = u32::MAX;

    fn of(&self, position: Position) -> u32 {
        self.0.get(usize::from(position)).copied().unwrap_or(Self::UNKNOWN)
    }

    /// The `voters` that count. An answer must not outlive its disk, so where one answer voids another both are set
    /// aside, a pair at a time: a liar cancels only one other.
    pub(crate) fn believed<'a>(voters: Positions, starts: impl Fn(Position) -> &'a Starts) -> Positions {
        let mut left = voters;
        for judge in voters.iter() {
            if !left.contains(judge) {
                continue;
            }
            let believes = starts(judge);
            if let Some(voided) = left.iter().find(|&other| believes.of(other) > starts(other).of(other)) {
                left.remove(judge);
                left.remove(voided);
            }
        }
        left
    }
}
