//! A disk that does one read at a time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use stonework_map::PublicKey;
use stonework_member::ReplyTo;
use stonework_wire::{Body, Request};

type Job = (ReplyTo, PublicKey, Request);

/// Stands in front of a member, and delays the requests that read its disk.
#[derive(Default)]
pub struct HardDisk {
    /// How long each read takes.
    pub seek: Duration,
    /// The caller whose reads never end.
    pub ignored: Option<PublicKey>,
    queue: VecDeque<(Instant, Job)>,
}

impl HardDisk {
    /// Gives the job back if it need not wait.
    pub fn admit(&mut self, job: Job, now: Instant) -> Option<Job> {
        let is_read = matches!(
            job.2.body,
            Body::Get { .. } | Body::GetPart { .. } | Body::GetNode { .. } | Body::Fetch { .. }
        );
        if !is_read || self.seek.is_zero() {
            return Some(job);
        }
        // As a server does, it drops the copy of a request that is in progress.
        let is_copy = self.queue.iter().any(|(_, it)| it.2.id == job.2.id);
        if is_copy || self.ignored == Some(job.1) {
            return None;
        }
        let free_at = self.queue.back().map_or(now, |it| it.0.max(now));
        self.queue.push_back((free_at + self.seek, job));
        None
    }

    pub fn release(&mut self, now: Instant) -> Option<Job> {
        self.queue.pop_front_if(|it| it.0 <= now).map(|it| it.1)
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.queue.front().map(|it| it.0)
    }
}
