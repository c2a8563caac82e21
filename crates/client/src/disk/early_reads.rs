//! Reads for a holder whose close still waits for its lists.
//!
//! **Problem.** The lists take m+f members of every group. While some group has fewer, a gateway
//! that restarts could read nothing, although m members are enough for a read.
//!
//! **Rule.** Until the lists are in, the reads of a volume wait here, and not in the scheduler. If
//! the lists take long, each is tried as a [`Call::EarlyRead`], which ends with data only if no
//! unfinished write can appear in its blocks. Otherwise it is tried again later.
//!
//! **Invariant.** A read is here only while its volume is not ready. When the volume becomes ready,
//! the read starts again as an ordinary subrequest, and the result of its early call is ignored.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stonework_map::VolumeId;
use stonework_protocol::Time;
use stonework_protocol::client::Call;

use super::request::RequestId;
use super::subrequest::RunRead;

/// The lists usually come sooner than this, and an early read takes four rounds.
const DELAY: Duration = Duration::from_millis(200);

/// The most early calls of one volume at a time. Each reads at most one run.
const MAX_CALLS: usize = 8;

/// Names one attempt at an early read.
pub(super) type AttemptId = u64;

struct VolumeReads {
    /// No attempt begins before this time.
    begin_at: Time,
    waiting: VecDeque<(RequestId, RunRead)>,
    attempts: BTreeMap<AttemptId, (RequestId, RunRead)>,
}

impl VolumeReads {
    fn next_attempt_at(&self) -> Option<Time> {
        (!self.waiting.is_empty() && self.attempts.len() < MAX_CALLS).then_some(self.begin_at)
    }
}

/// One thread's reads of the volumes that are not ready.
#[derive(Default)]
pub(super) struct EarlyReads {
    volumes: BTreeMap<VolumeId, VolumeReads>,
    last_attempt: AttemptId,
}

impl EarlyReads {
    pub fn push(&mut self, volume: VolumeId, request: RequestId, read: RunRead, now: Time) {
        let reads = self.volumes.entry(volume).or_insert_with(|| VolumeReads {
            begin_at: now + DELAY,
            waiting: VecDeque::new(),
            attempts: BTreeMap::new(),
        });
        reads.waiting.push_back((request, read));
    }

    /// The next call that is due.
    pub fn poll_call(&mut self, now: Time) -> Option<(VolumeId, AttemptId, Call)> {
        let mut volumes = self.volumes.iter_mut();
        let (&volume, reads) =
            volumes.find(|(_, reads)| reads.next_attempt_at().is_some_and(|due| due <= now))?;
        let (request, read) = reads.waiting.pop_front()?;

        let call = Call::EarlyRead { run: read.run };
        self.last_attempt += 1;
        reads.attempts.insert(self.last_attempt, (request, read));
        Some((volume, self.last_attempt, call))
    }

    /// The read of an attempt that has ended, unless its volume has become ready.
    pub fn take(&mut self, volume: VolumeId, attempt: AttemptId) -> Option<(RequestId, RunRead)> {
        self.volumes.get_mut(&volume)?.attempts.remove(&attempt)
    }

    /// Returns all of the volume's reads.
    pub fn remove_volume(&mut self, volume: VolumeId) -> Vec<(RequestId, RunRead)> {
        let reads = self.volumes.remove(&volume).into_iter();
        reads
            .flat_map(|reads| reads.attempts.into_values().chain(reads.waiting))
            .collect()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let volumes = self.volumes.values();
        volumes.filter_map(VolumeReads::next_attempt_at).min()
    }
}
