//! Waiting for room when the servers' disks are full.
//!
//! **Problem.** A guest that gets ENOSPC is paused, or remounts its file system read-only, so even
//! a passing refusal is an outage.
//!
//! **Rule.** A refused write or trim is tried again twice a second, for a time that the driver
//! sets, and may end early for one request. The refused attempt was never revealed, so no reader can
//! see the write twice. The rewrite of a listed block is tried again for ever, because the
//! generation cannot be closed without it.
//!
//! **Invariant.** Between attempts a subrequest holds no lock, and a refused write holds no share
//! of the window either. Otherwise it would keep out its own volume's overwrites and reads, and the
//! very trims that would make room for it.

use std::collections::VecDeque;
use std::time::Duration;

use stonework_protocol::Time;

use super::mailbox::SubrequestId;
use super::scheduler::Cost;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// One thread's subrequests that wait for room. Both queues are in the order of their times.
#[derive(Default)]
pub(super) struct FullDiskRetries {
    max_wait: Duration,
    writes: VecDeque<(Time, SubrequestId, Cost)>,
    rewrites: VecDeque<(Time, SubrequestId)>,
}

impl FullDiskRetries {
    pub fn set_max_wait(&mut self, max_wait: Duration) {
        self.max_wait = max_wait;
    }

    /// Whether a write that was first refused at `since` gets another attempt.
    pub fn may_retry(&self, since: Time, now: Time) -> bool {
        now.saturating_sub(since) < self.max_wait
    }

    pub fn delay_write(&mut self, id: SubrequestId, cost: Cost, now: Time) {
        self.writes.push_back((now + RETRY_INTERVAL, id, cost));
    }

    pub fn delay_rewrite(&mut self, id: SubrequestId, now: Time) {
        self.rewrites.push_back((now + RETRY_INTERVAL, id));
    }

    pub fn poll_write(&mut self, now: Time) -> Option<(SubrequestId, Cost)> {
        let (_, id, cost) = self.writes.pop_front_if(|(due, ..)| *due <= now)?;
        Some((id, cost))
    }

    pub fn poll_rewrite(&mut self, now: Time) -> Option<SubrequestId> {
        let (_, id) = self.rewrites.pop_front_if(|(due, _)| *due <= now)?;
        Some(id)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let write = self.writes.front().map(|&(due, ..)| due);
        let rewrite = self.rewrites.front().map(|&(due, _)| due);
        write.into_iter().chain(rewrite).min()
    }
}
