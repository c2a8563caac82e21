//! Requests as gateways see them: how many, how large, and how long they took.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_base::Histogram;
use stonework_map::AttachmentId;

use crate::VolumeIo;

/// The finished requests of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestStats {
    /// The data that the requests carried.
    pub bytes: u64,
    /// How long each took.
    pub durations: Histogram,
}

impl RequestStats {
    /// Adds the requests of `other`.
    pub fn add(&mut self, other: &Self) {
        self.combine(other, u64::saturating_add);
    }

    /// The requests that have been counted since the `earlier` snapshot.
    pub fn since(&self, earlier: &Self) -> Self {
        let mut later = self.clone();
        later.combine(earlier, u64::saturating_sub);
        later
    }

    fn combine(&mut self, other: &Self, operation: impl Fn(u64, u64) -> u64) {
        self.bytes = operation(self.bytes, other.bytes);
        self.durations.combine(&other.durations, operation);
    }
}

/// A gateway's word on what it has done since it last told the manager.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    /// The time since the gateway's last report.
    pub span_ms: u32,
    /// The gateway's reads.
    pub reads: RequestStats,
    /// The gateway's writes.
    pub writes: RequestStats,
    /// The age of its oldest unfinished request.
    pub oldest_request_ms: u32,
    /// The part that each busy attachment has had.
    pub volumes: BTreeMap<AttachmentId, VolumeIo>,
}
