//! What a check found.

use std::fmt;

use crate::Record;

/// The way in which a history breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Broken {
    /// A read missed a write that had been acknowledged before the read began.
    LostWrite,
    /// No single order of the calls explains what the reads saw.
    NotLinearizable,
    /// A read returned bytes that no client had written there.
    Invented,
    /// A read of a block that nobody had written did not return zeros.
    UnwrittenNotZeros,
    /// One read saw part of a write within a block, and not the rest.
    Torn,
    /// Readers saw more values than faulty clients had made writes.
    LiarSplitReaders,
    /// The recorder is at fault: it used a value twice, or a call ended before it began.
    BadRecord,
}

/// A broken promise, with the few calls that show it.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The way in which the promise is broken.
    pub broken: Broken,
    /// Calls on one block, in the order in which they began.
    pub calls: Vec<Record>,
}

/// The result of [`check`](crate::check).
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// The number of records that were checked.
    pub records: u64,
    /// The number of records that are reads.
    pub reads: u64,
    /// The number of records that are writes without an acknowledgement.
    pub attempts: u64,
    /// The number of blocks that have any record.
    pub blocks: u64,
    /// The first violation on each block that has one.
    pub violations: Vec<Violation>,
}

impl Verdict {
    /// Adds the verdict on other blocks.
    pub fn merge(&mut self, other: Self) {
        self.records += other.records;
        self.reads += other.reads;
        self.attempts += other.attempts;
        self.blocks += other.blocks;
        self.violations.extend(other.violations);
    }
}

impl Violation {
    pub(crate) fn new<'a>(broken: Broken, calls: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut unique: Vec<Record> = Vec::new();
        for call in calls {
            if !unique.contains(call) {
                unique.push(*call);
            }
        }
        unique.sort_by_key(|call| call.invoked_ns);
        Self {
            broken,
            calls: unique,
        }
    }
}

impl fmt::Display for Broken {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::LostWrite => "a read missed an acknowledged write",
            Self::NotLinearizable => "no order of these calls explains the reads",
            Self::Invented => "a read returned bytes that nobody had written",
            Self::UnwrittenNotZeros => "an unwritten block did not read as zeros",
            Self::Torn => "a read saw only part of a write",
            Self::LiarSplitReaders => "readers saw different values of a liar's write",
            Self::BadRecord => "the record is malformed (a value written twice, or a call that ends before it begins)",
        })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if let Some(call) = self.calls.first() {
            write!(out, "volume {:#x}, block {}: ", call.volume, call.block)?;
        }
        write!(out, "{}", self.broken)?;
        self.calls
            .iter()
            .try_for_each(|call| write!(out, "\n  {call}"))
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        const SHOWN: usize = 5;
        let Self {
            records,
            reads,
            attempts,
            blocks,
            violations,
        } = self;
        write!(
            out,
            "{records} records ({reads} reads, {attempts} writes of unknown outcome) on {blocks} blocks: "
        )?;
        if violations.is_empty() {
            return write!(out, "no violation");
        }
        write!(out, "VIOLATIONS on {} blocks", violations.len())?;
        violations
            .iter()
            .take(SHOWN)
            .try_for_each(|violation| write!(out, "\n{violation}"))
    }
}
