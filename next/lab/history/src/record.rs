//! What one call did to one block.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// The smallest unit that a client reads or writes.
pub const SECTOR_BYTES: usize = 512;

/// The end of a write that may take effect at any later time.
pub const NEVER: u64 = u64::MAX;

/// Names the bytes of a sector or a block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Value {
    /// The value of an unwritten or trimmed sector. It is the only value that may be written more
    /// than once.
    Zeros,
    /// The data of the correct client's write with this number.
    Written(u64),
    /// Any other bytes, by their hash. Only an [`Action::Lie`] can explain them.
    Foreign(u64),
}

/// What a call did, as far as its client can tell. A read that got no answer is not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// A read that returned this.
    Read(Value),
    /// An acknowledged write, or with zeros a trim.
    Write(Value),
    /// A write or trim that was not acknowledged. It took effect by its end, which may be
    /// [`NEVER`], or not at all.
    Attempt(Value),
    /// A faulty client's write. At any later time it may give the block one foreign value.
    Lie,
}

/// What one call did to adjacent sectors of one block. A read that saw several values has a record
/// for each.
///
/// A call precedes another if it ended strictly before the other was invoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// Any number that tells the volumes apart.
    pub volume: u32,
    /// The block's index in the volume.
    pub block: u64,
    /// The first sector, counted from the start of the block.
    pub first_sector: u8,
    /// The sector after the last.
    pub end_sector: u8,
    /// The client that made the call.
    pub client: u32,
    /// A number that tells apart the calls that one client started at the same instant.
    pub serial: u32,
    /// A time no later than the call's start.
    pub invoked_ns: u64,
    /// A time no earlier than the call's end.
    pub ended_ns: u64,
    /// What the call did.
    pub action: Action,
}

impl Record {
    /// Makes a record for a history in which every call covers whole blocks, so that a block can
    /// count as one sector.
    pub fn whole(
        volume: u32,
        block: u64,
        client: u32,
        invoked_ns: u64,
        ended_ns: u64,
        action: Action,
    ) -> Self {
        Self {
            volume,
            block,
            first_sector: 0,
            end_sector: 1,
            client,
            serial: 0,
            invoked_ns,
            ended_ns,
            action,
        }
    }

    pub(crate) fn covers(&self, sector: u8) -> bool {
        (self.first_sector..self.end_sector).contains(&sector)
    }

    pub(crate) fn written(&self) -> Option<Value> {
        match self.action {
            Action::Write(value) | Action::Attempt(value) => Some(value),
            Action::Read(_) | Action::Lie => None,
        }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Zeros => write!(out, "zeros"),
            Self::Written(number) => write!(out, "value {number:#x}"),
            Self::Foreign(hash) => write!(out, "foreign bytes {hash:016x}"),
        }
    }
}

impl fmt::Display for Record {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let seconds = |ns: u64| match ns {
            NEVER => "never".to_owned(),
            _ => format!("{}.{:09}", ns / 1_000_000_000, ns % 1_000_000_000),
        };
        write!(
            out,
            "{:>16} to {:<16} client {:#x}, ",
            seconds(self.invoked_ns),
            seconds(self.ended_ns),
            self.client
        )?;
        write!(out, "sectors {}..{}: ", self.first_sector, self.end_sector)?;
        match self.action {
            Action::Read(value) => write!(out, "read {value}"),
            Action::Write(value) => write!(out, "wrote {value}"),
            Action::Attempt(value) => write!(out, "tried to write {value}"),
            Action::Lie => write!(out, "lied"),
        }
    }
}
